//! The planner's decisions over made-up views.

mod harm;

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_metadata::api::{MAX_HOLDERS, Range, partition_of};
use gridlog_protocol::{NodeId, Placement};

use super::*;
use crate::cuts::Point;
use crate::table::Table;
use crate::view::{Part, Request, Shard, Volume};

const VOLUME: &str = "/v";
const MIB: u64 = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

/// One volume on two shards of four lanes.
struct Scene {
    view: View,
    history: History,
    now: Instant,
}

fn home() -> PartitionId {
    partition_of(VOLUME)
}

/// A partition that is on the home partition's shard if `step` is even.
fn beside_home(step: u16) -> PartitionId {
    PartitionId(home().0 + step)
}

impl Scene {
    fn new() -> Scene {
        let (replica, limit_bytes) = (NodeId(1), 16 << 30);
        let shard = Shard {
            replica,
            serial: 0,
            lanes: 4,
            cores: f32::INFINITY,
            load: 0.0,
            slowness: 1.0,
            state_bytes: 0,
            limit_bytes,
            is_full: false,
            is_open: true,
        };
        let volume = Volume { table: Table::unsplit(VOLUME), parts: BTreeMap::new() };
        let view = View {
            shards: [(ShardId(0), shard), (ShardId(1), shard)].into(),
            volumes: [(VOLUME.into(), volume)].into(),
            ..View::empty(Placement::even(2))
        };
        let mut scene = Scene { view, history: History::default(), now: Instant::now() };
        scene.hold(home(), MIB, &[]);
        scene
    }

    fn volume(&mut self) -> &mut Volume {
        self.view.volumes.get_mut(VOLUME).unwrap()
    }

    fn shard_of(&mut self, partition: PartitionId) -> &mut Shard {
        self.view.shards.get_mut(&self.view.placement.shard_of(partition)).unwrap()
    }

    /// All of the part is below each of `directories`.
    fn hold(&mut self, partition: PartitionId, bytes: u64, directories: &[&str]) {
        let bytes_below = directories.iter().map(|&path| (path.into(), bytes)).collect();
        self.volume().parts.insert(partition, Part { bytes, entries: bytes / 64, bytes_below });
        self.view.sizes.insert(partition, bytes);
        self.shard_of(partition).state_bytes += bytes;
    }

    fn split(&mut self, path: &str, ranges: &[(&str, PartitionId)]) {
        let ranges = ranges.iter().map(|&(start, owner)| Range { start: start.into(), owner });
        self.volume().table.directories.insert(path.into(), ranges.collect());
    }

    fn load(&mut self, partition: PartitionId, load: f32) {
        let before = self.view.loads.insert(partition, load).unwrap_or(0.0);
        self.shard_of(partition).load += load - before;
    }

    fn sample(&mut self, request: impl Fn(u32) -> Request) {
        self.view.requests.insert(home(), (0..2000).map(request).collect());
    }

    fn after(&mut self, elapsed: Duration) -> Option<Job> {
        self.now += elapsed;
        self.view.shards.values_mut().for_each(|shard| shard.serial += 1);
        let (limits, now) = (&Limits::USUAL, self.now);
        self.history.observe(&self.view, limits, now);
        let mut jobs = jobs(
            Facts { view: &self.view, history: &self.history, limits, now },
            Shards::of(&self.view),
            Vec::new(),
        );
        self.history.keep_requests(&mut self.view, limits);
        jobs.pop()
    }

    /// The job after two rounds of samples, which are numbered consecutively.
    fn after_sampling(&mut self, request: impl Fn(u32) -> Request) -> Option<Job> {
        self.sample(&request);
        assert_eq!(self.after(SECOND), None, "one sample may be a passing burst");
        self.sample(|number| request(2000 + number));
        self.after(SECOND)
    }
}

fn on(path: String) -> Request {
    Request { path: Some(path), target: None, is_list: false, added_names: 0 }
}

/// A file in one of 64 directories.
fn scattered(number: u32) -> String {
    let mixed = number.wrapping_mul(0x9e37_79b9);
    format!("/v/{:02}/{mixed}", mixed >> 26)
}

