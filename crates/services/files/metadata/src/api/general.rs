//! The arguments of the general writes, and the short forms as cases of those.

use gridlog_machine::Position;
use serde::{Deserialize, Serialize};

use super::{Kind, MAX_DATA_BYTES, MAX_NUMBER, Op, XattrChanges, is_link_target};

/// What a write gives an entry. A field that is `None` gets its default in a new entry, and is left
/// as it was in any other. The exception is `mtime_ms`, which then becomes the present time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fields<'a> {
    /// Only for a file.
    pub size: Option<u64>,
    pub mode: Option<u32>,
    pub owner: Option<u32>,
    pub group: Option<u32>,
    pub mtime_ms: Option<u64>,
    /// Up to [`MAX_DATA_BYTES`]. For a new symbolic link this is its target, which never changes.
    #[serde(borrow, with = "serde_bytes")]
    pub data: Option<&'a [u8]>,
    #[serde(borrow)]
    pub xattrs: XattrChanges<'a>,
}

/// The conditions on which a write may change an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Guard {
    /// The path must still name this entry.
    pub if_id: Option<u64>,
    pub if_version: Option<u64>,
    /// The token of the entry's lease, which is needed while one lives.
    pub token: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LeaseAction {
    /// Answers [`Answer::Leased`](super::Answer::Leased).
    Acquire {
        ttl_ms: u64,
    },
    /// Without `ttl_ms`, renews for as long as last time. Answers as `Acquire` does.
    Renew {
        token: u64,
        ttl_ms: Option<u64>,
    },
    Release {
        token: u64,
    },
}

/// The lease that a write follows. Without an `id`, any file with that token will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HeldLease {
    pub token: u64,
    pub id: Option<u64>,
}

/// The latest rename that may have taken a leased file to `volume`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Departure {
    pub volume: String,
    pub at: Position,
}

impl HeldLease {
    /// No lease has this token, so a write that follows it answers `lease_lost` without a search.
    pub const LOST_TOKEN: u64 = 0;
}

impl Fields<'_> {
    #[inline]
    pub(crate) fn are_in_range(&self) -> bool {
        self.size.max(self.mtime_ms) <= Some(MAX_NUMBER)
            && self.data.is_none_or(|data| data.len() <= MAX_DATA_BYTES)
            && self.xattrs.are_valid()
    }

    /// Whether a new entry of this kind can have them.
    #[inline]
    pub fn can_make(&self, kind: Kind) -> bool {
        self.are_in_range()
            && (kind == Kind::File || self.size.unwrap_or(0) == 0)
            && (kind != Kind::Symlink || self.data.is_some_and(is_link_target))
    }
}

impl Guard {
    #[inline]
    pub(crate) fn is_in_range(self) -> bool {
        self.if_id.max(self.if_version).max(self.token) <= Some(MAX_NUMBER)
    }
}

impl<'a> Op<'a> {
    /// The general form of a short write, such as [`Op::Make`] for [`Op::Create`]. It has the same
    /// effect. Any other operation is returned as it is.
    #[inline(always)]
    pub fn general(self) -> Op<'a> {
        self.as_general().unwrap_or(self)
    }

    /// The same, but `None` for any other operation, which saves copying that.
    #[inline(always)]
    pub(crate) fn as_general(&self) -> Option<Op<'a>> {
        let fields = |size, mode, owner| Fields { size, mode, owner, ..Fields::default() };
        let guard = |if_version, token| Guard { if_id: None, if_version, token };
        let lease = |path, action| Op::Lease { path, if_id: None, action };
        Some(match *self {
            Op::Mkdir { path, mode, owner } => {
                Op::Make { path, kind: Kind::Directory, fields: fields(None, mode, owner) }
            }
            Op::Create { path, size, mode, owner } => {
                Op::Make { path, kind: Kind::File, fields: fields(size, mode, owner) }
            }
            Op::SetAttr { path, size, mode, owner, if_version, token } => Op::Update {
                path,
                fields: fields(size, mode, owner),
                guard: guard(if_version, token),
            },
            Op::Delete { path, if_version, token } => {
                Op::Remove { path, guard: guard(if_version, token) }
            }
            Op::Rename { from, to, replace, token, to_token } => {
                let (guard, to_guard) = (guard(None, token), guard(None, to_token));
                Op::Move { from, to, replace, guard, to_guard }
            }
            Op::LeaseAcquire { path, ttl_ms } => lease(path, LeaseAction::Acquire { ttl_ms }),
            Op::LeaseRenew { path, token, ttl_ms } => {
                lease(path, LeaseAction::Renew { token, ttl_ms })
            }
            Op::LeaseRelease { path, token } => lease(path, LeaseAction::Release { token }),
            Op::QuotaSet { path, names, bytes } => Op::Limit { path, if_id: None, names, bytes },
            Op::UpdateHeld { path, fields, guard } => Op::Update { path, fields, guard },
            Op::LeaseHeld { path, if_id, action } => Op::Lease { path, if_id, action },
            Op::RemoveLeased { path, guard, is_permanent, .. } => {
                Op::RemoveAll { path, guard, is_permanent }
            }
            Op::CollectAbandon { path } => Op::CollectSet { path, collection: None },
            _ => return None,
        })
    }

    /// Makes a `set_attr`, a renewal or a release reach the file `id` even if renames have taken that
    /// elsewhere. `None` for any other write, and for one without a token or with another `if_id`.
    pub fn following(self, id: Option<u64>) -> Option<Op<'a>> {
        let agreed = |if_id: Option<u64>| (id.or(if_id) == if_id.or(id)).then_some(id.or(if_id));
        let held = match self.general() {
            Op::Update { path, fields, guard } => Op::UpdateHeld {
                path,
                fields,
                guard: Guard { if_id: agreed(guard.if_id)?, ..guard },
            },
            Op::Lease { path, if_id, action } => {
                Op::LeaseHeld { path, if_id: agreed(if_id)?, action }
            }
            _ => return None,
        };
        held.held_lease().and(Some(held))
    }

    /// The lease that it follows.
    #[inline]
    pub fn held_lease(&self) -> Option<HeldLease> {
        use LeaseAction::{Release, Renew};
        match *self {
            Op::UpdateHeld { guard: Guard { token: Some(token), if_id: id, .. }, .. }
            | Op::LeaseHeld {
                action: Renew { token, .. } | Release { token }, if_id: id, ..
            } => Some(HeldLease { token, id }),
            _ => None,
        }
    }
}
