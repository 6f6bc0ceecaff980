//! From a random layout the planner comes to rest, and leaves nothing that it should mend.
//!
//! Some layouts have a shard with only pinned volumes, partitions whose transfers always fail, or
//! volumes that never stop needing merges. None of those excuses the state of anything else.
//! `SEEDS=100..2000` runs other seeds.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use gridlog_client::Reader;
use gridlog_machine::StateMachine;
use gridlog_metadata::api::{ROOT_PARTITION, partition_of};
use gridlog_planner::{Limits, run_within};
use gridlog_protocol::memory::Restriction;
use gridlog_protocol::{PartitionId, ShardId};
use rand::prelude::*;
use tokio::time::{sleep, timeout};

use crate::SECOND;
use crate::layouts::long_name;
use crate::world::World;

/// The usual limits, scaled down to a few megabytes and seconds.
const LIMITS: Limits = Limits {
    most_holders: 12,
    gathered_bytes: 64 << 10,
    kept_directories: 16,
    kept_ranges: 24,
    transfer_bytes: 32 << 10,
    keep_own_boundary: Duration::from_secs(15),
    keep_other_boundary: Duration::from_secs(30),
    ..Limits::USUAL
};
/// Longer than the planner waits for anything.
const QUIET: Duration = Duration::from_secs(45);
const TIME_TO_REST: Duration = Duration::from_secs(600);
/// A shard that is far over its limit gets this long for each quarter of a limit that must leave it.
const TIME_TO_MAKE_ROOM: Duration = Duration::from_secs(60);
/// The planner's figures are estimates, so each share of a limit is checked with this much to spare.
const SLACK: f64 = 0.02;

struct Case {
    world: Rc<World>,
    rng: StdRng,
    volumes: Vec<String>,
    busy: Vec<String>,
    directories: Vec<String>,
    /// Whether the room on a shard that has only pinned volumes must be used too.
    counts_pinned_room: bool,
}

impl Case {
    fn new(seed: u64) -> Case {
        let mut rng = StdRng::seed_from_u64(seed);
        let (shards, is_last_closed) = Case::shards_of(&mut rng);
        let world = Rc::new(World::with_shards(seed, shards));
        if is_last_closed {
            world.close_last_shard();
        }
        let count = *[1, 1, 2, 3, 8, 24].choose(&mut rng).unwrap();
        let volumes = Vec::from_iter((0..count).map(|number| format!("/volume{number}")));
        let busy = world.busy_volumes(*[0, 0, 0, 1, 20].choose(&mut rng).unwrap());
        let (directories, counts_pinned_room) = Default::default();
        let mut case = Case { world, rng, volumes, busy, directories, counts_pinned_room };
        case.volumes.clone().iter().for_each(|volume| case.add_volume(volume, 24_000 / count));
        case.add_renames();
        for volume in &case.volumes {
            if case.rng.random_ratio(1, 2) {
                case.world.pin(volume, *[0, shards - 1].choose(&mut case.rng).unwrap());
            }
        }
        case.break_partitions();
        case.set_limits();
        case
    }

    /// How many shards there are, and whether the last has only pinned volumes.
    fn shards_of(rng: &mut StdRng) -> (u16, bool) {
        let shards = rng.random_range(1..=5);
        (shards, shards > 1 && rng.random_ratio(1, 3))
    }

    /// The boundaries come first, since entries that exist could be too many for one transfer.
    fn add_volume(&mut self, volume: &str, most_files: usize) {
        let (world, rng) = (&self.world, &mut self.rng);
        let mut directories = vec![volume.to_owned()];
        for _ in 0..rng.random_range(0..30) {
            let parent = directories.choose(rng).unwrap();
            directories.push(format!("{parent}/{:03}", rng.random_range(0..1000)));
        }
        directories.iter().for_each(|path| world.mkdirs(path));
        let holders = *[1, 3, LIMITS.most_holders - 1, 30].choose(rng).unwrap();
        let holders =
            Vec::from_iter((0..holders).map(|_| PartitionId(rng.random_range(1..60_000))));
        let cut = &directories[..rng.random_range(1..=directories.len())];
        for _ in 0..*[0, 0, 2, 20, 80].choose(rng).unwrap() {
            let start = format!("{:03}", rng.random_range(0..1000));
            let (path, end) = (cut.choose(rng).unwrap(), format!("{start}~"));
            let to = *holders.choose(rng).unwrap();
            _ = world.transfer(path, &start, None, to)
                || world.transfer(path, &start, Some(&end), to);
        }
        let (files, bursts) =
            (rng.random_range(most_files / 3..most_files), rng.random_range(1..12));
        for _ in 0..bursts {
            let (directory, length) = (directories.choose(rng).unwrap(), rng.random_range(0..200));
            for _ in 0..files / bursts {
                let number = rng.random_range(0..1_000_000);
                world.try_create(&format!("{directory}/{number:06}{:x<length$}", ""));
            }
        }
        self.directories.append(&mut directories);
    }