#[test]
fn a_volume_that_would_keep_a_shards_lanes_busy_is_cut_between_directories_and_dealt_over_two() {
    let mut scene = Scene::new();
    scene.load(home(), 1.3);
    let job = scene.after_sampling(|number| on(scattered(number))).unwrap();
    assert_eq!((job.reason, job.pieces.len()), (Reason::Busy, 14));
    assert!(job.pieces.iter().all(|piece| piece.interval.start.len() == "/v/00".len()));
    let away = Destination::UnusedOn(scene.view.placement.shard_of(beside_home(1)));
    assert_eq!(job.pieces.iter().filter(|piece| piece.to == away).count(), 7);
}

#[test]
fn a_volume_that_one_shard_can_carry_stays_there_in_at_most_sixteen_partitions() {
    for lanes in 2..=8 {
        let mut scene = Scene::new();
        scene.view.shards.values_mut().for_each(|shard| shard.lanes = lanes);
        scene.load(home(), 0.35);
        let job = scene.after_sampling(|number| on(scattered(number))).unwrap();
        assert!((lanes as usize..16).contains(&job.pieces.len()), "{lanes} lanes: {job:?}");
        assert!(job.flows.iter().all(|flow| flow.to == flow.from), "{lanes} lanes: {job:?}");
    }
}

/// The home partition and further parts on its shard have these loads.
fn job_for_parts(loads: &[f32]) -> Option<Job> {
    let mut scene = Scene::new();
    scene.view.shards.retain(|&id, _| id == scene.view.placement.shard_of(home()));
    for (step, &load) in (0..).step_by(2).zip(loads) {
        scene.hold(beside_home(step), MIB, &[]);
        scene.load(beside_home(step), load);
    }
    scene.after_sampling(|number| on(scattered(number)))
}

#[test]
fn a_part_is_cut_only_if_the_lanes_cannot_share_the_parts_evenly() {
    assert_eq!(job_for_parts(&[0.3, 0.3, 0.3, 0.3]), None);
    assert_eq!(job_for_parts(&[0.3, 0.2, 0.2, 0.15, 0.15, 0.1, 0.1]), None);
    assert!(job_for_parts(&[0.29, 0.3, 0.3, 0.3, 0.28]).is_some());
    assert!(job_for_parts(&[0.4, 0.2, 0.2, 0.2]).is_some());
}

#[test]
fn a_piece_joins_an_idle_part_once_the_lanes_have_enough() {
    let pieces = job_for_parts(&[&[0.45][..], &[0.05; 11]].concat()).unwrap().pieces;
    let places = BTreeSet::from_iter(pieces.iter().map(|piece| piece.to));
    assert!(places.iter().all(|it| matches!(it, Destination::Partition(_))), "{places:?}");
    assert_eq!(places.len(), pieces.len());
}

#[test]
fn a_partition_with_the_load_of_two_lanes_keeps_a_third_of_its_entries() {
    let mut scene = Scene::new();
    (0..4).for_each(|step| scene.load(beside_home(step), 0.8));
    let job = scene.after_sampling(|number| on(scattered(number))).unwrap();
    assert_eq!((&*job.pieces[0].interval.start, job.pieces.len()), ("/v/21", 4));
}

#[test]
fn a_busy_volume_stays_whole_while_every_lane_has_as_much() {
    let mut scene = Scene::new();
    scene.load(home(), 0.6);
    (1..=8).for_each(|step| scene.load(beside_home(step), 0.45));
    assert_eq!(scene.after_sampling(|number| on(scattered(number))), None);
}

#[test]
fn rising_names_and_a_single_hot_file_are_not_chased() {
    for path in [|number| format!("/v/log/{number:08}"), |_| "/v/log/hot".into()] {
        let mut scene = Scene::new();
        scene.load(home(), 0.9);
        assert_eq!(scene.after_sampling(|number| on(path(number))), None);
    }
}

#[test]
fn a_hot_directory_leaves_before_any_cold_entries_do() {
    let mut scene = Scene::new();
    scene.load(home(), 0.4);
    let hot = |number: u32| format!("/v/30/hot/{}", number / 2 % 10);
    let path = |number: u32| if number.is_multiple_of(2) { hot(number) } else { scattered(number) };
    let pieces = scene.after_sampling(|number| on(path(number))).unwrap().pieces;
    let having = |path: String| pieces.iter().filter(|it| it.interval.contains(&path)).count();
    assert_eq!(pieces.len(), 6);
    assert!((0..2000).all(|number| (having(hot(number)), having(scattered(number))) == (1, 0)));
}

