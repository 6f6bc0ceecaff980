//! An operation that outlives its paths.

use std::fmt;
use std::sync::Arc;

use gridlog_metadata::api::{Kind, Op};
use gridlog_metadata::{ImportItem, NewEntry};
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

/// The path, kind and size of each entry of an import.
pub fn import_entries<'a>(mut directory: &'a str, items: &'a [u8]) -> Vec<(String, Kind, u64)> {
    let mut entries = Vec::new();
    for item in codec::decode_each(items) {
        match item.expect("the import is well formed") {
            ImportItem::In(path) => directory = path,
            ImportItem::Entry(NewEntry { name, kind, size, .. }) => {
                entries.push((format!("{directory}/{name}"), kind, size));
            }
        }
    }
    entries
}

/// What reports of coverage call an operation.
pub fn verb_of(op: Op<'_>) -> &'static str {
    match op {
        Op::Mkdir { .. } => "mkdir",
        Op::Create { .. } => "create",
        Op::SetAttr { .. } | Op::SetDirectory { .. } => "set_attr",
        Op::Delete { .. } => "delete",
        Op::Rename { .. } => "rename",
        Op::LeaseAcquire { .. } | Op::LeaseRenew { .. } | Op::LeaseRelease { .. } => "lease",
        Op::QuotaSet { .. } => "quota_set",
        Op::Import { .. } => "import",
        Op::Split { .. } => "split",
        Op::Transfer { .. } => "transfer",
        Op::Merge { .. } => "merge",
        _ => "read",
    }
}