    fn add_renames(&mut self) {
        let (world, rng) = (&self.world, &mut self.rng);
        for job in 0..*[0, 3, 40].choose(rng).unwrap() {
            let [from, to] = [(); 2].map(|()| self.directories.choose(rng).unwrap());
            let (from, to) = (format!("{from}/in{job}"), format!("{to}/out{job}"));
            world.fill(&from, *[1, 20, 300].choose(rng).unwrap());
            assert!(world.publish(&from, &to));
        }
    }

    /// Homes take part in every transfer of their volumes, so they stay sound.
    fn break_partitions(&mut self) {
        let homes = BTreeSet::from_iter(self.volumes.iter().map(|it| partition_of(it)));
        let holders = self.volumes.iter().flat_map(|it| self.world.holders(it));
        let count = *[0, 0, 1, 4].choose(&mut self.rng).unwrap();
        let others = Vec::from_iter(holders.filter(|it| !homes.contains(it)));
        let chosen = (0..count).filter_map(|_| others.choose(&mut self.rng));
        self.world.broken.borrow_mut().extend(chosen);
    }

    fn set_limits(&mut self) {
        self.world.weigh();
        let mut shards = self.world.shards.borrow_mut();
        let mean = shards.values().map(|it| it.state_bytes).sum::<u64>() / shards.len() as u64;
        let (fill, spread) = (self.rng.random_range(0.3..1.0), self.rng.random_range(0..3) / 2);
        for shard in shards.values_mut() {
            let factor = 1.0 + f64::from(spread) * self.rng.random_range(-0.5..1.0);
            shard.limit_bytes = (mean as f64 / fill * factor) as u64;
        }
    }

    /// Adds files to a few directories, and waits whenever one is refused while there is room.
    async fn grow(&mut self) {
        let mut file = 0;
        for _ in 0..self.rng.random_range(0..4) {
            let directory = self.directories.choose(&mut self.rng).unwrap().clone();
            for _ in 0..self.rng.random_range(0..3000) {
                let (mut since, mut excess) = (self.world.now(), self.excess());
                file += 1;
                while !self.world.try_create(&long_name(&directory, file)) {
                    let Err(fault) = self.check_room() else { return };
                    if self.excess() < excess - 0.25 {
                        (since, excess) = (self.world.now(), self.excess());
                    }
                    let waited = self.world.now() - since;
                    assert!(waited < TIME_TO_MAKE_ROOM, "no space for a minute: {fault}");
                    sleep(SECOND).await;
                }
                sleep(Duration::from_millis(10)).await;
            }
        }
    }

    async fn come_to_rest(&self) {
        let (world, start) = (&self.world, self.world.now());
        // A transfer that always fails is tried for ever, and so is the split that it needs.
        let is_excused = |volume: &&String| self.has_broken(world.holders(volume));
        // Each move that fails costs a rest before the next is tried.
        let least = if world.broken.borrow().is_empty() { QUIET } else { 10 * QUIET };
        loop {
            sleep(SECOND).await;
            let sound = self.volumes.iter().filter(|it| !is_excused(it));
            let times =
                sound.map(|it| (world.last_tried.borrow().get(&partition_of(it)).copied(), it));
            let (last, volume) = times.max().map_or((None, None), |(at, it)| (at, Some(it)));
            let since = |at| world.now() - at;
            if since(last.unwrap_or(start).max(start)) > QUIET && since(start) > least {
                return;
            }
            assert!(since(start) < TIME_TO_REST, "{volume:?} never comes to rest");
        }
    }

    fn has_broken(&self, partitions: impl IntoIterator<Item = PartitionId>) -> bool {
        partitions.into_iter().any(|it| self.world.broken.borrow().contains(&it))
    }

    fn fill(&self, shard: ShardId) -> f64 {
        self.world.shards.borrow()[&shard].fill()
    }

    /// How many shards' worth of memory lies beyond the limits.
    fn excess(&self) -> f64 {
        self.shards().into_iter().map(|it| (self.fill(it) - 1.0).max(0.0)).sum()
    }

    fn is_open(&self, shard: ShardId) -> bool {
        self.world.membership.borrow().placement.map.spread.contains(&shard)
    }

    fn can_take(&self, shard: ShardId) -> bool {
        let pins = &self.world.membership.borrow().placement.map.pinned;
        let has_pin = pins.iter().any(|(&id, &to)| to == shard && !self.has_broken([id]));
        self.is_open(shard) || self.counts_pinned_room && has_pin
    }

    fn shards(&self) -> Vec<ShardId> {
        self.world.shards.borrow().keys().copied().collect()
    }

