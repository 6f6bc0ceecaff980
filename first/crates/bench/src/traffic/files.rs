//! Draws the requests of a metadata workload.

use std::collections::VecDeque;
use std::sync::Arc;

use gridlog_metadata::api::Op;
use gridlog_protocol::{Route, codec};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::own::{Own, Place, Pools, Sort};
use super::page::PageChecker;
use super::register::{Recent, Register};
use super::{Nanos, Request, Traffic, Verb, Verdict, Wrong};
use crate::namespace::{FileSeed, Folder, Model, SIZE_BITS, quota_limits, text};
use crate::random::{Zipf, scatter};
use crate::workload::Workload;

/// The hottest files of the hottest folders of the hottest volumes each have a [`Register`].
const WATCHED: [u64; 3] = [8, 8, 4];
/// One new directory in this many gets a file and stays. The others are deleted again.
const KEPT_DIRECTORIES: u64 = 8;
/// In the order of the mix's shares. `LeaseAcquire` stands for all three steps of a lease.
const DRAWN: [Verb; 10] = [
    Verb::Create,
    Verb::Delete,
    Verb::Rename,
    Verb::SetAttr,
    Verb::LeaseAcquire,
    Verb::Mkdir,
    Verb::QuotaSet,
    Verb::Stat,
    Verb::List,
    Verb::QuotaGet,
];

/// What the threads of a process have in common.
pub struct Shared {
    pub(super) workload: Workload,
    pub(super) model: Model,
    pub(super) registers: Vec<Register>,
    /// The running total of the mix's shares, scaled to all of `u32`.
    thresholds: [u64; 10],
    volumes: Zipf,
    folders: Zipf,
    files: Zipf,
}

impl Shared {
    pub fn new(workload: &Workload) -> Arc<Shared> {
        let shares = workload.mix.shares();
        let total = |verbs: usize| shares[..verbs].iter().sum::<f64>();
        let scaled = |verb: usize| (total(verb + 1) / total(shares.len()) * 2f64.powi(32)) as u64;
        Arc::new(Shared {
            workload: workload.clone(),
            model: Model::new(&workload.namespace),
            registers: (0..WATCHED.iter().product()).map(|_: u64| Register::new()).collect(),
            thresholds: std::array::from_fn(scaled),
            volumes: Zipf::new(workload.popularity.volumes),
            folders: Zipf::new(workload.popularity.directories),
            files: Zipf::new(workload.popularity.files),
        })
    }
}

/// A loaded file, which every client may use.
#[derive(Clone, Copy, Debug)]
pub struct Target {
    pub folder: Folder,
    pub file: u32,
    pub register: Option<u8>,
    pub seed: FileSeed,
}

#[derive(Clone, Copy, Debug)]
pub struct Held {
    pub target: Target,
    pub token: u64,
    pub renewals_left: u8,
}

/// A `floor` is the highest version, or token, that had been answered when the request was made.
/// `since` is when the request that last started or renewed a lease was made.
#[derive(Clone, Copy, Debug)]
pub enum Ticket {
    Make(Own),
    Furnish(Own),
    Delete(Own),
    Rename { own: Own, to: Place },
    StatOwn(Own),
    StatMissing(Place),
    Stat { target: Target, floor: u64 },
    SetAttr { target: Target, floor: u64, size: u32 },
    Acquire { target: Target, floor: u64, sent: Nanos },
    Renew { held: Held, since: Nanos, sent: Nanos },
    Release { held: Held, since: Nanos },
    List { folder: Folder, first: u32 },
    QuotaSet { folder: Folder, level: u32 },
    QuotaGet { folder: Folder, level: u32 },
}

/// A lease that waits for its holder's next step.
pub(super) struct Resting {
    pub held: Held,
    pub since: Nanos,
    pub until: Nanos,
}

pub struct FileTraffic {
    pub(super) shared: Arc<Shared>,
    pub(super) pools: Pools,
    pub(super) leases: VecDeque<Resting>,
    pub(super) recent: Recent,
    pub(super) pages: PageChecker,
    rng: SmallRng,
    path: Vec<u8>,
    other: Vec<u8>,
}

