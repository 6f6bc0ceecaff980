//! Queries. `stat` and `list` copy names and attributes from the pages straight into the answer,
//! in the encoding of an [`Outcome`].

use std::ops::ControlFlow;

use gridlog_protocol::codec;

use super::Namespace;
use crate::api::{
    Answer, Attributes, DEFAULT_DIRECTORY_MODE, Error, Kind, MAX_PAGE_ENTRIES, Op, Outcome, Quota,
};
use crate::path::Path;
use crate::store::Packed;
use crate::tree::Tree;

/// How `Ok(Answer::Stat(..))` and `Ok(Answer::Page { .. })` begin. Every test that decodes one
/// of these answers checks them.
const OK_STAT: [u8; 2] = [0, 4];
const OK_PAGE: [u8; 2] = [0, 5];

const ROOT: Attributes = Attributes {
    kind: Kind::Directory,
    id: 0,
    size: 0,
    mode: DEFAULT_DIRECTORY_MODE,
    owner: 0,
    mtime_ms: 0,
    version: 1,
    lease: None,
};

impl Namespace {
    /// Appends nothing if it fails.
    pub(super) fn query(
        &self,
        log_ms: u64,
        op: Op<'_>,
        path: Path<'_>,
        result: &mut Vec<u8>,
    ) -> Result<(), Error> {
        match op {
            Op::Stat { .. } => match path.split_last() {
                None => codec::append::<Outcome>(&Ok(Answer::Stat(ROOT)), result),
                Some((parent, name)) => {
                    let found = self.store.get(self.store.resolve(parent)?, name);
                    let found = found.ok_or(Error::NotFound)?;
                    result.extend_from_slice(&OK_STAT);
                    found.append_attributes(log_ms, result);
                }
            },
            Op::List { after, limit, .. } => {
                let entries = &self.store.directory(self.store.resolve(path)?).entries;
                let limit = limit.map_or(MAX_PAGE_ENTRIES, |limit| limit.min(MAX_PAGE_ENTRIES));
                append_page(entries, after.unwrap_or(""), limit, log_ms, result);
            }
            Op::QuotaGet { .. } => {
                let directory = self.store.directory(self.quota_holder(path)?);
                let ((names, bytes), used) = (directory.limits.limits(), directory.used);
                let quota = Quota { names, bytes, used_names: used.names, used_bytes: used.bytes };
                codec::append::<Outcome>(&Ok(Answer::Quota(quota)), result);
            }
            _ => return Err(Error::Invalid),
        }
        Ok(())
    }
}

fn append_page(entries: &Tree, after: &str, limit: u32, log_ms: u64, result: &mut Vec<u8>) {
    result.extend_from_slice(&OK_PAGE);
    let count_at = result.len();
    result.push(0);
    let mut count = 0;
    let scanned = entries.scan(after.as_bytes(), &mut |name, value| {
        if count == limit {
            return ControlFlow::Break(());
        }
        count += 1;
        codec::append(serde_bytes::Bytes::new(name), result);
        Packed(value).append_attributes(log_ms, result);
        ControlFlow::Continue(())
    });
    codec::append(&scanned.is_break(), result);

    // The count goes first but is known last. One byte was kept, which is usually enough.
    let mut buffer = [0; 5];
    match postcard::to_slice(&count, &mut buffer).expect("a u32 fits in five bytes") {
        &mut [byte] => result[count_at] = byte,
        bytes => drop(result.splice(count_at..=count_at, bytes.iter().copied())),
    }
}