    /// The partitions whose transfers work, each with its size and the entries of its largest volume.
    fn sound_partitions(&self) -> Vec<(PartitionId, u64, u64)> {
        let all = self.world.partitions.borrow();
        let sound = all.iter().filter(|&(&id, _)| id != ROOT_PARTITION && !self.has_broken([id]));
        let entries = |id| self.world.entries_in(id).into_values().max().unwrap_or(0);
        sound.map(|(&id, it)| (id, it.size_bytes(), entries(id))).collect()
    }

    /// No shard that could give entries to one with room is nearly full, or has stopped a volume.
    fn check_room(&self) -> Result<(), String> {
        let shards = self.world.shards.borrow().clone();
        let has_room = |&id: &ShardId| self.can_take(id) && self.fill(id) < 0.8 - SLACK;
        let Some(taker) = self.shards().into_iter().find(has_room) else { return Ok(()) };
        for (id, bytes, entries) in self.sound_partitions() {
            let shard = self.world.shard_of(id);
            let is_stopped = shards[&shard].stopped != Restriction::None;
            if entries > 0 && shard != taker && (is_stopped || self.fill(shard) > 0.85 + SLACK) {
                let fills = Vec::from_iter(shards.values().map(|it| it.fill()));
                return Err(format!(
                    "{entries} entries in {bytes} bytes of {id} could go from shard {shard} to {taker}: {fills:.2?}"
                ));
            }
        }
        Ok(())
    }

    fn limit(&self, shard: ShardId) -> f64 {
        self.world.shards.borrow()[&shard].limit_bytes as f64
    }

    /// The size beyond which a partition is too large.
    fn partition_bytes(&self) -> f64 {
        let used = self.world.membership.borrow().placement.shards();
        let quarters = used.iter().filter(|_| used.len() > 1).map(|&it| self.limit(it) / 4.0);
        quarters.fold(LIMITS.partition_bytes as f64, f64::min)
    }

    fn size(&self, partition: PartitionId) -> f64 {
        self.world.partitions.borrow()[&partition].size_bytes() as f64
    }

    /// The share of a partition's memory that falls to what it has below a split directory.
    fn bytes_below(&self, partition: PartitionId, path: &str) -> f64 {
        let entries = self.world.entries_in(partition);
        let all: u64 = entries.iter().filter(|it| it.0.rfind('/') == Some(0)).map(|it| it.1).sum();
        self.size(partition) * entries[path] as f64 / all.max(1) as f64
    }

    /// No partition is too large, if its volume may have another and its own shard could take that.
    fn check_sizes(&self) {
        for (id, bytes, entries) in self.sound_partitions() {
            let shard = self.world.shard_of(id);
            let is_capped = |it: &String| {
                let holders = self.world.holders(it);
                holders.contains(&id) && holders.len() >= LIMITS.most_holders
            };
            let can_be_cut = || {
                (self.is_open(shard) && self.fill(shard) < 0.8 && entries > 100)
                    && !self.volumes.iter().any(is_capped)
            };
            assert!(bytes as f64 <= self.partition_bytes() || !can_be_cut(), "{id} is too large");
        }
    }

    /// No part of a spread volume would do much to even out a crowded shard and an empty one.
    fn check_evenness(&self, volume: &str) {
        let holders = self.world.holders(volume);
        let is_spread = self.world.routes(volume).values().any(|ranges| ranges.len() > 1);
        let may_move =
            |it: &&_| is_spread && holders.len() < LIMITS.most_holders && !self.has_broken([**it]);
        for &id in holders.iter().filter(may_move) {
            let (from, bytes) = (self.world.shard_of(id), self.bytes_below(id, volume));
            for to in self.shards().into_iter().filter(|&it| self.is_open(it)) {
                let (high, low) = (self.fill(from), self.fill(to));
                let (giver, taker) =
                    (high - bytes / self.limit(from), low + bytes / self.limit(to));
                let is_uneven = high > 0.6 + SLACK && high - low > 0.2 + SLACK;
                let helps = giver.max(taker) < high - (high - low) / 8.0 && taker < 0.8 - SLACK;
                assert!(!is_uneven || !helps, "{id} of {volume} should go to shard {to}");
            }
        }
    }

    /// No two neighbouring ranges are in small partitions of one shard.
    fn check_neighbours(&self, volume: &str) {
        for (path, ranges) in self.world.routes(volume) {
            for [left, right] in ranges.windows(2).map(|it| [it[0].owner, it[1].owner]) {
                let may_stay = self.world.shard_of(left) != self.world.shard_of(right)
                    || self.size(left) + self.size(right) > self.partition_bytes() / 2.0
                    || self.has_broken([left, right]);
                assert!(may_stay, "{left} and {right} in {path} should be one");
            }
        }
    }

