//! Flow control for answers: what a replica and an unbatcher count, and how they confirm it.

use serde::{Deserialize, Serialize};

use crate::{NodeId, Principal};

/// One tenant's answers to one unbatcher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Channel {
    pub principal: Principal,
    pub unbatcher: NodeId,
}

/// Says that a tenant's answers have left the link, up to this count of their bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub principal: Principal,
    pub through_bytes: u64,
}
