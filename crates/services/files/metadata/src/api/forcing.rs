//! The writes that override a refusal: a recursive delete that ends leases, and a forced end of collection.
//!
//! Log format 5 added both refusals, and these writes with them.

use std::collections::BTreeSet;

use gridlog_machine::codec;
use serde::{Deserialize, Serialize};

use super::{Collection, MAX_NUMBER, MAX_PATH_BYTES, Op, Options, Rider};

/// The leases below its path that a recursive delete may end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum EndedLeases<'a> {
    /// Those with the tokens of a [`LeaseTokens`]. A token that no lease there has is ignored.
    Only(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Any lease. Its holder finds out at its next renewal.
    All,
    /// The `expected` leases, which must all live below the path, or the delete gives `lease_lost`. So their
    /// holder knows what has ended them. `others` are as for `Only`, and `None` stands for all. Since format 7.
    Expecting {
        #[serde(with = "serde_bytes")]
        expected: &'a [u8],
        #[serde(with = "serde_bytes")]
        others: Option<&'a [u8]>,
    },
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

    /// These leases, which must live, beside `others`, or beside all if that is `None`.
    pub fn expected<'a>(&'a self, others: Option<&'a LeaseTokens>) -> EndedLeases<'a> {
        match (self.0.is_empty(), others) {
            (true, None) => EndedLeases::All,
            (true, Some(others)) => others.ended(),
            (false, _) => {
                EndedLeases::Expecting { expected: &self.0, others: others.map(|it| &*it.0) }
            }
        }
    }
}

impl FromIterator<u64> for LeaseTokens {
    fn from_iter<I: IntoIterator<Item = u64>>(tokens: I) -> LeaseTokens {
        let mut encoded = Vec::new();
        tokens.into_iter().for_each(|token| codec::append(&token, &mut encoded));
        LeaseTokens(encoded)
    }
}

impl<'a> EndedLeases<'a> {
    pub const NONE: Self = EndedLeases::Only(&[]);

    /// The encoded tokens that are expected, and the others.
    fn lists(self) -> (&'a [u8], Option<&'a [u8]>) {
        match self {
            EndedLeases::Only(tokens) => (&[], Some(tokens)),
            EndedLeases::All => (&[], None),
            EndedLeases::Expecting { expected, others } => (expected, others),
        }
    }

    /// A test of whether the lease with a token is among them.
    pub fn matcher(self) -> impl Fn(u64) -> bool {
        let (expected, others) = self.lists();
        let tokens = others.map(|it| BTreeSet::from_iter(tokens_in(expected).chain(tokens_in(it))));
        move |token| tokens.as_ref().is_none_or(|it| it.contains(&token))
    }

    pub(crate) fn expected(self) -> BTreeSet<u64> {
        tokens_in(self.lists().0).collect()
    }

    pub(crate) fn are_valid(self) -> bool {
        let (expected, others) = self.lists();
        let mut all =
            [expected, others.unwrap_or_default()].into_iter().flat_map(codec::decode_each);
        all.all(|token| token.is_ok_and(|it: u64| it <= MAX_NUMBER))
    }
}

fn tokens_in(encoded: &[u8]) -> impl Iterator<Item = u64> {
    codec::decode_each(encoded).map_while(Result::ok)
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

    /// Whether a log of format 6 refuses it as invalid.
    #[inline]
    pub fn needs_format_7(&self) -> bool {
        matches!(
            self,
            Op::RemoveLeased { leases: EndedLeases::Expecting { .. }, .. }
                | Op::CollectSet { collection: Some(Collection::KeepingOverwrites { .. }), .. }
        )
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