impl FileTraffic {
    /// No two threads on one namespace, in any run, may have the same `names`: it decides the
    /// names that this one makes. Everything else is decided by `seed`.
    pub fn new(shared: Arc<Shared>, seed: u64, names: u64) -> FileTraffic {
        FileTraffic {
            pages: PageChecker::new(shared.workload.reads.page_entries),
            shared,
            pools: Pools::new(names),
            leases: VecDeque::new(),
            recent: Recent::new(),
            rng: SmallRng::seed_from_u64(seed),
            path: Vec::new(),
            other: Vec::new(),
        }
    }

    fn chance(&mut self, share: f64) -> bool {
        self.rng.random::<f64>() < share
    }

    fn draw_verb(&mut self) -> Verb {
        let draw = u64::from(self.rng.random::<u32>());
        DRAWN[self.shared.thresholds.iter().filter(|&&threshold| threshold <= draw).count()]
    }

    fn draw_volume(&mut self) -> u32 {
        let volumes = self.shared.model.shape().volumes;
        self.shared.volumes.sample(&mut self.rng, volumes.into()) as u32
    }

    /// A folder, and its rank by popularity, which has nothing to do with its size.
    fn draw_folder_in(&mut self, volume: u32) -> (Folder, u64) {
        let model = self.shared.model.volume(volume);
        let rank = self.shared.folders.sample(&mut self.rng, model.folders);
        (Folder { volume, number: scatter(rank, model.folders, model.seed) as u32 }, rank)
    }

    fn draw_folder(&mut self) -> Folder {
        let volume = self.draw_volume();
        self.draw_folder_in(volume).0
    }

    fn draw_place(&mut self) -> Place {
        Place { folder: self.draw_folder(), name: self.pools.fresh_name() }
    }

    fn draw_size(&mut self) -> u32 {
        self.rng.random::<u32>() >> (u32::BITS - SIZE_BITS)
    }

    /// Draws a file by popularity, and leaves its path in `self.path`.
    fn draw_target(&mut self) -> Target {
        let volume = self.draw_volume();
        let (folder, folder_rank) = self.draw_folder_in(volume);
        let Shared { model, files: popularity, .. } = &*self.shared;
        let files = model.files_in(folder);
        let rank = popularity.sample(&mut self.rng, files.count);
        let file = scatter(rank, files.count, files.seed);
        let seed = model.file_path(folder, files, file, &mut self.path);
        let mut ranks = [volume.into(), folder_rank, rank].into_iter().zip(WATCHED);
        let register = ranks.try_fold(0, |at, (rank, of)| (rank < of).then_some(at * of + rank));
        Target { folder, file: file as u32, register: register.map(|at| at as u8), seed }
    }

    /// As [`draw_target`](Self::draw_target), but evenly within a volume.
    fn draw_cold_target(&mut self) -> Target {
        let volume = self.draw_volume();
        let model = &self.shared.model;
        let number = self.rng.random_range(0..model.volume(volume).folders) as u32;
        let folder = Folder { volume, number };
        let files = model.files_in(folder);
        let file = self.rng.random_range(0..files.count);
        let seed = model.file_path(folder, files, file, &mut self.path);
        Target { folder, file: file as u32, register: None, seed }
    }

    pub(super) fn register(&self, target: &Target) -> Option<&Register> {
        target.register.map(|at| &self.shared.registers[usize::from(at)])
    }

    fn version_floor(&self, target: &Target) -> u64 {
        self.register(target).map_or_else(|| self.recent.version(target.seed), Register::version)
    }

    /// A request about `self.path`.
    #[inline]
    fn request<'a>(
        &'a self,
        (verb, volume): (Verb, u32),
        ticket: Ticket,
        command: &mut Vec<u8>,
        op: impl FnOnce(&'a str) -> Op<'a>,
    ) -> Request<Ticket> {
        codec::append(&op(text(&self.path)), command);
        Request { verb, route: Route::One(self.shared.model.volume(volume).partition), ticket }
    }

    fn create(&mut self, command: &mut Vec<u8>) -> Request<Ticket> {
        let (own, ticket) = match self.pools.take_newest(Sort::Unfurnished) {
            Some(own) => (own, Ticket::Furnish(own)),
            None => {
                let own = self.draw_own(Sort::File);
                (own, Ticket::Make(own))
            }
        };
        own.file_path(&self.shared.model, &mut self.path);
        let size = Some(own.size.into());
        let op = |path| Op::Create { path, size, mode: None, owner: None };
        self.request((Verb::Create, own.place.folder.volume), ticket, command, op)
    }

