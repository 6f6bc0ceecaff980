//! Decodes just the start of an operation, to prefetch the memory that it will need.

use gridlog_machine::codec;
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
    #[serde(skip)]
    StatFull(&'a [u8]),
}

/// The number of [`Op::Make`](crate::api::Op::Make). The operations from there on are decoded as the
/// short ones that touch the same memory.
const FIRST_GENERAL: u8 = 24;

impl<'a> OperationHeader<'a> {
    /// Decodes the header of `op`, and returns it with the bytes that follow.
    #[inline]
    pub fn of(op: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let Some((&variant @ FIRST_GENERAL.., mut rest)) = op.split_first() else {
            return postcard::take_from_bytes(op).ok();
        };
        use OperationHeader::*;
        let path = codec::take(&mut rest).ok()?;
        let header = match variant - FIRST_GENERAL {
            0 => Create(path),
            1 => SetAttr(path),
            2 => Delete(path),
            3 => Rename(path, codec::take(&mut rest).ok()?),
            4 => LeaseAcquire(path),
            5 => QuotaSet(path),
            6 => StatFull(path),
            7 => List(path, codec::take(&mut rest).ok()?),
            _ => return None,
        };
        Some((header, rest))
    }

    /// Whether `op` is in its general form.
    pub fn is_general(op: &[u8]) -> bool {
        op.first() >= Some(&FIRST_GENERAL)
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
            Stat(path) | StatFull(path) => (path, Reach::Entry),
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
    use super::*;
    use crate::api::{Op, Wanted};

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

    #[test]
    fn a_general_operation_is_seen_as_its_short_form() {
        let (path, after, limit, token) = ("/a/b", Some("x"), None, None);
        let header =
            |op: Op<'_>| format!("{:?}", OperationHeader::of(&codec::encode(&op)).map(|it| it.0));
        for op in [
            Op::Create { path, size: None, mode: None, owner: None },
            Op::Delete { path, if_version: None, token },
            Op::Rename { from: path, to: "/c", replace: true, token, to_token: token },
            Op::LeaseAcquire { path, ttl_ms: 1 },
            Op::QuotaSet { path, names: None, bytes: None },
        ] {
            assert_eq!(header(op.general()), header(op));
        }
        assert_eq!(
            header(Op::ListFull { path, after, limit }),
            header(Op::List { path, after, limit })
        );
        assert_eq!(header(Op::ListFullPart { path, after, limit, wanted: Wanted::Counts }), "None");
    }
}
