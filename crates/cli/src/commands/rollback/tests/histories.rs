//! Rolls back random histories, and checks what a rollback promises.
//!
//! `SEEDS=FIRST..END` chooses other seeds.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_client::Failure;
use gridlog_machine::LogFormat;
use gridlog_metadata::api::{Collection, FullEntry, Kind, Op};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::tenant::{Deed, Habits, LEASE_MS, Tenant, UPLOADS};
use super::volume::{Listing, VOLUME, Volume, essence, is_in};
use super::{Rollback, Said};

struct History {
    seed: u64,
    top: &'static str,
    has_floor: bool,
    tenant: Tenant,
    /// The volume at the moment, and just before the rollback.
    backup: Volume,
    start: Volume,
    then: Listing,
    before: Listing,
}

fn id_of(entry: &FullEntry) -> u64 {
    entry.attributes.id
}

fn paths_by_id(listing: &Listing) -> BTreeMap<u64, &str> {
    listing.iter().map(|(path, entry)| (id_of(entry), path.as_str())).collect()
}

fn ancestors(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').skip(1).map(|(end, _)| &path[..end])
}

fn are_alike(one: &Listing, other: &Listing, top: &str) -> bool {
    let [one, other] = [one, other].map(|listing| {
        Vec::from_iter(listing.iter().filter(|it| is_in(it.0, top)).map(|it| (it.0, essence(it.1))))
    });
    one == other
}

fn for_each_history(check: impl Fn(History)) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..2000".into());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).filter_map(History::new).for_each(check);
}

