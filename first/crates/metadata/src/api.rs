//! The operations, their answers and their errors, as clients see them.

use gridlog_protocol::codec::{self, Malformed};
use gridlog_protocol::{PartitionId, Route};
use serde::{Deserialize, Serialize};

pub const MAX_NAME_BYTES: usize = 255;
pub const MAX_PATH_BYTES: usize = 4096;
pub const MAX_PAGE_ENTRIES: u32 = 1000;
/// The largest size, version, token or limit. JSON readers lose digits above it.
pub const MAX_NUMBER: u64 = (1 << 53) - 1;
pub const DEFAULT_FILE_MODE: u32 = 0o644;
pub const DEFAULT_DIRECTORY_MODE: u32 = 0o755;

/// The partition that holds `/`: the names and attributes of the volumes.
pub const ROOT_PARTITION: PartitionId = PartitionId(0);

/// An operation. It borrows its paths, so that neither end allocates for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op<'a> {
    /// Answers [`Answer::Created`].
    Mkdir {
        path: &'a str,
        mode: Option<u32>,
        owner: Option<u32>,
    },
    /// Answers [`Answer::Created`].
    Create {
        path: &'a str,
        size: Option<u64>,
        mode: Option<u32>,
        owner: Option<u32>,
    },
    /// Answers [`Answer::Changed`].
    SetAttr {
        path: &'a str,
        size: Option<u64>,
        mode: Option<u32>,
        owner: Option<u32>,
        if_version: Option<u64>,
        token: Option<u64>,
    },
    Delete {
        path: &'a str,
        if_version: Option<u64>,
        token: Option<u64>,
    },
    Rename {
        from: &'a str,
        to: &'a str,
        replace: bool,
        token: Option<u64>,
        to_token: Option<u64>,
    },
    /// Answers [`Answer::Leased`].
    LeaseAcquire {
        path: &'a str,
        ttl_ms: u64,
    },
    /// Without `ttl_ms`, renews for as long as last time. Answers [`Answer::Leased`].
    LeaseRenew {
        path: &'a str,
        token: u64,
        ttl_ms: Option<u64>,
    },
    LeaseRelease {
        path: &'a str,
        token: u64,
    },
    QuotaSet {
        path: &'a str,
        names: Option<u64>,
        bytes: Option<u64>,
    },
    /// Answers [`Answer::Stat`].
    Stat {
        path: &'a str,
    },
    /// Answers [`Answer::Page`].
    List {
        path: &'a str,
        after: Option<&'a str>,
        limit: Option<u32>,
    },
    /// Answers [`Answer::Quota`].
    QuotaGet {
        path: &'a str,
    },
    /// Adds `count` entries to the volume at `path`. Made by an [`ImportBatch`](crate::ImportBatch).
    /// Answers [`Answer::Imported`].
    Import {
        path: &'a str,
        count: u32,
        #[serde(with = "serde_bytes")]
        items: &'a [u8],
    },
}

pub type Outcome = Result<Answer, Error>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Created { id: u64 },
    Changed { version: u64 },
    Leased { token: u64 },
    Stat(Attributes),
    Page { entries: Vec<Entry>, more: bool },
    Quota(Quota),
    Imported(Imported),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    File,
    Directory,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attributes {
    pub kind: Kind,
    pub id: u64,
    /// Always zero for a directory.
    pub size: u64,
    pub mode: u32,
    pub owner: u32,
    /// When it was created, or last had its attributes set.
    pub mtime_ms: u64,
    pub version: u64,
    pub lease: Option<Lease>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lease {
    pub token: u64,
    pub remaining_ms: u64,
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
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
    #[error("only files can move between volumes")]
    CrossVolume,
    #[error("the version has changed: stat it and try again")]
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
        matches!(self, Op::Stat { .. } | Op::List { .. } | Op::QuotaGet { .. })
    }

    /// The path operated on; for a rename, the source.
    pub fn path(&self) -> &'a str {
        match *self {
            Op::Rename { from: path, .. }
            | Op::Mkdir { path, .. }
            | Op::Create { path, .. }
            | Op::SetAttr { path, .. }
            | Op::Delete { path, .. }
            | Op::LeaseAcquire { path, .. }
            | Op::LeaseRenew { path, .. }
            | Op::LeaseRelease { path, .. }
            | Op::QuotaSet { path, .. }
            | Op::Stat { path }
            | Op::List { path, .. }
            | Op::QuotaGet { path }
            | Op::Import { path, .. } => path,
        }
    }

    /// How many log positions it must own: one for each identifier that it may give out.
    pub fn width(&self) -> u32 {
        match *self {
            Op::Import { count, .. } => count.max(1),
            _ => 1,
        }
    }

    /// The partitions that it touches. A read touches one.
    pub fn route(&self) -> Route {
        let home = partition_of(self.path());
        let other = match *self {
            Op::Rename { to, .. } => partition_of(to),
            Op::Mkdir { path, .. } | Op::SetAttr { path, .. } | Op::Delete { path, .. }
                if path.len() == 1 + volume_of(path).len() =>
            {
                ROOT_PARTITION
            }
            _ => home,
        };
        if other == home { Route::One(home) } else { Route::Two(home, other) }
    }
}

/// The first name in a path, or `""` for `/`.
pub fn volume_of(path: &str) -> &str {
    let names = path.strip_prefix('/').unwrap_or(path);
    memchr::memchr(b'/', names.as_bytes()).map_or(names, |slash| &names[..slash])
}

pub fn partition_of(path: &str) -> PartitionId {
    match volume_of(path) {
        "" => ROOT_PARTITION,
        volume => PartitionId::of(volume.as_bytes()),
    }
}

/// Reads the result bytes of any operation.
pub fn decode_outcome(result: &[u8]) -> Result<Outcome, Malformed> {
    codec::decode(result)
}
