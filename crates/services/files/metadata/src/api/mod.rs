//! The operations, their answers and their errors, as clients see them.

mod attributes;
mod collection;
mod details;
mod forcing;
mod general;
mod invalid;
mod layout;
mod lock_depth;
mod reply;
mod revival;
mod rider;
mod scan;
mod trash;
mod txn;

use gridlog_machine::codec::{self, Malformed};
use gridlog_machine::{PartitionId, Route};
use serde::{Deserialize, Deserializer, Serialize, de};

pub use self::attributes::*;
pub use self::collection::*;
pub use self::details::*;
pub use self::forcing::*;
pub use self::general::*;
pub use self::invalid::{PATH_RULES, fault_of_path};
pub use self::layout::*;
pub use self::reply::*;
pub use self::revival::*;
pub use self::rider::Rider;
pub use self::scan::*;
pub use self::trash::*;
pub use self::txn::*;
use crate::hidden::home_of_trash;
use crate::search::{as_text, first_slash};

pub const MAX_NAME_BYTES: usize = 255;
pub const MAX_PATH_BYTES: usize = 4096;
/// The longest path to which a write can [follow](Op::following) a lease. Only renames make one so long.
pub const MAX_FOLLOWED_PATH_BYTES: usize = 32 << 10;
pub const MAX_PAGE_ENTRIES: u32 = 1000;
/// The largest size, version, token or limit. JSON readers lose digits above it.
pub const MAX_NUMBER: u64 = (1 << 53) - 1;
pub const DEFAULT_FILE_MODE: u32 = 0o644;
pub const DEFAULT_DIRECTORY_MODE: u32 = 0o755;
pub const DEFAULT_SYMLINK_MODE: u32 = 0o777;

/// The partition that holds `/`: the names and attributes of the volumes.
pub const ROOT_PARTITION: PartitionId = PartitionId(0);