impl History {
    fn new(seed: u64) -> Option<History> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let [has_floor, deletes_for_good, overwrites, leases, sets_quotas] =
            [0.6, 0.5, 0.7, 0.3, 0.3].map(|chance| rng.random_bool(chance));
        let top = *[VOLUME, VOLUME, "/v/a", "/v/a", "/v/a/a"].choose(&mut rng)?;
        let floor = Collection::WithFloor { has_overwrites: true, floor_s: 1_000_000 };
        let format = *[LogFormat::V6, LogFormat::LATEST].choose(&mut rng)?;
        let mut start = Volume::new(format, has_floor.then_some(floor));
        for path in [UPLOADS, "/v/a", "/v/a/a"] {
            start.make(path, Kind::Directory, "").unwrap();
        }
        let habits = Habits { deletes_for_good, overwrites, leases, sets_quotas };
        let mut tenant = Tenant { rng, habits };
        (0..50).for_each(|_| _ = tenant.act(&mut start));
        let mut backup = start.clone();
        (0..tenant.rng.random_range(1..40)).for_each(|_| _ = tenant.act(&mut start));
        if sets_quotas {
            tenant.limit(&mut start, VOLUME);
        }
        start.at.log_ms += if tenant.rng.random() { LEASE_MS } else { 0 };
        let (then, before) = (backup.listing(VOLUME), start.listing(VOLUME));
        let is_directory =
            |path| before.get(path).is_some_and(|it| it.attributes.kind == Kind::Directory);
        let can_run = then.contains_key(top) && ancestors(top).all(is_directory);
        can_run.then_some(History { seed, top, has_floor, tenant, backup, start, then, before })
    }

    fn rollback(&self) -> Rollback<'_> {
        Rollback { top: self.top, backup: &self.backup }
    }

    fn is_new(&self, id: u64) -> bool {
        id >= self.backup.at.position.0
    }

    /// Whether nothing but the rollback itself could keep an entry from returning.
    fn is_reversible(&self) -> bool {
        let Habits { deletes_for_good, overwrites, leases, sets_quotas } = self.tenant.habits;
        !leases && !sets_quotas && (self.has_floor || !deletes_for_good && !overwrites)
    }

    #[track_caller]
    fn demand(&self, holds: bool, promise: &str, volume: &mut Volume, said: Option<&Said>) {
        let show = |listing: &Listing| {
            let line = |(path, it): (&String, &FullEntry)| {
                let lease = it.attributes.lease.map_or("", |_| " leased");
                let data = String::from_utf8_lossy(&it.details.data);
                format!("  {path} {:?} {} {data}{lease}\n", it.attributes.kind, id_of(it))
            };
            String::from_iter(listing.iter().map(line))
        };
        assert!(
            holds,
            "seed {}, {}: {promise}\n{:?}\nthen, at {}:\n{}before:\n{}  trash {:?}\nnow:\n{}  trash {:?}\n{said:#?}",
            self.seed,
            self.top,
            self.tenant.habits,
            self.backup.at.position.0,
            show(&self.then),
            show(&self.before),
            self.start.trash(),
            show(&volume.listing(VOLUME)),
            volume.trash(),
        );
    }

    /// Runs the rollback until it is interrupted at a random write, or ends.
    fn interrupt(&self, volume: &mut Volume, rng: &mut SmallRng) -> Option<Said> {
        let mut has_failed = false;
        let hook = &mut |_: &mut Volume, op: Op<'_>| {
            has_failed |= !op.is_read() && rng.random_bool(0.15);
            has_failed.then_some(Failure::Unavailable)
        };
        self.rollback().run_with(volume, false, hook).ok()
    }

    /// What holds at every point of a rollback, if the tenant does not write.
    fn check_nothing_is_lost(&self, volume: &mut Volume, said: Option<&Said>) {
        let (now, trash) = (volume.listing(VOLUME), volume.trash());
        let (old_paths, new_paths) = (paths_by_id(&self.then), paths_by_id(&now));
        for (path, entry) in &self.before {
            let mut demand =
                |holds, what| self.demand(holds, &format!("{path} {what}"), volume, said);
            let (id, is_directory) = (id_of(entry), entry.attributes.kind == Kind::Directory);
            let (old_path, is_alive) = (old_paths.get(&id), new_paths.contains_key(&id));
            let was_leased = old_path.is_some_and(|it| self.then[*it].attributes.lease.is_some());
            demand(is_alive || trash.contains_key(&id), "has gone for good");
            let is_same =
                now.get(path).is_some_and(|it| (id_of(it), essence(it)) == (id, essence(entry)));
            demand(is_same || is_in(path, self.top), "is outside, and has changed");
            let has_stand_in = is_directory && old_path.is_some_and(|it| is_in(it, self.top));
            demand(
                is_alive || old_path.is_none() || has_stand_in || was_leased,
                "was alive then, and has gone",
            );
            let has_returned =
                new_paths.get(&id).is_some_and(|it| is_in(it, UPLOADS) && *it != path);
            let was_upload = was_leased && old_path.is_some_and(|it| is_in(it, UPLOADS));
            demand(
                !was_upload || !has_returned || is_in(path, UPLOADS),
                "has become an upload again",
            );

            let has_stayed = |above: &str| {
                let id = id_of(&self.before[above]);
                self.is_new(id) || old_paths.get(&id) == Some(&above)
            };
            let predecessor =
                self.then.get(path).filter(|_| !is_directory && ancestors(path).all(has_stayed));
            // If the rollback was interrupted, the entry that has replaced it may be on its way.
            let is_back = |old: &FullEntry| {
                let is_it = |it: &FullEntry| {
                    it.attributes.kind != Kind::File || essence(it) == essence(old)
                };
                now.get(path).is_some_and(is_it) || said.is_none() && now.values().any(is_it)
            };
            demand(
                is_alive || predecessor.is_none_or(is_back),
                "has gone, and what it replaced is not back",
            );
        }
    }

    /// What holds once a rollback has ended, if the tenant does not write.
    fn check_end(&self, volume: &mut Volume, said: &Said) {
        self.check_nothing_is_lost(volume, Some(said));
        let (now, trash, top) = (volume.listing(VOLUME), volume.trash(), self.top);
        let (old_paths, new_paths) = (paths_by_id(&self.then), paths_by_id(&now));
        let gone = said.problems.iter().filter_map(|it| it.split_once(": it has gone for good"));
        for path in gone.filter_map(|it| it.0.strip_prefix("cannot bring back ")) {
            let id = id_of(&self.then[path]);
            let is_near = |at: &str| is_in(at, top) || is_in(top, at) || at.contains("/.");
            let is_at_hand = new_paths.get(&id).is_some_and(|it| is_near(it))
                || trash.get(&id).is_some_and(|it| is_near(&it.1))
                || volume.can_revive(id);
            self.demand(!is_at_hand, &format!("{path} has not gone"), volume, Some(said));
        }
        let mut demand = |holds, what: &str| self.demand(holds, what, volume, Some(said));
        let is_named =
            |path: &str| said.problems.iter().any(|it| it.contains(&format!(" {path}: ")));
        let is_covered = |path: &str| is_named(path) || ancestors(path).any(is_named);
        for (path, old) in self.then.iter().filter(|it| is_in(it.0, top)) {
            let is_back = now.get(path).is_some_and(|it| essence(it) == essence(old));
            demand(is_back || is_covered(path), &format!("{path} is neither back nor named"));
        }
        let alive_before = paths_by_id(&self.before);
        for (path, entry) in &now {
            let id = id_of(entry);
            demand(
                !path.contains("/.") || is_covered(path),
                &format!("{path} is staged, and not named"),
            );
            let is_outsider = old_paths
                .get(&id)
                .is_some_and(|it| !is_in(it, top) && self.then[*it].attributes.lease.is_none());
            demand(
                !is_outsider || alive_before.contains_key(&id),
                &format!("{path} was to stay deleted"),
            );
        }
        demand(!said.problems.is_empty() || are_alike(&self.then, &now, top), "it exits with 0");
        if self.is_reversible() && top == VOLUME {
            demand(said.problems.is_empty(), "all could have returned");
            // A directory that was deleted with another may have been left there, if it has a stand-in.
            let deleted = self.start.trash();
            for (path, old) in &self.then {
                let id = id_of(old);
                let is_at_hand = alive_before.contains_key(&id)
                    || deleted.get(&id).is_some_and(|it| old_paths.contains_key(&it.0));
                demand(!is_at_hand || id_of(&now[path]) == id, &format!("{path} has another ID"));
            }
        }
    }
}

