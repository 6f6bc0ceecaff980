//! An operation that outlives its paths.

use std::fmt;
use std::sync::Arc;

use gridlog_metadata::api::Op;
use gridlog_protocol::codec;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// An [`Op`], kept as the bytes that are sent.
#[derive(Clone, PartialEq, Eq)]
pub struct OwnedOp(Arc<[u8]>);

impl OwnedOp {
    pub fn get(&self) -> Op<'_> {
        codec::decode(&self.0).expect("these bytes were made from an operation")
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}

impl From<Op<'_>> for OwnedOp {
    fn from(op: Op<'_>) -> OwnedOp {
        OwnedOp(codec::encode(&op).into())
    }
}

impl fmt::Debug for OwnedOp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get().fmt(f)
    }
}

impl Serialize for OwnedOp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.get().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for OwnedOp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<OwnedOp, D::Error> {
        Op::deserialize(deserializer).map(OwnedOp::from)
    }
}