#[test]
fn a_directory_that_is_mostly_listed_is_cut_only_if_it_has_many_pages() {
    for (pages, is_cut) in [(2, false), (50, true)] {
        let mut scene = Scene::new();
        scene.load(home(), 0.9);
        let request = |number| match number % 20 {
            0 => on(format!("/v/30/listed/{}", number % 99)),
            1..3 => {
                Request { is_list: true, ..on(format!("/v/30/listed/{}", number / 20 % pages)) }
            }
            _ => on(scattered(number)),
        };
        let pieces = scene.after_sampling(request).unwrap().pieces;
        assert_eq!(pieces.iter().any(|it| it.interval.start.starts_with("/v/30/listed/")), is_cut);
    }
}

#[test]
fn a_part_of_a_spread_volume_is_cut_at_a_lower_load_than_a_whole_volume() {
    for is_spread in [false, true] {
        let mut scene = Scene::new();
        if is_spread {
            scene.split(VOLUME, &[("", home()), ("x", beside_home(1))]);
            scene.hold(beside_home(1), MIB, &[VOLUME]);
        }
        scene.load(home(), 0.2);
        assert_eq!(scene.after_sampling(|number| on(scattered(number))).is_some(), is_spread);
    }
}

#[test]
fn a_large_part_on_a_lane_with_time_to_spare_gives_up_only_its_hot_directories() {
    let hot = |number: u32| format!("/v/30/hot/{}", number / 2 % 10);
    for (load, has_hot, is_cut) in [(0.2, false, false), (0.2, true, true), (0.3, false, true)] {
        let mut scene = Scene::new();
        scene.split(VOLUME, &[("", home()), ("x", beside_home(1))]);
        scene.hold(beside_home(1), MIB, &[VOLUME]);
        scene.hold(home(), 600 * MIB, &[VOLUME]);
        scene.load(home(), load);
        let path = |it: u32| if has_hot && it.is_multiple_of(2) { hot(it) } else { scattered(it) };
        assert_eq!(scene.after_sampling(|number| on(path(number))).is_some(), is_cut, "at {load}");
    }
}

fn rename(number: u32) -> Request {
    Request { target: Some(scattered(number * 7 + 3)), ..on(scattered(number)) }
}

/// One request in `period` is a rename, nearly always to another directory.
fn a_rename_in(period: u32) -> impl Fn(u32) -> Request {
    move |number| if number.is_multiple_of(period) { rename(number) } else { on(scattered(number)) }
}

/// The shares of renames are those sampled from the shipped workloads.
#[test]
fn a_volume_is_cut_only_if_the_replicas_have_the_cores_for_the_renames_that_would_cross() {
    for (workload, period, cut_from_cores) in
        [("one-volume", 40, 2.0), ("publish", 8, 4.0), ("rename-heavy", 2, 16.0)]
    {
        for cores in [1.0, 2.0, 4.0, 8.0, 16.0] {
            let mut scene = Scene::new();
            scene.view.shards.values_mut().for_each(|it| (it.lanes, it.cores) = (8, cores / 2.0));
            scene.load(home(), 0.9);
            let is_cut = scene.after_sampling(a_rename_in(period)).is_some();
            assert_eq!(is_cut, cores >= cut_from_cores, "{workload} on {cores} cores");
        }
    }
}

#[test]
fn a_cut_that_many_renames_would_cross_waits_until_half_a_thread_is_in_use() {
    for (load, is_split) in [(0.4, false), (0.6, true)] {
        let mut scene = Scene::new();
        scene.load(home(), load);
        assert_eq!(scene.after_sampling(a_rename_in(4)).is_some(), is_split);
    }
}

/// Runs for four hours under a steady demand, and returns the reason of each job. The volume
/// carries `whole` in one partition, and `spread` in many.
fn jobs_under_steady_renames(whole: f32, spread: f32) -> Vec<Reason> {
    let (mut scene, mut reasons) = (Scene::new(), Vec::new());
    let (unsplit, others) = (scene.volume().clone(), || (1..16).map(beside_home));
    scene.load(home(), whole);
    for _ in 0..4 * 60 {
        scene.sample(a_rename_in(4));
        let Some(job) = scene.after(MINUTE) else { continue };
        scene.history.on_job_ended(&job, 0.9, &Limits::USUAL, scene.now);
        let each = if job.reason == Reason::Busy { spread / 16.0 } else { 0.0 };
        others().chain([home()]).for_each(|id| scene.load(id, each));
        if job.reason == Reason::Busy {
            others().for_each(|id| scene.hold(id, 0, &[]));
        } else {
            *scene.volume() = unsplit.clone();
            scene.load(home(), whole);
        }
        reasons.push(job.reason);
    }
    reasons
}