#[test]
fn a_rollback_loses_nothing_and_names_all_that_is_not_as_it_was() {
    for_each_history(|history| {
        let (rollback, volume) = (history.rollback(), &mut history.start.clone());
        let said = rollback.run(volume);
        history.check_end(volume, &said);
        let (first, again) = (volume.listing(VOLUME), rollback.run(volume));
        history.check_end(volume, &again);
        let is_same = are_alike(&first, &volume.listing(VOLUME), VOLUME);
        history.demand(
            is_same || !said.problems.is_empty(),
            "a second run changes more",
            volume,
            Some(&again),
        );
    });
}

#[test]
fn an_interrupted_rollback_loses_nothing_and_can_be_finished() {
    for_each_history(|history| {
        let (rng, volume) =
            (&mut SmallRng::seed_from_u64(history.seed), &mut history.start.clone());
        let said = (0..20).find_map(|_| {
            history.check_nothing_is_lost(volume, None);
            history.interrupt(volume, rng)
        });
        let said = said.unwrap_or_else(|| history.rollback().run(volume));
        history.check_end(volume, &said);
    });
}

#[test]
fn an_undo_gives_the_tree_back_even_after_an_interruption() {
    for_each_history(|history| {
        let (rng, volume) =
            (&mut SmallRng::seed_from_u64(history.seed), &mut history.start.clone());
        if !history.is_reversible() || !history.before.contains_key(history.top) {
            return;
        }
        history.interrupt(volume, rng);
        let said = Rollback { top: history.top, backup: &history.start }.run(volume);
        let is_back = are_alike(&history.before, &volume.listing(VOLUME), VOLUME);
        history.demand(
            is_back && said.problems.is_empty(),
            "the undo differs",
            volume,
            Some(&said),
        );
    });
}

#[test]
fn a_dry_run_names_all_that_the_real_one_changes() {
    for_each_history(|history| {
        let (rollback, volume) = (history.rollback(), &mut history.start.clone());
        let hook = &mut |_: &mut Volume, op: Op<'_>| (!op.is_read()).then_some(Failure::Denied);
        let dry = rollback.run_with(volume, true, hook).unwrap();
        let is_directory = |path| history.then[path].attributes.kind == Kind::Directory;
        let is_blind = dry.problems.iter().any(|it| it.starts_with("cannot read"))
            || dry.changes.iter().filter_map(|it| it.strip_prefix("undelete ")).any(is_directory);
        let real = rollback.run(volume);
        let path_of = |line: &String| line.split_once(' ').map(|it| it.1.to_owned());
        let named = BTreeSet::from_iter(dry.changes.iter().map(path_of));
        let is_named = real.changes.iter().all(|it| named.contains(&path_of(it)));
        let promise = &format!("the dry run said {dry:#?}");
        history.demand(
            is_named || is_blind || !history.is_reversible(),
            promise,
            volume,
            Some(&real),
        );
        let is_idle = are_alike(&history.before, &volume.listing(VOLUME), VOLUME);
        history.demand(
            is_idle || is_blind || !dry.changes.is_empty(),
            promise,
            volume,
            Some(&real),
        );
    });
}

