//! Draws the independent requests of a workload's `[mix]`. `judge.rs` checks their answers.

use std::collections::VecDeque;
use std::sync::Arc;

use gridlog_metadata::api::{Fields, Kind, Op};
use gridlog_protocol::{Route, codec};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::expectation::{Expectation, OwnLease, Target};
use super::hot_set::HotPlace;
use super::own::{Own, Place, Pools, Sort};
use super::page::PageChecker;
use super::popular::Popular;
use super::register::{Recent, Register};
use super::shared::Shared;
use super::{Fate, Nanos, Request, Traffic, Verb, Verdict, Wrong};
use crate::namespace::{Folder, SIZE_BITS, quota_limits, text};

/// One new directory in this many gets a file and stays. The others are deleted again.
const KEPT_DIRECTORIES: u64 = 8;

/// A lease that this thread holds, and will renew or release at `until`. Its term began no earlier
/// than `since`.
pub(super) struct IdleLease {
    pub lease: OwnLease,
    pub since: Nanos,
    pub until: Nanos,
}

pub struct FileTraffic {
    pub(super) shared: Arc<Shared>,
    pub(super) pools: Pools,
    pub(super) leases: VecDeque<IdleLease>,
    pub(super) recent: Recent,
    pub(super) pages: PageChecker,
    popular: Popular,
    rng: SmallRng,
    path: Vec<u8>,
    other: Vec<u8>,
}

impl FileTraffic {
    /// `names` seeds the names that this thread creates, so it must differ from that of every other
    /// thread and run on the namespace. `seed` decides everything else.
    pub fn new(shared: Arc<Shared>, seed: u64, names: u64) -> FileTraffic {
        FileTraffic {
            pages: PageChecker::new(shared.workload.reads.page_entries),
            shared,
            pools: Pools::new(names),
            leases: VecDeque::new(),
            recent: Recent::new(),
            popular: Popular::default(),
            rng: SmallRng::seed_from_u64(seed),
            path: Vec::new(),
            other: Vec::new(),
        }
    }

    pub(super) fn move_hot_set(&mut self, place: HotPlace) {
        self.popular.move_to(place);
    }

    fn chance(&mut self, share: f64) -> bool {
        self.rng.random::<f64>() < share
    }

    fn draw_volume(&mut self) -> u32 {
        self.shared.draw_volume(self.popular.place(), &mut self.rng).0
    }

    /// Draws a folder by popularity. It is that of a popular file, since files are drawn in batches.
    fn draw_folder(&mut self) -> Folder {
        self.popular.next(&self.shared, &mut self.rng).0.folder
    }

    fn draw_place(&mut self) -> Place {
        Place { folder: self.draw_folder(), name: self.pools.fresh_name() }
    }

    fn draw_size(&mut self) -> u32 {
        self.rng.random::<u32>() >> (u32::BITS - SIZE_BITS)
    }

    /// Draws a file by popularity, and leaves its path in `self.path`.
    fn draw_target(&mut self) -> Target {
        let (target, files) = self.popular.next(&self.shared, &mut self.rng);
        self.popular.upcoming().inspect(|upcoming| self.prefetch_floor(upcoming));
        self.shared.model.file_path(target.folder, files, target.file.into(), &mut self.path);
        target
    }

    /// As [`draw_target`](Self::draw_target), but evenly within a volume.
    fn draw_cold_target(&mut self) -> Target {
        self.shared.draw_cold_target(self.popular.place(), &mut self.rng, &mut self.path)
    }

    pub(super) fn register(&self, target: &Target) -> Option<&Register> {
        target.register.map(|at| &self.shared.registers[usize::from(at)])
    }

    fn version_floor(&self, target: &Target) -> u64 {
        self.register(target).map_or_else(|| self.recent.version(target.seed), Register::version)
    }

