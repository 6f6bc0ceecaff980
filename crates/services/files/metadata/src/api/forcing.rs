//! The writes that override a refusal: a recursive delete that ends leases, and a forced end of collection.
//!
//! Log format 5 added both refusals, and these writes with them.

use gridlog_machine::codec;
use serde::{Deserialize, Serialize};

use super::{MAX_NUMBER, MAX_PATH_BYTES, Op, Options, Rider};

/// The leases below its path that a recursive delete may end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EndedLeases<'a> {
    /// Those with the tokens of a [`LeaseTokens`]. A token that no lease there has is ignored.
    Only(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Any lease. Its holder finds out at its next renewal.
    All,
}

/// The tokens of the leases that the sender of a recursive delete holds.
///
/// ```
/// use gridlog_metadata::api::{Guard, LeaseTokens, Op};
///
/// let held = LeaseTokens::from_iter([41, 97]);
/// let delete = Op::RemoveAll { path: "/jobs/7", guard: Guard::default(), is_permanent: false };
/// assert_eq!(delete.ending_leases(held.ended()).general(), delete);
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LeaseTokens(Vec<u8>);

impl LeaseTokens {
    pub fn ended(&self) -> EndedLeases<'_> {
        EndedLeases::Only(&self.0)
    }
}

impl FromIterator<u64> for LeaseTokens {
    fn from_iter<I: IntoIterator<Item = u64>>(tokens: I) -> LeaseTokens {
        let mut encoded = Vec::new();
        tokens.into_iter().for_each(|token| codec::append(&token, &mut encoded));
        LeaseTokens(encoded)
    }
}

impl EndedLeases<'_> {
    pub const NONE: Self = EndedLeases::Only(&[]);

    /// A test of whether the lease with a token is among them.
    pub fn matcher(self) -> impl Fn(u64) -> bool {
        let mut tokens: Vec<u64> = match self {
            EndedLeases::Only(encoded) => {
                codec::decode_each(encoded).map_while(Result::ok).collect()
            }
            EndedLeases::All => Vec::new(),
        };
        tokens.sort_unstable();
        move |token| self == EndedLeases::All || tokens.binary_search(&token).is_ok()
    }

    pub(crate) fn are_valid(self) -> bool {
        let EndedLeases::Only(encoded) = self else { return true };
        codec::decode_each(encoded).all(|token| token.is_ok_and(|it: u64| it <= MAX_NUMBER))
    }
}

impl Options {
    pub(crate) fn is_stand_in(&self) -> bool {
        self.rider == Some(Rider::StandIn)
    }
}

impl<'a> Op<'a> {
    /// Lets a recursive delete end these leases. Any other operation is returned as it is.
    pub fn ending_leases(self, leases: EndedLeases<'a>) -> Op<'a> {
        match self {
            Op::RemoveAll { path, guard, is_permanent } if leases != EndedLeases::NONE => {
                Op::RemoveLeased { path, guard, is_permanent, leases }
            }
            other => other,
        }
    }

    pub fn ended_leases(self) -> EndedLeases<'a> {
        if let Op::RemoveLeased { leases, .. } = self { leases } else { EndedLeases::NONE }
    }

    /// Whether a log of format 4 refuses it as invalid. Its [general](Self::general) form has its effect there.
    #[inline]
    pub fn needs_format_5(&self) -> bool {
        match self {
            Op::UpdateHeld { path, .. } | Op::LeaseHeld { path, .. } => path.len() > MAX_PATH_BYTES,
            Op::RemoveLeased { .. } | Op::CollectAbandon { .. } | Op::TrashHolders { .. } => true,
            _ => false,
        }
    }
}