/// The tenant's writes that came after a rollback had read their places.
#[derive(Default)]
struct LateWrites {
    /// The directories that it has listed, and those made in them since.
    directories: BTreeSet<u64>,
    is_tree_read: bool,
    /// By ID: the entry, its path, and the IDs above it.
    entries: BTreeMap<u64, (FullEntry, String, Vec<u64>)>,
}

impl LateWrites {
    fn before_request(&mut self, volume: &mut Volume, op: Op<'_>) {
        match op {
            Op::ListFull { path, after: Some(""), .. } => {
                self.directories.extend(volume.stat(path).as_ref().map(id_of))
            }
            Op::TrashList { after: None, .. } => self.is_tree_read = true,
            _ => {}
        }
    }

    /// The tenant has put something else at this path, while the rollback may have had the entries there on their way.
    fn forget(&mut self, path: &str) {
        self.entries.retain(|_, it| !is_in(&it.1, path));
    }

    fn let_act(&mut self, tenant: &mut Tenant, volume: &mut Volume, aim: &str) {
        let listing = volume.listing(VOLUME);
        let (taken, written) = match tenant.act_near(volume, aim) {
            Some(Deed::Wrote(path)) => (vec![], vec![path]),
            Some(Deed::Took(paths)) => (paths, vec![]),
            Some(Deed::Remade(paths)) => (paths[..1].to_vec(), paths),
            None => return,
        };
        taken.iter().for_each(|path| self.forget(path));
        for (_, entry) in listing.iter().filter(|it| taken.iter().any(|path| is_in(it.0, path))) {
            self.entries.remove(&id_of(entry));
            self.directories.remove(&id_of(entry));
        }
        let now = volume.listing(VOLUME);
        for path in written {
            let entry = now[&path].clone();
            let is_made = listing.get(&path).map(id_of) != Some(id_of(&entry));
            if is_made {
                self.forget(&path);
            }
            let above = Vec::from_iter(ancestors(&path).map(|it| id_of(&now[it])));
            if self.is_tree_read || above.last().is_some_and(|it| self.directories.contains(it)) {
                self.directories.extend(Some(id_of(&entry)).filter(|_| is_made));
                self.entries.insert(id_of(&entry), (entry, path, above));
            }
        }
    }
}

#[test]
fn no_write_that_comes_between_two_requests_is_lost() {
    for_each_history(|mut history| {
        let (volume, mut late) = (&mut history.start.clone(), LateWrites::default());
        let (tenant, backup) = (&mut history.tenant, &history.backup);
        let hook = &mut |volume: &mut Volume, op: Op<'_>| {
            while tenant.rng.random_bool(0.5) {
                late.let_act(tenant, volume, op.destination().unwrap_or(op.path()));
            }
            late.before_request(volume, op);
            None
        };
        // It fails if the tenant has removed the directory above.
        let said = Rollback { top: history.top, backup }.run_with(volume, false, hook).ok();
        let now = volume.listing(VOLUME);
        let (old_paths, new_paths) = (paths_by_id(&history.then), paths_by_id(&now));
        for (id, (written, path, above)) in &late.entries {
            let found = new_paths.get(id).filter(|&&it| essence(&now[it]) == essence(written));
            history.demand(
                found.is_some(),
                &format!("the write to {path} is lost"),
                volume,
                said.as_ref(),
            );
            // An old directory that moves back takes all its entries along.
            let has_moved = |(id, path): (&u64, &str)| {
                old_paths.contains_key(id) && new_paths.get(id) != Some(&path)
            };
            let is_carried = above.iter().zip(ancestors(path)).any(has_moved);
            let is_in_place = found == Some(&path.as_str()) || is_carried;
            history.demand(
                is_in_place,
                &format!("{path} has been moved away"),
                volume,
                said.as_ref(),
            );
        }
    });
}
