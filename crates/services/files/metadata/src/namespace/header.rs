//! Decodes just the start of an operation, to prefetch the memory that it will need.

use serde::Deserialize;

use crate::search::last_slash;
use crate::store::{PrefetchRequest, Reach, Store};

/// The leading fields of an [`Op`](crate::api::Op). Nothing in them is validated.
///
/// Invariant: the variants are in the same order as `Op`'s, since both decode the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub enum OperationHeader<'a> {
    Mkdir(&'a [u8]),
    Create(&'a [u8]),
    SetAttr(&'a [u8]),
    Delete(&'a [u8]),
    Rename(&'a [u8], &'a [u8]),
    LeaseAcquire(&'a [u8]),
    LeaseRenew(&'a [u8]),
    LeaseRelease(&'a [u8]),
    QuotaSet(&'a [u8]),
    Stat(&'a [u8]),
    List(&'a [u8], Option<&'a [u8]>),
    QuotaGet(&'a [u8]),
}

impl<'a> OperationHeader<'a> {
    /// Decodes the header of `op`, and returns it with the bytes that follow.
    #[inline]
    pub fn of(op: &'a [u8]) -> Option<(Self, &'a [u8])> {
        postcard::take_from_bytes(op).ok()
    }

    #[inline]
    pub fn add_prefetch_requests(self, store: &'a Store, requests: &mut Vec<PrefetchRequest<'a>>) {
        use OperationHeader::*;
        let (path, reach) = match self {
            List(path, after) => {
                return requests.push(PrefetchRequest::new(
                    store,
                    path,
                    after.unwrap_or(&[]),
                    Reach::Page,
                ));
            }
            QuotaGet(path) | QuotaSet(path) => {
                return requests.push(PrefetchRequest::new(store, path, &[], Reach::Entry));
            }
            Stat(path) => (path, Reach::Entry),
            SetAttr(path) | LeaseAcquire(path) | LeaseRenew(path) | LeaseRelease(path) => {
                (path, Reach::Change)
            }
            Mkdir(path) | Create(path) | Delete(path) | Rename(path, _) => (path, Reach::Change),
        };
        add_for_entry(store, path, reach, requests);
        if let Rename(_, to) = self {
            add_for_entry(store, to, reach, requests);
        }
    }
}

#[inline(always)]
fn add_for_entry<'a>(
    store: &'a Store,
    path: &'a [u8],
    reach: Reach,
    requests: &mut Vec<PrefetchRequest<'a>>,
) {
    if let Some(slash) = last_slash(path) {
        requests.push(PrefetchRequest::new(store, &path[..slash], &path[slash + 1..], reach));
    }
}

#[cfg(test)]
mod tests {
    use gridlog_machine::codec;

    use super::*;
    use crate::api::Op;

    #[test]
    fn operations_are_seen_for_what_they_are() {
        let (path, seen, token) = ("/a/b", &b"/a/b"[..], None);
        let rename = Op::Rename { from: path, to: "/c", replace: true, token, to_token: token };
        for (op, header) in [
            (Op::Mkdir { path, mode: None, owner: None }, OperationHeader::Mkdir(seen)),
            (rename, OperationHeader::Rename(seen, b"/c")),
            (Op::Stat { path }, OperationHeader::Stat(seen)),
            (
                Op::List { path, after: Some("x"), limit: None },
                OperationHeader::List(seen, Some(b"x")),
            ),
            (Op::QuotaGet { path }, OperationHeader::QuotaGet(seen)),
        ] {
            assert_eq!(OperationHeader::of(&codec::encode(&op)).unwrap().0, header);
        }
    }
}