    fn draw_own(&mut self, sort: Sort) -> Own {
        Own { sort, place: self.draw_place(), id: 0, size: self.draw_size() }
    }

    fn mkdir(&mut self, command: &mut Vec<u8>) -> Request<Ticket> {
        let kept = self.rng.random_range(0..KEPT_DIRECTORIES) == 0;
        let own = self.draw_own(if kept { Sort::Unfurnished } else { Sort::Empty });
        own.place.path(&self.shared.model, &mut self.path);
        let op = |path| Op::Mkdir { path, mode: None, owner: None };
        self.request((Verb::Mkdir, own.place.folder.volume), Ticket::Make(own), command, op)
    }

    fn delete(&mut self, command: &mut Vec<u8>) -> Option<Request<Ticket>> {
        let empty = self.pools.take(Sort::Empty, &mut self.rng);
        let own = empty.or_else(|| self.pools.take(Sort::File, &mut self.rng))?;
        own.place.path(&self.shared.model, &mut self.path);
        let op = |path| Op::Delete { path, if_version: None, token: None };
        Some(self.request(
            (Verb::Delete, own.place.folder.volume),
            Ticket::Delete(own),
            command,
            op,
        ))
    }

    fn rename(&mut self, command: &mut Vec<u8>) -> Option<Request<Ticket>> {
        let directory = self.chance(self.shared.workload.renames.of_directories);
        let directory = directory.then(|| self.pools.take(Sort::Furnished, &mut self.rng));
        let own = directory.flatten().or_else(|| self.pools.take(Sort::File, &mut self.rng))?;
        let to = Place { folder: self.draw_destination(&own), name: self.pools.fresh_name() };
        own.place.path(&self.shared.model, &mut self.path);
        to.path(&self.shared.model, &mut self.other);
        let (from, ticket) = (text(&self.path), Ticket::Rename { own, to });
        let to = text(&self.other);
        let op = Op::Rename { from, to, replace: false, token: None, to_token: None };
        codec::append(&op, command);
        Some(Request { verb: Verb::Rename, route: op.route(), ticket })
    }

    /// Where there is no other volume or folder to go to, the name stays closer to home.
    fn draw_destination(&mut self, own: &Own) -> Folder {
        let (home, renames) = (own.place.folder, &self.shared.workload.renames);
        let draw = self.rng.random::<f64>();
        let volumes = self.shared.model.shape().volumes;
        if draw >= renames.across_volumes + renames.across_directories {
            return home;
        }
        let mut volume = home.volume;
        if draw < renames.across_volumes && own.sort == Sort::File {
            volume = self.draw_volume();
            volume = (volume + u32::from(volume == home.volume)) % volumes;
        }
        let (folder, _) = self.draw_folder_in(volume);
        let number = u64::from(folder.number) + u64::from(folder == home);
        Folder { volume, number: (number % self.shared.model.volume(volume).folders) as u32 }
    }

    fn set_attr(&mut self, command: &mut Vec<u8>) -> Request<Ticket> {
        let (target, size) = (self.draw_target(), self.draw_size());
        let ticket = Ticket::SetAttr { target, floor: self.version_floor(&target), size };
        let (size, mode) = (Some(size.into()), Some(target.seed.mode_with(size.into())));
        let op =
            |path| Op::SetAttr { path, size, mode, owner: None, if_version: None, token: None };
        self.request((Verb::SetAttr, target.folder.volume), ticket, command, op)
    }

    /// Takes the next step of a lease if one is due, and otherwise asks for a new one.
    fn lease(&mut self, now: Nanos, command: &mut Vec<u8>) -> Request<Ticket> {
        let Some(Resting { held, since, .. }) =
            self.leases.pop_front_if(|lease| lease.until <= now)
        else {
            return self.acquire(now, command);
        };
        let Held { target: Target { folder, file, .. }, token, renewals_left } = held;
        let model = &self.shared.model;
        model.file_path(folder, model.files_in(folder), file.into(), &mut self.path);
        if renewals_left > 0 {
            let ticket = Ticket::Renew { held, since, sent: now };
            let op = |path| Op::LeaseRenew { path, token, ttl_ms: None };
            self.request((Verb::LeaseRenew, folder.volume), ticket, command, op)
        } else {
            let ticket = Ticket::Release { held, since };
            let op = |path| Op::LeaseRelease { path, token };
            self.request((Verb::LeaseRelease, folder.volume), ticket, command, op)
        }
    }

