//! The routes that the clients of one process, or of one thread, have learned.

use std::fmt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};
use std::time::Duration;

use gridlog_metadata::Path;
use gridlog_metadata::api::{DirectoryRoutes, MAX_EXTRA_ROUTE_BYTES, partition_of};
use gridlog_protocol::{PartitionId, Time};

use super::counts::{Counters, Counts};
use super::lease_hints::LeaseHints;
use super::table::Table;

/// Room for two volumes whose routing tables are full.
const DEFAULT_CAPACITY_BYTES: usize = 32 << 20;
/// How many operations may be asking one home partition for routes. The others wait for what those
/// learn, since one answer usually serves them all.
const QUESTIONS_AT_ONCE: usize = 2;
/// Home partitions share this many counts of the questions in flight.
const QUESTION_COUNTS: usize = 32;
/// A cache that is new asks for as many routes as an answer can have, this many times. After that a
/// miss usually means that one range has moved, which every client finds out at about the same
/// time. So only one question in [`QUESTIONS_PER_LARGE_ANSWER`] asks for many.
const FIRST_LARGE_ANSWERS: u32 = 8;
const QUESTIONS_PER_LARGE_ANSWER: u32 = 16;
const SMALL_ANSWER_BYTES: u32 = 512;

/// While a shard is down, a cache checks the routes to it this often at most. Most of them are right,
/// and every client checks with the same home partition.
const RECHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A bounded cache of the volumes' routing tables. Clones share it.
///
/// A lookup in a volume that is not split tests one bit. Any other takes a read lock, so a thread
/// that sends millions of operations a second should have a cache of its own.
#[derive(Clone)]
pub struct RouteCache(Arc<Shared>);

struct Shared {
    table: RwLock<Table>,
    capacity_bytes: usize,
    /// A bit for each partition, set if it is the home of a volume in `table`. Volumes that share a
    /// home may clear each other's bit, which costs a redirect.
    homes: Box<[AtomicU64]>,
    /// Each is counted by its clones.
    questions: [Permit; QUESTION_COUNTS],
    questions_asked: AtomicU32,
    next_recheck: AtomicU64,
    counters: Counters,
    lease_hints: LeaseHints,
}

/// Held by an operation while it asks for routes.
pub type Permit = Arc<()>;

impl gridlog_log_client::Routes for RouteCache {}

impl RouteCache {
    /// When the routes take more than `capacity_bytes`, whole volumes are forgotten.
    pub fn with_capacity(capacity_bytes: usize) -> RouteCache {
        let words = (usize::from(u16::MAX) + 1) / u64::BITS as usize;
        RouteCache(Arc::new(Shared {
            table: RwLock::default(),
            capacity_bytes,
            homes: (0..words).map(|_| AtomicU64::new(0)).collect(),
            questions: Default::default(),
            questions_asked: AtomicU32::new(0),
            next_recheck: AtomicU64::new(0),
            counters: Counters::default(),
            lease_hints: LeaseHints::default(),
        }))
    }

    /// What the operations that route by this cache have met so far.
    pub fn counts(&self) -> Counts {
        self.0.counters.read()
    }

    pub fn size_bytes(&self) -> usize {
        self.table().size_bytes()
    }

    pub(super) fn lease_hints(&self) -> &LeaseHints {
        &self.0.lease_hints
    }

    /// False if no volume whose home is `partition` is known to be split.
    #[inline]
    pub(super) fn may_be_split(&self, home: PartitionId) -> bool {
        let (word, bit) = self.bit_of(home);
        word.load(Relaxed) & bit != 0
    }

    #[inline]
    pub(super) fn table(&self) -> RwLockReadGuard<'_, Table> {
        self.0.table.read().unwrap_or_else(PoisonError::into_inner)
    }

    #[inline]
    pub(super) fn counters(&self) -> &Counters {
        &self.0.counters
    }

    /// Takes in the home partition's answer to a question about `path`.
    pub(super) fn learn(&self, path: Path<'_>, slices: &[DirectoryRoutes]) {
        let mut table = self.0.table.write().unwrap_or_else(PoisonError::into_inner);
        table.patch(path, slices.iter());
        if table.size_bytes() > self.0.capacity_bytes {
            // It frees a quarter, so that the next patches need not free anything.
            for volume in table.shrink_to(self.0.capacity_bytes / 4 * 3) {
                self.mark(&volume, false);
            }
        }
        if let Some(volume) = path.volume() {
            self.mark(volume, table.has_volume(volume));
        }
    }

    pub(super) fn permit_to_ask(&self, home: PartitionId) -> Option<Permit> {
        let permits = &self.0.questions[usize::from(home.0) % QUESTION_COUNTS];
        (Arc::strong_count(permits) <= QUESTIONS_AT_ONCE).then(|| permits.clone())
    }

    /// Whether it is an operation's turn to check its route to a shard that is down.
    pub(super) fn may_recheck(&self, now: Time) -> bool {
        let later = |next| (next <= now.0).then_some((now + RECHECK_INTERVAL).0);
        self.0.next_recheck.fetch_update(Relaxed, Relaxed, later).is_ok()
    }

    /// Counts a question to `home`, and says how many routes to ask for beside those needed.
    pub(super) fn extra_bytes_to_ask(&self, home: PartitionId) -> u32 {
        let asked = self.0.questions_asked.fetch_add(1, Relaxed);
        let is_large = asked < FIRST_LARGE_ANSWERS
            || asked.is_multiple_of(QUESTIONS_PER_LARGE_ANSWER)
            || !self.may_be_split(home);
        if is_large { MAX_EXTRA_ROUTE_BYTES } else { SMALL_ANSWER_BYTES }
    }

    fn mark(&self, volume: &str, is_split: bool) {
        let (word, bit) = self.bit_of(partition_of(volume));
        if is_split {
            word.fetch_or(bit, Relaxed);
        } else {
            word.fetch_and(!bit, Relaxed);
        }
    }

    #[inline]
    fn bit_of(&self, home: PartitionId) -> (&AtomicU64, u64) {
        let number = u32::from(home.0);
        (&self.0.homes[(number / u64::BITS) as usize], 1 << (number % u64::BITS))
    }
}

impl Default for RouteCache {
    fn default() -> RouteCache {
        RouteCache::with_capacity(DEFAULT_CAPACITY_BYTES)
    }
}

impl fmt::Debug for RouteCache {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("RouteCache").field("size_bytes", &self.size_bytes()).finish()
    }
}