    #[inline]
    fn prefetch_floor(&self, target: &Target) {
        match self.register(target) {
            Some(register) => register.prefetch(),
            None => self.recent.prefetch(target.seed),
        }
    }

    /// Encodes `op`, applied to `self.path`, into `command`.
    #[inline]
    fn request<'a>(
        &'a self,
        (verb, volume): (Verb, u32),
        expectation: Expectation,
        command: &mut Vec<u8>,
        op: impl FnOnce(&'a str) -> Op<'a>,
    ) -> Request<Expectation> {
        codec::append(&op(text(&self.path)), command);
        Request { verb, route: Route::One(self.shared.model.volume(volume).partition), expectation }
    }

    fn create(&mut self, command: &mut Vec<u8>) -> Request<Expectation> {
        let (own, expectation) = match self.pools.take_newest(Sort::AwaitingFile) {
            Some(own) => (own, Expectation::CreateInside(own)),
            None => {
                let own = self.draw_own(Sort::File);
                (own, Expectation::Make(own))
            }
        };
        own.file_path(&self.shared.model, &mut self.path);
        let size = Some(own.size.into());
        let op = |path| match self.shared.model.layout(0) {
            [] => Op::Create { path, size, mode: None, owner: None },
            data => Op::Make {
                path,
                kind: Kind::File,
                fields: Fields { size, data: Some(data), ..Fields::default() },
            },
        };
        self.request((Verb::Create, own.place.folder.volume), expectation, command, op)
    }

    fn draw_own(&mut self, sort: Sort) -> Own {
        Own { sort, place: self.draw_place(), id: 0, size: self.draw_size() }
    }

    fn mkdir(&mut self, command: &mut Vec<u8>) -> Request<Expectation> {
        let kept = self.rng.random_range(0..KEPT_DIRECTORIES) == 0;
        let own = self.draw_own(if kept { Sort::AwaitingFile } else { Sort::Empty });
        own.place.path(&self.shared.model, &mut self.path);
        let op = |path| Op::Mkdir { path, mode: None, owner: None };
        self.request((Verb::Mkdir, own.place.folder.volume), Expectation::Make(own), command, op)
    }

    /// Deletes one of this thread's names, from the first of these pools that is not empty.
    fn delete(&mut self, sorts: &[Sort], command: &mut Vec<u8>) -> Option<Request<Expectation>> {
        let own = sorts.iter().find_map(|&sort| self.pools.take(sort, &mut self.rng))?;
        own.place.path(&self.shared.model, &mut self.path);
        let op = |path| Op::Delete { path, if_version: None, token: None };
        Some(self.request(
            (Verb::Delete, own.place.folder.volume),
            Expectation::Delete(own),
            command,
            op,
        ))
    }

    fn rename(&mut self, command: &mut Vec<u8>) -> Option<Request<Expectation>> {
        let directory = self.chance(self.shared.workload.renames.of_directories);
        let directory = directory.then(|| self.pools.take(Sort::WithFile, &mut self.rng));
        let own = directory.flatten().or_else(|| self.pools.take(Sort::File, &mut self.rng))?;
        let to = Place { folder: self.draw_destination(&own), name: self.pools.fresh_name() };
        own.place.path(&self.shared.model, &mut self.path);
        to.path(&self.shared.model, &mut self.other);
        let (from, expectation) = (text(&self.path), Expectation::Rename { own, to });
        let to = text(&self.other);
        let op = Op::Rename { from, to, replace: false, token: None, to_token: None };
        codec::append(&op, command);
        Some(Request { verb: Verb::Rename, route: op.route(), expectation })
    }

