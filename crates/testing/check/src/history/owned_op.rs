//! An operation that outlives its paths.

use std::fmt;
use std::sync::Arc;

use gridlog_metadata::ImportItem;
use gridlog_metadata::api::{Answer, Error, Kind, Op, Outcome, StepError};
use gridlog_protocol::codec;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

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

/// An operation in a history's file. One that borrows bytes is kept encoded, since JSON cannot lend those.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Written<'a> {
    Encoded(Vec<u8>),
    Readable(#[serde(borrow)] Op<'a>),
}

impl Serialize for OwnedOp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.get() {
            Op::Make { .. }
            | Op::Update { .. }
            | Op::MakeAll { .. }
            | Op::Txn { .. }
            | Op::RemoveLeased { .. } => Written::Encoded(self.bytes().into()),
            op => Written::Readable(op),
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for OwnedOp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<OwnedOp, D::Error> {
        match Written::deserialize(deserializer)? {
            Written::Encoded(bytes) => {
                codec::decode::<Op<'_>>(&bytes).map(OwnedOp::from).map_err(de::Error::custom)
            }
            Written::Readable(op) => Ok(op.into()),
        }
    }
}

/// For each entry of an import, the write that makes it alone.
pub fn import_entries<'a>(mut directory: &'a str, items: &'a [u8]) -> Vec<OwnedOp> {
    let mut entries = Vec::new();
    for item in codec::decode_each(items) {
        match item.expect("the import is well formed") {
            ImportItem::In(path) => directory = path,
            ImportItem::Entry(entry) => {
                let path = &format!("{directory}/{}", entry.name);
                entries.push(Op::Make { path, kind: entry.kind, fields: entry.fields() }.into());
            }
        }
    }
    entries
}

/// Whether it can need splits, and so room in the routing table.
pub fn may_move_a_directory(op: Op<'_>) -> bool {
    op.steps().any(|step| {
        step.destination().is_some()
            || matches!(
                step.general(),
                Op::RemoveAll { is_permanent: false, .. } | Op::Undelete { .. }
            )
    })
}

/// Why an operation, or a step of it, was refused.
pub fn error_of(outcome: &Outcome) -> Option<Error> {
    match *outcome {
        Err(error) | Ok(Answer::Txn(Err(StepError { error, .. }))) => Some(error),
        Ok(_) => None,
    }
}

/// What reports of coverage call an operation.
pub fn verb_of(op: Op<'_>) -> &'static str {
    match op.general() {
        Op::Make { kind: Kind::Directory, .. } => "mkdir",
        Op::Make { kind: Kind::File, .. } => "create",
        Op::Make { kind: Kind::Symlink, .. } => "symlink",
        Op::Update { .. } | Op::SetDirectory { .. } => "set_attr",
        Op::Remove { .. } => "delete",
        Op::Move { .. } => "rename",
        Op::Lease { .. } => "lease",
        Op::Limit { .. } => "quota_set",
        Op::Import { .. } => "import",
        Op::Split { .. } => "split",
        Op::Transfer { .. } => "transfer",
        Op::Merge { .. } => "merge",
        Op::Txn { .. } => "txn",
        Op::Exchange { .. } => "exchange",
        Op::RemoveAll { .. } => "delete_all",
        Op::MakeAll { .. } => "mkdir_all",
        Op::TrashSet { .. } => "trash_set",
        Op::Undelete { .. } => "undelete",
        Op::Revive { if_version: None, .. } => "revive",
        Op::Revive { .. } => "revive_data",
        Op::CollectSet { .. } => "collect_set",
        Op::CollectForget { .. } => "collect_forget",
        _ => "read",
    }
}