#[test]
fn a_cut_after_which_the_volume_carries_less_is_undone_and_tried_ever_more_rarely() {
    assert_eq!(jobs_under_steady_renames(1.0, 1.6), [Reason::Busy]);
    assert_eq!(
        jobs_under_steady_renames(1.0, 0.8),
        [Reason::Busy, Reason::CutDidNotHelp].repeat(5)
    );
}

#[test]
fn a_cut_is_undone_if_the_volume_falls_behind_at_half_its_load_after_the_trial() {
    let mut scene = Scene::new();
    scene.load(home(), 1.0);
    let job = scene.after_sampling(a_rename_in(4)).unwrap();
    scene.history.on_job_ended(&job, 0.9, &Limits::USUAL, scene.now);
    (1..16).for_each(|step| scene.hold(beside_home(step), 0, &[]));
    let each = job.baseline.unwrap().rate / 16.0;
    (0..16).for_each(|step| scene.load(beside_home(step), each));
    assert_eq!(scene.after(SECOND), None);

    (0..16).for_each(|step| scene.load(beside_home(step), each / 2.0));
    scene.view.overloaded = scene.view.shards.keys().copied().collect();
    let reason = (0..30).find_map(|_| scene.after(MINUTE)).map(|job| job.reason);
    assert_eq!(reason, Some(Reason::CutDidNotHelp));
}

#[test]
fn a_busy_piece_is_not_charged_again_for_the_renames_that_leave_it_already() {
    let mut scene = Scene::new();
    scene.split(VOLUME, &[("", home()), ("x", beside_home(1))]);
    scene.hold(beside_home(1), MIB, &[VOLUME]);
    scene.view.shards.values_mut().for_each(|shard| shard.lanes = 1);
    scene.load(home(), 0.9);
    let leaving = |number| Request { target: Some("/v/x/a".into()), ..on(scattered(number)) };
    assert_eq!(scene.after_sampling(leaving).map(|job| job.reason), Some(Reason::Busy));
}

#[test]
fn nothing_is_cut_if_the_renames_across_the_cuts_would_cost_more_than_is_gained() {
    for (lanes, is_split) in [(1, false), (8, false), (16, true)] {
        let mut scene = Scene::new();
        scene.view.shards.values_mut().for_each(|shard| shard.lanes = lanes);
        scene.load(home(), 0.9);
        assert_eq!(scene.after_sampling(rename).is_some(), is_split);
    }
}

#[test]
fn a_source_keeps_only_an_even_piece_if_renames_would_fill_a_larger_one() {
    let mut scene = Scene::new();
    scene.view.shards.values_mut().for_each(|shard| shard.lanes = 16);
    scene.load(home(), 1.0);
    (100..170).for_each(|number| scene.load(beside_home(number), 0.1));
    assert_eq!(scene.after_sampling(rename).map(|job| job.reason), Some(Reason::Busy));
}

#[test]
fn a_hot_set_that_keeps_moving_is_followed_only_so_often() {
    let mut scene = Scene::new();
    scene.load(home(), 0.9);
    let mut jobs = 0;
    for _ in 0..15 * 60 {
        scene.sample(|number| on(scattered(number % 100)));
        if let Some(job) = scene.after(SECOND) {
            scene.history.on_job_ended(&job, 1.0, &Limits::USUAL, scene.now);
            jobs += 1;
        }
    }
    assert_eq!(jobs, 4);
}

#[test]
fn a_large_partition_is_halved_unless_names_are_rising_and_then_only_its_tail_moves() {
    for (is_rising, start) in [(false, "/v/050"), (true, "/v/090")] {
        let mut scene = Scene::new();
        scene.hold(home(), 1100 * MIB, &[]);
        let point = |number| Point { path: format!("/v/{number:03}"), weight: 1.0 };
        scene.view.contents.insert(home(), (0..100).map(point).collect());
        scene.sample(|number| on(format!("/v/{:03}", if is_rising { 100 } else { number % 100 })));
        let job = scene.after(SECOND).unwrap();
        let [Piece { interval, to, .. }] = &job.pieces[..] else { panic!("{job:?}") };
        let emptier = scene.view.placement.shard_of(beside_home(1));
        assert_eq!((&*interval.start, *to), (start, Destination::UnusedOn(emptier)));
    }
}