    /// The folder that a rename moves `own` to. A move to another volume stays in its own if there
    /// is only one, and likewise for folders.
    fn draw_destination(&mut self, own: &Own) -> Folder {
        let (home, renames) = (own.place.folder, &self.shared.workload.renames);
        let draw = self.rng.random::<f64>();
        let volumes = self.shared.model.shape().volumes;
        if draw >= renames.across_volumes + renames.across_directories {
            return home;
        }
        let mut volume = home.volume;
        let may_cross = own.sort == Sort::File || renames.directories_cross_volumes;
        if draw < renames.across_volumes && may_cross {
            volume = self.draw_volume();
            volume = (volume + u32::from(volume == home.volume)) % volumes;
        }
        self.shared.draw_other_folder(volume, home, self.popular.place(), &mut self.rng)
    }

    fn set_attr(&mut self, command: &mut Vec<u8>) -> Request<Expectation> {
        let (target, size) = (self.draw_target(), self.draw_size());
        let expectation = Expectation::SetAttr { target, floor: self.version_floor(&target), size };
        let (size, mode) = (Some(size.into()), Some(target.seed.mode_with(size.into())));
        let op =
            |path| Op::SetAttr { path, size, mode, owner: None, if_version: None, token: None };
        self.request((Verb::SetAttr, target.folder.volume), expectation, command, op)
    }

    /// Takes the next step of a lease if one is due, and otherwise asks for a new one.
    fn lease(&mut self, now: Nanos, command: &mut Vec<u8>) -> Request<Expectation> {
        let Some(IdleLease { lease, since, .. }) =
            self.leases.pop_front_if(|lease| lease.until <= now)
        else {
            return self.acquire(now, command);
        };
        let OwnLease { target, token, renewals_left } = lease;
        target.path(&self.shared.model, &mut self.path);
        if renewals_left > 0 {
            let expectation = Expectation::Renew { lease, since, sent: now };
            let op = |path| Op::LeaseRenew { path, token, ttl_ms: None };
            self.request((Verb::LeaseRenew, target.folder.volume), expectation, command, op)
        } else {
            let expectation = Expectation::Release { lease, since };
            let op = |path| Op::LeaseRelease { path, token };
            self.request((Verb::LeaseRelease, target.folder.volume), expectation, command, op)
        }
    }

    fn acquire(&mut self, now: Nanos, command: &mut Vec<u8>) -> Request<Expectation> {
        let contended = self.chance(self.shared.workload.leases.contended);
        let target = if contended { self.draw_target() } else { self.draw_cold_target() };
        let floor = self.register(&target).map_or(0, Register::token);
        let (expectation, ttl_ms) =
            (Expectation::Acquire { target, floor, sent: now }, self.shared.workload.leases.ttl_ms);
        let op = |path| Op::LeaseAcquire { path, ttl_ms };
        self.request((Verb::LeaseAcquire, target.folder.volume), expectation, command, op)
    }

    fn quota(&mut self, verb: Verb, command: &mut Vec<u8>) -> Request<Expectation> {
        let folder = self.draw_folder();
        let level = self.rng.random_range(0..=self.shared.model.shape().nested_quotas);
        self.shared.model.ancestor_path(folder, level, &mut self.path);
        let what = (verb, folder.volume);
        if verb.is_read() {
            let op = |path| Op::QuotaGet { path };
            return self.request(what, Expectation::QuotaGet { folder, level }, command, op);
        }
        let (names, bytes) = quota_limits(self.rng.random());
        let op = |path| Op::QuotaSet { path, names, bytes };
        self.request(what, Expectation::QuotaSet { folder, level }, command, op)
    }

    fn stat(&mut self, command: &mut Vec<u8>) -> Request<Expectation> {
        let (draw, reads) = (self.rng.random::<f64>(), &self.shared.workload.reads);
        let (missing, own) = (draw < reads.missing, draw < reads.missing + reads.own);
        let (folder, expectation) = if missing {
            let gone = self.chance(0.5).then(|| self.pools.take_gone());
            let place = gone.flatten().unwrap_or_else(|| self.draw_place());
            place.path(&self.shared.model, &mut self.path);
            (place.folder, Expectation::StatMissing(place))
        } else if let Some(own) = own.then(|| self.take_to_stat()).flatten() {
            own.file_path(&self.shared.model, &mut self.path);
            (own.place.folder, Expectation::StatOwn(own))
        } else {
            let target = self.draw_target();
            (target.folder, Expectation::Stat { target, floor: self.version_floor(&target) })
        };
        let is_full = self.shared.model.shape().layout_bytes > 0;
        let op = |path| if is_full { Op::StatFull { path } } else { Op::Stat { path } };
        self.request((Verb::Stat, folder.volume), expectation, command, op)
    }

