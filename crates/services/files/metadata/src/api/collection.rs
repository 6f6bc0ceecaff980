//! What a volume that collects tells a store about the files that have gone for good.

use std::fmt;
use std::str::FromStr;

use gridlog_machine::{LogFormat, PartitionId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Details, MAX_NUMBER, Op, Options, Rider};

/// What a volume reports until a collector has forgotten it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Collection {
    /// Each file that has been deleted or replaced, once no trash can bring it back.
    Files,
    /// Those, and the former data of each file that is given other data.
    FilesAndOverwrites,
    /// Either of those, and no collector hears of a death for `floor_s` of log time. Until then it can be
    /// [undone](Op::Revive). Setting one of the others keeps the volume's floor, and under a floor its overwrites.
    WithFloor { has_overwrites: bool, floor_s: u32 },
    /// Asks to keep the volume's overwrites as they are, and its floor unless one is given. It is never
    /// stored. Since format 7.
    KeepingOverwrites { floor_s: Option<u32> },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeadFile {
    pub id: u64,
    pub size: u64,
    /// It has been dead for at least this long.
    pub age_ms: u64,
    /// Whether only this data is dead, and the file `id` may live on.
    pub is_overwrite: bool,
    pub details: Details,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeadPage {
    pub entries: Vec<DeadFile>,
    /// `None` for the empty page that ends a listing.
    pub receipt: Option<Receipt>,
}

/// Names the entries of one [`DeadPage`], to forget them or to list those that follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    /// The partition that has them.
    pub queue: PartitionId,
    pub(crate) first: DeadKey,
    pub(crate) last: DeadKey,
    /// Whether the page took all that was due in its queue. The listing then goes on to the next
    /// queue, so that it ends even while files keep dying.
    pub(crate) ends_queue: bool,
    pub(crate) digest: PageDigest,
}

/// A hash of a volume's name and of every byte of a page's rows. Keys alone do not name rows: another
/// cluster, or another history of this one, has other rows between the same keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PageDigest(u64);

/// The position at which a file was queued, and its ID.
pub(crate) type DeadKey = [u64; 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is not a receipt: give one just as a page of dead files had it")]
pub struct NotAReceipt;

impl Options {
    /// Asks for the fullest answer that `op` has.
    #[inline]
    pub fn for_op(self, op: &Op<'_>) -> Options {
        match op {
            Op::CollectForget { .. } => self.with_rider(Rider::ReadsForgotten),
            _ => self,
        }
    }

    /// Whether a `collect_forget` is to answer if it has forgotten its page.
    pub(crate) fn asks_if_forgotten(&self, format: LogFormat) -> bool {
        format >= LogFormat::V6 && self.rider == Some(Rider::ReadsForgotten)
    }
}

impl Collection {
    pub fn with_overwrites(has_overwrites: bool) -> Collection {
        if has_overwrites { Collection::FilesAndOverwrites } else { Collection::Files }
    }

    pub fn has_overwrites(self) -> bool {
        matches!(self, Self::FilesAndOverwrites | Self::WithFloor { has_overwrites: true, .. })
    }

    pub fn floor_s(self) -> u32 {
        if let Collection::WithFloor { floor_s, .. } = self { floor_s } else { 0 }
    }

    /// What a volume collects once it is given this in place of `old`. A floor of 0 is stored as none.
    pub(crate) fn replacing(self, old: Option<Collection>, format: LogFormat) -> Collection {
        if let Collection::KeepingOverwrites { floor_s } = self {
            let old = old.unwrap_or(Collection::Files);
            let (has_overwrites, floor_s) =
                (old.has_overwrites(), floor_s.unwrap_or(old.floor_s()));
            return Collection::WithFloor { has_overwrites, floor_s }.replacing(None, format);
        }
        let giver = if let Collection::WithFloor { .. } = self { Some(self) } else { old };
        let giver = giver.filter(|it| it.floor_s() > 0);
        let has_overwrites = self.has_overwrites()
            || format >= LogFormat::V7 && giver.is_some_and(Collection::has_overwrites);
        match giver.map_or(0, Collection::floor_s) {
            0 => Collection::with_overwrites(has_overwrites),
            floor_s => Collection::WithFloor { has_overwrites, floor_s },
        }
    }
}

impl PageDigest {
    pub(crate) fn of_no_rows(volume: &str) -> PageDigest {
        PageDigest(xxh3_64_with_seed(volume.as_bytes(), 0))
    }

    pub(crate) fn add_row(&mut self, [position, _]: DeadKey, row: &[u8]) {
        // The row itself has the file's ID.
        self.0 = xxh3_64_with_seed(row, self.0 ^ position);
    }
}

impl Receipt {
    /// Comes before all that a partition has.
    pub fn start_of(queue: PartitionId) -> Receipt {
        Receipt { queue, first: [0; 2], last: [0; 2], ends_queue: false, digest: PageDigest(0) }
    }

    pub(crate) fn is_in_range(self) -> bool {
        self.first <= self.last && self.first.iter().chain(&self.last).all(|&it| it <= MAX_NUMBER)
    }
}

impl fmt::Display for Receipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{}-{:x}", self.queue.0, u8::from(self.ends_queue), self.digest.0)?;
        self.first.iter().chain(&self.last).try_for_each(|number| write!(f, "-{number:x}"))
    }
}

impl FromStr for Receipt {
    type Err = NotAReceipt;

    fn from_str(text: &str) -> Result<Receipt, NotAReceipt> {
        let numbers: Result<Vec<_>, _> =
            text.split('-').map(|part| u64::from_str_radix(part, 16)).collect();
        let Ok(&[queue, ends @ (0 | 1), digest, position, id, last_position, last_id]) =
            numbers.as_deref()
        else {
            return Err(NotAReceipt);
        };
        let queue = PartitionId(queue.try_into().map_err(|_| NotAReceipt)?);
        let receipt = Receipt {
            queue,
            first: [position, id],
            last: [last_position, last_id],
            ends_queue: ends == 1,
            digest: PageDigest(digest),
        };
        Some(receipt).filter(|it| it.is_in_range()).ok_or(NotAReceipt)
    }
}