#[test]
fn a_partition_is_not_cut_for_a_second_shard_until_that_can_take_a_piece() {
    let mut scene = Scene::new();
    let (old, new) = (ShardId(0), ShardId(1));
    let both = Placement::even(2);
    scene.view.placement = Placement { target: Some(both.map.clone()), ..Placement::even(1) };
    scene.view.shards.values_mut().for_each(|shard| shard.limit_bytes = 64 * MIB);
    scene.view.shards.get_mut(&new).unwrap().is_open = false;
    scene.view.shards.get_mut(&new).unwrap().state_bytes = 0;
    scene.hold(home(), 25 * MIB, &[]);
    let point = |number| Point { path: format!("/v/{number:03}"), weight: 1.0 };
    scene.view.contents.insert(home(), (0..100).map(point).collect());
    assert_eq!(scene.after(SECOND), None);

    scene.view.placement = both;
    scene.view.placement.map.put(home(), old);
    scene.view.shards.get_mut(&new).unwrap().is_open = true;
    let job = scene.after(SECOND).unwrap();
    assert!(job.pieces.iter().any(|piece| piece.to == Destination::UnusedOn(new)), "{job:?}");
}

#[test]
fn what_a_rename_has_split_is_merged_in_seconds_unless_it_is_large() {
    for (bytes, is_merged) in [(MIB, true), (600 * MIB, false)] {
        let mut scene = Scene::new();
        scene.split("/v", &[("", home())]);
        scene.split("/v/renamed", &[("", beside_home(1))]);
        scene.hold(beside_home(1), bytes, &["/v", "/v/renamed"]);
        assert_eq!(scene.after(SECOND), None, "the rename may not have finished");
        let merges = scene.after(10 * SECOND).map(|job| job.merges);
        assert_eq!(merges, is_merged.then(|| vec!["/v".to_owned()]));
    }
}

#[test]
fn an_operators_split_stays_for_an_hour_while_a_rename_beside_it_is_merged() {
    let mut scene = Scene::new();
    scene.split("/v", &[("", home()), ("m", beside_home(1))]);
    scene.split("/v/a", &[("", home())]);
    scene.hold(beside_home(1), MIB, &["/v"]);
    scene.after(SECOND);
    assert_eq!(scene.after(MINUTE).unwrap().merges, ["/v/a"]);
    scene.volume().table.directories.remove("/v/a");
    assert_eq!(scene.after(58 * MINUTE), None);
    assert_eq!(scene.after(2 * MINUTE).unwrap().merges, ["/v"]);
}

#[test]
fn the_planners_own_cut_is_merged_only_once_its_load_has_been_gone_for_a_while() {
    let mut scene = Scene::new();
    let interval = Interval { start: "/v/m".into(), ..Interval::below("/v") };
    let pieces =
        vec![Piece { interval, from: Some(home()), to: Destination::UnusedOn(ShardId(0)) }];
    let job = Job { pieces, ..Job::new(VOLUME, Reason::Busy) };
    scene.history.on_job_ended(&job, 0.5, &Limits::USUAL, scene.now);
    scene.split("/v", &[("", home()), ("m", beside_home(1))]);
    scene.hold(beside_home(1), 100 * MIB, &["/v"]);

    [home(), beside_home(1)].into_iter().for_each(|partition| scene.load(partition, 0.2));
    (0..10).for_each(|_| assert_eq!(scene.after(MINUTE), None));
    [home(), beside_home(1)].into_iter().for_each(|partition| scene.load(partition, 0.0));
    assert_eq!(scene.after(MINUTE), None);
    let pieces = scene.after(10 * MINUTE).unwrap().pieces;
    assert_eq!(
        (pieces[0].from, pieces[0].to),
        (Some(beside_home(1)), Destination::Partition(home()))
    );
}