    fn take_to_stat(&mut self) -> Option<Own> {
        match self.rng.random_range(0..16) {
            0 => self.pools.take_newest(Sort::WithFile),
            1..8 => self.pools.take_newest(Sort::File),
            _ => self.pools.take(Sort::File, &mut self.rng),
        }
    }

    /// Any page of a folder is as likely as another.
    fn list(&mut self, command: &mut Vec<u8>) -> Request<Expectation> {
        let folder = self.draw_folder();
        let Shared { model, workload, .. } = &*self.shared;
        let (files, limit) = (model.files_in(folder), workload.reads.page_entries);
        let first = self.rng.random_range(0..files.count.div_ceil(limit.into())) as u32 * limit;
        model.folder_path(folder, &mut self.path);
        self.other.clear();
        if first > 0 {
            files.push_name(u64::from(first) - 1, &model.names, &mut self.other);
        }
        let after = (first > 0).then(|| text(&self.other));
        let op = |path| Op::List { path, after, limit: Some(limit) };
        self.request((Verb::List, folder.volume), Expectation::List { folder, first }, command, op)
    }
}

impl Traffic for FileTraffic {
    type Expectation = Expectation;

    fn next(&mut self, now: Nanos, command: &mut Vec<u8>) -> Request<Expectation> {
        match self.shared.draw_verb(&mut self.rng) {
            Verb::Stat => self.stat(command),
            Verb::List => self.list(command),
            Verb::SetAttr => self.set_attr(command),
            Verb::LeaseAcquire => self.lease(now, command),
            Verb::Mkdir => self.mkdir(command),
            verb @ (Verb::QuotaSet | Verb::QuotaGet) => self.quota(verb, command),
            // Only in its first moments does a thread have nothing to delete or rename.
            Verb::Delete => self
                .delete(&[Sort::Empty, Sort::File], command)
                .unwrap_or_else(|| self.create(command)),
            Verb::Rename => self.rename(command).unwrap_or_else(|| self.create(command)),
            // A name of uncertain existence is deleted in place of a create. In place of a delete,
            // creates would outnumber the deletes that succeed, and the namespace would grow.
            _ => self.delete(&[Sort::Uncertain], command).unwrap_or_else(|| self.create(command)),
        }
    }

    fn judge(
        &mut self,
        expectation: Expectation,
        now: Nanos,
        result: &[u8],
    ) -> Result<Verdict, Wrong> {
        self.verdict(expectation, now, result)
            .map_err(|fault| self.describe(expectation, fault, result))
    }

    fn withdraw(&mut self, expectation: Expectation, _now: Nanos, fate: Fate) {
        match (expectation, fate) {
            (Expectation::StatOwn(own), _)
            | (
                Expectation::CreateInside(own)
                | Expectation::Delete(own)
                | Expectation::Rename { own, .. },
                Fate::Refused,
            ) => self.pools.put(own),
            (Expectation::Make(own) | Expectation::Delete(own), Fate::Unknown) => {
                self.pools.put_uncertain(own)
            }
            (Expectation::Rename { own, to }, Fate::Unknown) => {
                self.pools.put_uncertain(own);
                self.pools.put_uncertain(Own { place: to, ..own });
            }
            _ => {}
        }
    }

    fn skip(&mut self) -> bool {
        self.shared.draw_verb(&mut self.rng).is_read()
    }
}