    fn acquire(&mut self, now: Nanos, command: &mut Vec<u8>) -> Request<Ticket> {
        let contended = self.chance(self.shared.workload.leases.contended);
        let target = if contended { self.draw_target() } else { self.draw_cold_target() };
        let floor = self.register(&target).map_or(0, Register::token);
        let (ticket, ttl_ms) =
            (Ticket::Acquire { target, floor, sent: now }, self.shared.workload.leases.ttl_ms);
        let op = |path| Op::LeaseAcquire { path, ttl_ms };
        self.request((Verb::LeaseAcquire, target.folder.volume), ticket, command, op)
    }

    fn quota(&mut self, verb: Verb, command: &mut Vec<u8>) -> Request<Ticket> {
        let folder = self.draw_folder();
        let level = self.rng.random_range(0..=self.shared.model.shape().nested_quotas);
        self.shared.model.ancestor_path(folder, level, &mut self.path);
        let what = (verb, folder.volume);
        if verb.is_read() {
            let op = |path| Op::QuotaGet { path };
            return self.request(what, Ticket::QuotaGet { folder, level }, command, op);
        }
        let (names, bytes) = quota_limits(self.rng.random());
        let op = |path| Op::QuotaSet { path, names, bytes };
        self.request(what, Ticket::QuotaSet { folder, level }, command, op)
    }

    fn stat(&mut self, command: &mut Vec<u8>) -> Request<Ticket> {
        let (draw, reads) = (self.rng.random::<f64>(), &self.shared.workload.reads);
        let (missing, own) = (draw < reads.missing, draw < reads.missing + reads.own);
        let (folder, ticket) = if missing {
            let gone = self.chance(0.5).then(|| self.pools.take_gone());
            let place = gone.flatten().unwrap_or_else(|| self.draw_place());
            place.path(&self.shared.model, &mut self.path);
            (place.folder, Ticket::StatMissing(place))
        } else if let Some(own) = own.then(|| self.take_to_stat()).flatten() {
            own.file_path(&self.shared.model, &mut self.path);
            (own.place.folder, Ticket::StatOwn(own))
        } else {
            let target = self.draw_target();
            (target.folder, Ticket::Stat { target, floor: self.version_floor(&target) })
        };
        self.request((Verb::Stat, folder.volume), ticket, command, |path| Op::Stat { path })
    }

    fn take_to_stat(&mut self) -> Option<Own> {
        match self.rng.random_range(0..16) {
            0 => self.pools.take_newest(Sort::Furnished),
            1..8 => self.pools.take_newest(Sort::File),
            _ => self.pools.take(Sort::File, &mut self.rng),
        }
    }

    /// Any page of a folder is as likely as another.
    fn list(&mut self, command: &mut Vec<u8>) -> Request<Ticket> {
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
        self.request((Verb::List, folder.volume), Ticket::List { folder, first }, command, op)
    }
}

impl Traffic for FileTraffic {
    type Ticket = Ticket;

    fn next(&mut self, now: Nanos, command: &mut Vec<u8>) -> Request<Ticket> {
        match self.draw_verb() {
            Verb::Stat => self.stat(command),
            Verb::List => self.list(command),
            Verb::SetAttr => self.set_attr(command),
            Verb::LeaseAcquire => self.lease(now, command),
            Verb::Mkdir => self.mkdir(command),
            verb @ (Verb::QuotaSet | Verb::QuotaGet) => self.quota(verb, command),
            // Only in its first moments does a thread have nothing to delete or rename.
            Verb::Delete => self.delete(command).unwrap_or_else(|| self.create(command)),
            Verb::Rename => self.rename(command).unwrap_or_else(|| self.create(command)),
            _ => self.create(command),
        }
    }

    fn judge(&mut self, ticket: Ticket, now: Nanos, result: &[u8]) -> Result<Verdict, Wrong> {
        self.verdict(ticket, now, result).map_err(|fault| self.describe(ticket, fault, result))
    }

    fn skip(&mut self) -> bool {
        self.draw_verb().is_read()
    }
}