/// An operation. It borrows its paths, so that neither end allocates for them.
///
/// The first nine are short forms of the [general](Op::general) writes, from [`Op::Make`] on. Those
/// can also set an entry's group, time, data and extended attributes, and be guarded by its ID.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
#[strum(serialize_all = "snake_case")]
pub enum Op<'a> {
    /// Answers [`Answer::Created`].
    Mkdir {
        #[serde(deserialize_with = "text")]
        path: &'a str,
        mode: Option<u32>,
        owner: Option<u32>,
    },
    /// Answers [`Answer::Created`].
    Create {
        #[serde(deserialize_with = "text")]
        path: &'a str,
        size: Option<u64>,
        mode: Option<u32>,
        owner: Option<u32>,
    },
    /// Answers [`Answer::Changed`].
    SetAttr {
        #[serde(deserialize_with = "text")]
        path: &'a str,
        size: Option<u64>,
        mode: Option<u32>,
        owner: Option<u32>,
        if_version: Option<u64>,
        token: Option<u64>,
    },
    Delete {
        #[serde(deserialize_with = "text")]
        path: &'a str,
        if_version: Option<u64>,
        token: Option<u64>,
    },
    Rename {
        #[serde(deserialize_with = "text")]
        from: &'a str,
        #[serde(deserialize_with = "text")]
        to: &'a str,
        replace: bool,
        token: Option<u64>,
        to_token: Option<u64>,
    },
    /// Answers [`Answer::Leased`].
    LeaseAcquire {
        #[serde(deserialize_with = "text")]
        path: &'a str,
        ttl_ms: u64,
    },
    /// Without `ttl_ms`, renews for as long as last time. Answers [`Answer::Leased`].
    LeaseRenew {
        #[serde(deserialize_with = "text")]
        path: &'a str,
        token: u64,
        ttl_ms: Option<u64>,
    },
    LeaseRelease {
        #[serde(deserialize_with = "text")]
        path: &'a str,
        token: u64,
    },
    QuotaSet {
        #[serde(deserialize_with = "text")]
        path: &'a str,
        names: Option<u64>,
        bytes: Option<u64>,
    },
    /// Answers [`Answer::Stat`].
    Stat {
        #[serde(deserialize_with = "text")]
        path: &'a str,
    },
    /// Answers [`Answer::Page`].
    List {
        #[serde(deserialize_with = "text")]
        path: &'a str,
        after: Option<&'a str>,
        limit: Option<u32>,
    },
    /// Answers [`Answer::Quota`].
    QuotaGet {
        #[serde(deserialize_with = "text")]
        path: &'a str,
    },
    /// Adds `count` entries to the volume at `path`. Made by an [`ImportBatch`](crate::ImportBatch).
    /// Answers [`Answer::Imported`].
    Import {
        #[serde(deserialize_with = "text")]
        path: &'a str,
        count: u32,
        #[serde(with = "serde_bytes")]
        items: &'a [u8],
    },
    /// Makes a directory, whose parent is split already, a split directory with one range. No data
    /// moves, and a repeat is harmless. It is refused once the volume has `most_split_directories`,
    /// or [`MAX_SPLIT_DIRECTORIES`] unless it [makes room](Options::makes_room).
    Split { path: &'a str, most_split_directories: u32 },
    /// Moves the names `start..end` of a split directory, which must lie in one range, to the
    /// partition `to`. All that is below them moves too, but of a split child only its entry.
    Transfer { path: &'a str, start: &'a str, end: Option<&'a str>, to: PartitionId },
    /// Undoes a split. The directory must have no split child, and one range, which the owner of
    /// its entry must own. A repeat is harmless.
    Merge { path: &'a str },
    /// Asks the home partition who owns `path`, and the names in it that follow `after`. Answers
    /// [`Answer::Routes`], with about `extra_bytes` of the routes nearby.
    Routes { path: &'a str, after: Option<&'a str>, extra_bytes: u32 },
    /// Asks the home partition whom a directory-wide transaction on `path` needs. Answers
    /// [`Answer::Holders`].
    Holders { path: &'a str },
    /// Asks the home partition for the routing table of the volume at `path`, from the directory
    /// after the one at the path `after`. Answers [`Answer::Table`].
    Table { path: &'a str, after: Option<&'a str> },
    /// Asks the owner how much of the names `start..end` in a directory fits in `most_bytes`.
    /// Answers [`Answer::Survey`].
    Survey { path: &'a str, start: &'a str, end: Option<&'a str>, most_bytes: u32 },
    /// Asks any partition what it holds, from the directory after the one at the path `after`.
    /// Answers [`Answer::Holdings`].
    Holdings { after: Option<&'a str> },
    /// Asks the owner to group the names `start..end` of a directory so that each group has about
    /// `stride` entries at any depth. Answers [`Answer::Sizes`].
    Sizes { path: &'a str, start: &'a str, end: Option<&'a str>, stride: u64 },
    /// Stands for an [`Op::List`] in a logged read of so many owners that a whole page from each
    /// would be too much.
    ListPart { path: &'a str, after: Option<&'a str>, limit: Option<u32>, wanted: Wanted<'a> },
    /// An [`Op::SetAttr`] of a directory that gives its time too. Answers [`Answer::Changed`]. Only
    /// older logs have it, since [`Op::Update`] does the same.
    SetDirectory { path: &'a str, mode: u32, owner: u32, mtime_ms: u64, if_version: u64 },
    /// Makes a file, a directory or a symbolic link. Answers [`Answer::Made`].
    Make {
        #[serde(deserialize_with = "text")]
        path: &'a str,
        kind: Kind,
        #[serde(borrow)]
        fields: Fields<'a>,
    },
    /// Sets attributes. Answers [`Answer::Changed`].
    Update {
        #[serde(deserialize_with = "text")]
        path: &'a str,
        #[serde(borrow)]
        fields: Fields<'a>,
        guard: Guard,
    },
    /// Deletes a file, a symbolic link or an empty directory.
    Remove {
        #[serde(deserialize_with = "text")]
        path: &'a str,
        guard: Guard,
    },
    /// Renames. `to_guard` is for the entry that is replaced. Unlike [`Op::Rename`], it answers
    /// [`Answer::Changed`], with the version of the entry that has moved.
    Move {
        #[serde(deserialize_with = "text")]
        from: &'a str,
        #[serde(deserialize_with = "text")]
        to: &'a str,
        replace: bool,
        guard: Guard,
        to_guard: Guard,
    },
    Lease {
        #[serde(deserialize_with = "text")]
        path: &'a str,
        if_id: Option<u64>,
        action: LeaseAction,
    },
    /// Sets a directory's quota.
    Limit { path: &'a str, if_id: Option<u64>, names: Option<u64>, bytes: Option<u64> },
    /// Answers [`Answer::FullStat`].
    StatFull {
        #[serde(deserialize_with = "text")]
        path: &'a str,
    },
    /// Answers [`Answer::FullPage`]. [Large entries](FullEntry::places) make the page shorter than `limit`.
    ListFull { path: &'a str, after: Option<&'a str>, limit: Option<u32> },
    /// The [`Op::ListPart`] for an [`Op::ListFull`].
    ListFullPart { path: &'a str, after: Option<&'a str>, limit: Option<u32>, wanted: Wanted<'a> },
    /// Carries out `count` writes and checks in the volume at `path`, all at one position or none. Each
    /// is judged against the state before them all. Made by a [`Txn`]. Answers [`Answer::Txn`].
    Txn {
        path: &'a str,
        count: u32,
        #[serde(with = "serde_bytes")]
        steps: &'a [u8],
    },
    /// A step of a transaction that changes nothing. The entry must exist and match the guard, or with
    /// `is_absent` must not exist. A lease matters only if the guard has a token.
    Check { path: &'a str, guard: Guard, is_absent: bool },
    /// Swaps two entries of any kinds. Answers as [`Op::Move`] does.
    Exchange { from: &'a str, to: &'a str, guard: Guard, to_guard: Guard },
    /// Deletes an entry with all that is below it. `is_permanent` keeps it out of the volume's trash.
    /// A lease that lives below the entry gives [`Error::LeaseHeld`].
    RemoveAll { path: &'a str, guard: Guard, is_permanent: bool },
    /// Makes a directory, and those above it that are missing. Only the last gets the fields, and it
    /// may exist already. Answers [`Answer::MadeAll`].
    MakeAll {
        path: &'a str,
        #[serde(borrow)]
        fields: Fields<'a>,
    },
    /// Sets how long the volume at `path` keeps what is deleted or replaced. 0 empties its trash.
    TrashSet { path: &'a str, keep_s: u64 },
    /// Lists the trash of the volume at `path`, from the ID after `after`. Answers [`Answer::Trash`].
    TrashList { path: &'a str, after: Option<u64>, limit: Option<u32> },
    /// Brings an entry back from the trash of the volume of `to`. Answers as [`Op::Move`] does.
    Undelete { to: &'a str, id: u64 },
    /// Asks any partition whether it needs an [`Op::Reap`]. Answers [`Answer::Done`] if so.
    NeedsReaping,
    /// A transaction of any one partition, which then frees what has expired in its trash.
    Reap,
    /// An [`Op::Update`] that [follows](Op::following) its guard's lease.
    UpdateHeld {
        path: &'a str,
        #[serde(borrow)]
        fields: Fields<'a>,
        guard: Guard,
    },
    /// A renewal or a release that [follows](Op::following) its lease.
    LeaseHeld { path: &'a str, if_id: Option<u64>, action: LeaseAction },
    /// Asks any partition where a leased file is in the volume at `path`. Answers [`Answer::Located`].
    /// `among` has the only other volumes that the answer may name, with a `/` between them.
    FindLease { path: &'a str, lease: HeldLease, among: Option<&'a str> },
    /// Makes the volume at `path` report its dead files. `None` stops that, or gives
    /// [`Error::NotEmpty`] while files have yet to be collected.
    CollectSet { path: &'a str, collection: Option<Collection> },
    /// Lists files of the volume at `path` that have been dead for `min_age_s`. Answers [`Answer::Dead`].
    CollectList { path: &'a str, after: Option<Receipt>, min_age_s: u64, limit: Option<u32> },
    /// Forgets the dead files of one page. A repeat is harmless. Answers [`Answer::Forgotten`], or
    /// [`Answer::Done`] in log format 5 and to a sender that has not [asked](Options::for_op) for that.
    CollectForget { path: &'a str, receipt: Receipt },
    /// An [`Op::RemoveAll`] that may end leases below `path`. Made by [`Op::ending_leases`].
    RemoveLeased {
        path: &'a str,
        guard: Guard,
        is_permanent: bool,
        #[serde(borrow)]
        leases: EndedLeases<'a>,
    },
    /// An [`Op::CollectSet`] that stops collection even if files have yet to be collected.
    CollectAbandon { path: &'a str },
    /// Asks the home partition who holds the entry `id` in the trash of the volume at `path`. Answers
    /// [`Answer::Holders`].
    TrashHolders { path: &'a str, id: u64 },
    /// Consumes a row that is younger than its volume's [floor](Collection::WithFloor), or gives
    /// [`Error::NotFound`]. A dead file returns to the free `path` with its ID. With `if_version` the row is of
    /// former data, which the file at `path` gets back. `fields` must have the row's data. Answers [`Answer::Changed`].
    Revive {
        path: &'a str,
        row: DeadRow,
        #[serde(borrow)]
        fields: Fields<'a>,
        if_version: Option<u64>,
    },
    /// Asks the partition `from.queue` what it keeps of the deleted entries of the volume at `path`, with a page of
    /// `limit` rows from `from` on. Answers [`Answer::Remains`].
    Remains { path: &'a str, from: DeadRow, limit: u32 },
    /// Answers [`Answer::Scanned`], or [`Answer::FullScanned`]. Only [`Scan::decode`] reads it.
    Scan {
        #[serde(borrow, deserialize_with = "scan::refuse")]
        scan: Scan<'a>,
        is_full: bool,
    },
    /// Asks the home partition to give the owner of `path` escrow for many imports of this size, in the split
    /// directories above it. Answers [`Answer::Done`] if the owner then has enough for one. Since format 6.
    Escrow { path: &'a str, names: u64, bytes: u64 },
}

/// Checks a path's encoding several times faster than the standard library does.
#[inline]
fn text<'a, D: Deserializer<'a>>(from: D) -> Result<&'a str, D::Error> {
    as_text(<&[u8]>::deserialize(from)?).ok_or_else(|| de::Error::custom("a path is not UTF-8"))
}

pub type Outcome = Result<Answer, Error>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    Done,
    /// Format 3 stored this answer too, so it says nothing of the version.
    Created {
        id: u64,
    },
    Changed {
        version: u64,
    },
    Leased {
        token: u64,
    },
    Stat(Attributes),
    Page {
        entries: Vec<Entry>,
        more: bool,
    },
    Quota(Quota),
    Imported(Imported),
    /// Every split directory on the path, itself included, and then some others. Parents come
    /// before their children. A directory on the path that is not listed is not split.
    Routes(Vec<DirectoryRoutes>),
    /// The home partition, the owner of the entry and, for a split directory, its holders.
    Holders(Vec<PartitionId>),
    /// Whole directories, depth first and in the order of their names.
    Table {
        directories: Vec<DirectoryRoutes>,
        more: bool,
    },
    Survey(Survey),
    /// In the same order as a table. `size_bytes` is the memory that the whole partition takes.
    Holdings {
        holdings: Vec<Holding>,
        size_bytes: u64,
        more: bool,
    },
    Sizes(Sizes),
    FullStat(Attributes, Box<Details>),
    FullPage {
        entries: Vec<FullEntry>,
        more: bool,
    },
    /// The new entry's version is its ID.
    Made {
        id: u64,
    },
    /// A transaction that has been refused at one of its steps gives this too.
    Txn(TxnOutcome),
    /// `created` counts the new directories, which are the last of the path and have consecutive IDs.
    MadeAll {
        id: u64,
        version: u64,
        created: u32,
    },
    Trash(TrashPage),
    /// The path, if this partition has the file. The home partition names the volume's `holders` too,
    /// and the other volumes to which the file may have gone.
    Located {
        path: Option<String>,
        holders: Vec<PartitionId>,
        departures: Vec<Departure>,
    },
    Dead(DeadPage),
    /// Whether the whole page was still there, and is now forgotten. Otherwise nothing was.
    Forgotten(bool),
    Remains(Box<Remains>),
    Scanned(ScanPage<Entry>),
    FullScanned(ScanPage<FullEntry>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub name: String,
    pub attributes: Attributes,
}

/// Limits on all that is below a directory, and how much is there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Quota {
    pub names: Option<u64>,
    pub bytes: Option<u64>,
    pub used_names: u64,
    pub used_bytes: u64,
}

/// How far an import got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Imported {
    pub created: u32,
    /// Entries whose names were taken already.
    pub skipped: u32,
    /// Why the entry at index `created + skipped` failed. The later ones were not tried.
    pub stopped: Option<Error>,
}

/// Why an operation had no effect.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Error {
    #[error("no such file or directory")]
    NotFound,
    #[error("that name is taken")]
    Exists,
    #[error("a directory is needed, but this is a file")]
    NotADirectory,
    #[error("a file is needed, but this is a directory")]
    IsADirectory,
    #[error("the directory is not empty")]
    NotEmpty,
    #[error("the request makes no sense: check its paths and numbers")]
    Invalid,
    #[error(
        "a rename cannot make, move or replace a volume, or take this directory so far: copy it"
    )]
    CrossVolume,
    #[error("the entry has changed, or been replaced: stat it and try again")]
    VersionMismatch,
    #[error("the file is leased: give its token, or wait for the lease to end")]
    LeaseHeld,
    #[error("that lease has ended: acquire a new one")]
    LeaseLost,
    #[error("a quota would be exceeded: free some space, or raise the limit")]
    QuotaExceeded,
    #[error("the shard is short of memory: delete something, or move a volume away")]
    NoSpace,
}

impl<'a> Op<'a> {
    pub fn is_read(&self) -> bool {
        matches!(
            self,
            Op::Stat { .. }
                | Op::List { .. }
                | Op::QuotaGet { .. }
                | Op::Routes { .. }
                | Op::Holders { .. }
                | Op::Table { .. }
                | Op::Survey { .. }
                | Op::Holdings { .. }
                | Op::Sizes { .. }
                | Op::ListPart { .. }
                | Op::StatFull { .. }
                | Op::ListFull { .. }
                | Op::ListFullPart { .. }
                | Op::TrashList { .. }
                | Op::TrashHolders { .. }
                | Op::Remains { .. }
                | Op::FindLease { .. }
                | Op::CollectList { .. }
                | Op::Scan { .. }
                | Op::NeedsReaping
        )
    }

    /// Whether it concerns where entries live, and not what they are.
    pub fn is_about_layout(&self) -> bool {
        matches!(
            self,
            Op::Split { .. }
                | Op::Transfer { .. }
                | Op::Merge { .. }
                | Op::Routes { .. }
                | Op::Holders { .. }
                | Op::Table { .. }
                | Op::Survey { .. }
                | Op::Holdings { .. }
                | Op::Sizes { .. }
                | Op::ListPart { .. }
                | Op::ListFullPart { .. }
                | Op::TrashHolders { .. }
                | Op::NeedsReaping
                | Op::Reap
                | Op::Escrow { .. }
        )
    }

    /// The path operated on; for a rename, the source.
    #[inline]
    pub fn path(&self) -> &'a str {
        match *self {
            Op::Rename { from: path, .. }
            | Op::Move { from: path, .. }
            | Op::Exchange { from: path, .. }
            | Op::Undelete { to: path, .. }
            | Op::Txn { path, .. }
            | Op::Check { path, .. }
            | Op::RemoveAll { path, .. }
            | Op::RemoveLeased { path, .. }
            | Op::CollectAbandon { path }
            | Op::Revive { path, .. }
            | Op::Remains { path, .. }
            | Op::MakeAll { path, .. }
            | Op::TrashSet { path, .. }
            | Op::TrashList { path, .. }
            | Op::TrashHolders { path, .. }
            | Op::UpdateHeld { path, .. }
            | Op::LeaseHeld { path, .. }
            | Op::FindLease { path, .. }
            | Op::CollectSet { path, .. }
            | Op::CollectList { path, .. }
            | Op::CollectForget { path, .. }
            | Op::Make { path, .. }
            | Op::Update { path, .. }
            | Op::Remove { path, .. }
            | Op::Lease { path, .. }
            | Op::Limit { path, .. }
            | Op::StatFull { path }
            | Op::ListFull { path, .. }
            | Op::ListFullPart { path, .. }
            | Op::Mkdir { path, .. }
            | Op::Create { path, .. }
            | Op::SetAttr { path, .. }
            | Op::SetDirectory { path, .. }
            | Op::Delete { path, .. }
            | Op::LeaseAcquire { path, .. }
            | Op::LeaseRenew { path, .. }
            | Op::LeaseRelease { path, .. }
            | Op::QuotaSet { path, .. }
            | Op::Stat { path }
            | Op::List { path, .. }
            | Op::QuotaGet { path }
            | Op::Import { path, .. }
            | Op::Split { path, .. }
            | Op::Transfer { path, .. }
            | Op::Merge { path }
            | Op::Escrow { path, .. }
            | Op::Routes { path, .. }
            | Op::Holders { path }
            | Op::Table { path, .. }
            | Op::Sizes { path, .. }
            | Op::ListPart { path, .. }
            | Op::Scan { scan: Scan { path, .. }, .. }
            | Op::Survey { path, .. } => path,
            Op::Holdings { .. } | Op::NeedsReaping | Op::Reap => "/",
        }
    }

    /// A rename's target.
    #[inline]
    pub fn destination(&self) -> Option<&'a str> {
        if let Op::Rename { to, .. } | Op::Move { to, .. } | Op::Exchange { to, .. } = *self {
            Some(to)
        } else {
            None
        }
    }

    /// Whether the [`ROOT_PARTITION`] must take part when the path is a volume's, since it keeps a
    /// copy of each volume's entry.
    #[inline]
    pub fn is_copied_to_catalogue(&self) -> bool {
        matches!(
            self.general(),
            Op::Make { kind: Kind::Directory, .. }
                | Op::Update { .. }
                | Op::SetDirectory { .. }
                | Op::Remove { .. }
                | Op::RemoveAll { .. }
                | Op::MakeAll { .. }
        )
    }

    /// How many log positions it must own: one for each identifier that it may give out.
    pub fn width(&self) -> u32 {
        match *self {
            Op::Import { count, .. } => count.max(1),
            Op::Txn { count, .. } => width_of_steps(count.clamp(1, MAX_TXN_STEPS)),
            Op::Exchange { .. } => 3,
            Op::MakeAll { path, .. } => {
                crate::Path::parse(path).map_or(1, |it| it.depth().max(1) as u32)
            }
            _ => 1,
        }
    }

    /// The partition that its receipt names.
    #[inline]
    pub fn queue(&self) -> Option<PartitionId> {
        match *self {
            Op::CollectList { after: Some(receipt), .. } | Op::CollectForget { receipt, .. } => {
                Some(receipt.queue)
            }
            Op::Remains { from, .. } => Some(from.queue),
            _ => None,
        }
    }

    /// The partitions that it touches while its volumes are not split. A read touches one.
    pub fn route(&self) -> Route {
        if let Some(queue) = self.queue() {
            return Route::One(queue);
        }
        let (path, home) = (self.path(), partition_of(self.path()));
        let other = match (self.destination(), self) {
            (Some(to), _) => partition_of(to),
            (_, Op::Revive { row, .. }) => row.queue,

            _ if self.is_copied_to_catalogue() && path.len() == 1 + volume_of(path).len() => {
                ROOT_PARTITION
            }
            _ => home,
        };
        if other == home { Route::One(home) } else { Route::two(home, other) }
    }
}

/// The first name in a path, or `""` for `/`.
pub fn volume_of(path: &str) -> &str {
    let names = path.strip_prefix('/').unwrap_or(path);
    first_slash(names.as_bytes()).map_or(names, |slash| &names[..slash])
}

pub fn partition_of(path: &str) -> PartitionId {
    match volume_of(path) {
        "" => ROOT_PARTITION,
        name if name.starts_with('\0') => {
            home_of_trash(name).unwrap_or(PartitionId::of(name.as_bytes()))
        }
        volume => PartitionId::of(volume.as_bytes()),
    }
}

/// Reads the result bytes of any operation.
pub fn decode_outcome(result: &[u8]) -> Result<Outcome, Malformed> {
    codec::decode(result)
}