#[test]
fn a_volume_that_a_rename_left_with_too_many_holders_loses_its_smallest_part_at_once() {
    for (holders, is_merged) in [(MAX_HOLDERS as u16, false), (MAX_HOLDERS as u16 + 1, true)] {
        let mut scene = Scene::new();
        let names = Vec::from_iter((1..=holders).map(|n| (format!("{n:03}"), PartitionId(n))));
        let mut ranges = Vec::from_iter(names.iter().map(|(name, id)| (&**name, *id)));
        ranges[0].0 = "";
        scene.split(VOLUME, &ranges);
        for &(_, id) in &ranges {
            scene.hold(id, if id.0 == 7 { 20 * MIB } else { 30 * MIB }, &[VOLUME]);
        }
        scene.hold(home(), 30 * MIB, &[]);
        let from = scene.after(SECOND).and_then(|job| job.pieces[0].from);
        assert_eq!(from, is_merged.then_some(PartitionId(7)));
    }
}

#[test]
fn a_part_leaves_a_crowded_shard_for_an_empty_one() {
    let mut scene = Scene::new();
    scene.split("/v", &[("", home()), ("m", beside_home(2))]);
    scene.hold(beside_home(2), 900 * MIB, &["/v"]);
    assert_eq!(scene.after(SECOND), None);
    scene.shard_of(home()).state_bytes = 12 << 30;
    let job = scene.after(SECOND).unwrap();
    let empty = Destination::UnusedOn(scene.view.placement.shard_of(beside_home(1)));
    assert_eq!((job.pieces[0].from, job.pieces[0].to), (Some(beside_home(2)), empty));
}

#[test]
fn a_busy_volume_is_cut_though_merges_hide_it_in_every_other_round() {
    let mut scene = Scene::new();
    scene.load(home(), 0.9);
    scene.sample(|number| on(scattered(number)));
    assert_eq!(scene.after(SECOND), None);
    let volumes = std::mem::take(&mut scene.view.volumes);
    assert_eq!(scene.after(SECOND), None);
    scene.view.volumes = volumes;
    scene.sample(|number| on(scattered(2000 + number)));
    assert_eq!(scene.after(SECOND).map(|job| job.reason), Some(Reason::Busy));
}

#[test]
fn a_busy_part_leaves_a_shard_whose_lanes_have_more_load() {
    let mut scene = Scene::new();
    scene.split("/v", &[("", home()), ("m", beside_home(2))]);
    scene.hold(beside_home(2), MIB, &["/v"]);
    (0..8).for_each(|step| scene.load(beside_home(2 * step), 0.2));
    let job = scene.after(SECOND).unwrap();
    let idle = Destination::UnusedOn(scene.view.placement.shard_of(beside_home(1)));
    assert_eq!((job.reason, job.pieces[0].to), (Reason::UnevenShards, idle));
}

#[test]
fn a_volume_that_an_import_is_filling_is_not_moved_for_its_load() {
    let mut scene = Scene::new();
    scene.split("/v", &[("", home()), ("m", beside_home(2))]);
    scene.hold(beside_home(2), MIB, &["/v"]);
    assert_eq!(scene.after(SECOND), None);
    scene.hold(beside_home(2), 4 * MIB, &["/v"]);
    (0..8).for_each(|step| scene.load(beside_home(2 * step), 0.2));
    assert_eq!(scene.after(SECOND), None);
    let job = scene.after(Limits::USUAL.settle).expect("the load has stayed");
    assert_eq!(job.reason, Reason::UnevenShards);
}

#[test]
fn the_more_rows_renames_leave_the_less_size_and_room_keep_them() {
    // The rows, the size of each, how full the shards are, and whether they go.
    for (rows, bytes, fill, are_merged) in [
        (2000, 20 * MIB, 0.5, false),
        (2100, 20 * MIB, 0.5, true),
        (2000, 1000, 0.78, false),
        (2100, 1000, 0.78, true),
        (16_000, 1000, 0.85, false),
        (17_000, 1000, 0.85, true),
    ] {
        let mut scene = Scene::new();
        let paths = Vec::from_iter((0..rows).map(|row| format!("/v/{row}")));
        scene.split("/v", &[("", home())]);
        paths.iter().for_each(|path| scene.split(path, &[("", beside_home(1))]));
        scene.hold(beside_home(1), bytes, &Vec::from_iter(paths.iter().map(String::as_str)));
        scene.volume().parts.get_mut(&beside_home(1)).unwrap().bytes = 600 * MIB;
        scene.view.shards.values_mut().for_each(|it| it.state_bytes += it.bytes_below(fill));
        scene.after(SECOND);
        let reason = scene.after(10 * SECOND).map(|job| job.reason);
        assert_eq!(reason, are_merged.then_some(Reason::SpareDirectories), "{rows} rows");
    }
}