    /// A split directory with one range and no split child has a reason to stay.
    fn check_leftovers(&self, volume: &str) {
        let routes = self.world.routes(volume);
        let parents = BTreeSet::from_iter(routes.keys().map(|it| it.rsplit_once('/').unwrap().0));
        let leaves = Vec::from_iter(routes.iter().filter(|(path, _)| !parents.contains(&***path)));
        for &(path, ranges) in &leaves {
            let (from, to) = (ranges[0].owner, self.world.owner_of_entry(path));
            if ranges.len() > 1 || path == volume && from != to {
                continue;
            }
            let (shard, bytes) = (self.world.shard_of(to), self.bytes_below(from, path));
            let is_large = bytes > LIMITS.gathered_bytes as f64 * (1.0 - SLACK);
            let has_no_room = self.world.shard_of(from) != shard
                && self.fill(shard) + bytes / self.limit(shard) > 0.75 - SLACK;
            // A move to a broken partition splits what is too large for one transfer, again and again.
            let is_reopened = bytes > f64::from(LIMITS.transfer_bytes) / 2.0
                && self.has_broken(self.world.holders(volume));
            let may_stay = from != to && is_large && leaves.len() <= LIMITS.kept_directories
                || has_no_room
                || is_reopened
                || self.has_broken([from, to]);
            assert!(
                may_stay,
                "{path} stays split, with {bytes} bytes in {from} and its entry in {to}"
            );
        }
    }

    async fn run(mut self) {
        let (world, busy) = (self.world.clone(), self.busy.clone());
        let script = async {
            world.loss.set(*[0.0, 0.02].choose(&mut self.rng).unwrap());
            self.grow().await;
            let digest = world.checked_digest();
            sleep(10 * SECOND).await;
            world.loss.set(0.0);
            self.come_to_rest().await;
            assert_eq!(world.checked_digest(), digest);
            self.check_room().unwrap();
            self.check_sizes();
            for volume in &self.volumes {
                self.check_evenness(volume);
                self.check_neighbours(volume);
                self.check_leftovers(volume);
            }
        };
        let planners = async {
            // The first is stopped at some point, as when its node ceases to lead.
            let life = Duration::from_millis(world.rng.borrow_mut().random_range(1000..10_000));
            _ = timeout(life, run_within(&*world, LIMITS)).await;
            run_within(&*world, LIMITS).await
        };
        tokio::select! {
            biased;
            () = script => {}
            () = world.keep_busy(&busy) => unreachable!(),
            () = planners => unreachable!(),
        }
    }
}

fn fails(&seed: &u64) -> bool {
    fails_in(seed, Case::new)
}

fn fails_in(seed: u64, case: fn(u64) -> Case) -> bool {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
    let named = std::thread::Builder::new().name(format!("seed {seed}"));
    named.spawn(move || runtime.block_on(case(seed).run())).unwrap().join().is_err()
}

fn seeds(usual: &str) -> Range<u64> {
    let seeds = std::env::var("SEEDS").unwrap_or(usual.into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range such as 0..100");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn the_planner_comes_to_rest_and_only_in_a_good_state() {
    let failed = Vec::from_iter(seeds("0..60").filter(fails));
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn the_room_on_a_shard_that_has_only_pinned_volumes_is_used_too() {
    let has_such_a_shard = |&seed: &u64| Case::shards_of(&mut StdRng::seed_from_u64(seed)).1;
    let case = |seed| Case { counts_pinned_room: true, ..Case::new(seed) };
    let seeds = seeds("140..190").filter(has_such_a_shard);
    let failed = Vec::from_iter(seeds.filter(|&it| fails_in(it, case)));
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

/// This layout has a volume at the cap on holders, with a partition whose best cut is far from even.
#[test]
fn an_uneven_piece_does_not_pass_between_two_partitions_for_ever() {
    assert!(!fails(&1644));
}

/// In this layout two shards are near 80%, and a piece of either is over twice its estimate.
#[test]
fn a_relief_that_overshoots_does_not_pass_between_two_shards_for_ever() {
    assert!(!fails(&24734));
}

/// In this layout two partitions are too large, one of them always fails, and one holder is spare.
#[test]
fn partitions_whose_cuts_failed_together_take_turns_at_the_last_spare_holder() {
    assert!(!fails(&31600));
}

/// In this layout three kinds of move always fail for one volume, and twenty others always need merges.
#[test]
fn moves_that_always_fail_do_not_make_a_volume_miss_every_turn_to_merge() {
    assert!(!fails(&22945));
}

/// In each of these layouts, some partitions on the shards that matter fail every transfer.
#[test]
fn partitions_that_always_fail_keep_no_tenant_waiting_for_a_minute() {
    assert!(![3635, 4130, 4381, 10920].iter().any(fails));
}
