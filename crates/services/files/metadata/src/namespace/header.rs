//! Decodes just the start of an operation, to prefetch the memory that it will need.

use gridlog_machine::codec;

use super::command::is_compound;
use crate::api::Op;
use crate::search::last_slash;
use crate::store::{PrefetchRequest, PrefetchRequests, Reach, Store};

/// The leading fields of an [`Op`]. Nothing in them is validated.
#[derive(Clone, Copy, Debug, PartialEq)]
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
    StatFull(&'a [u8]),
}

/// The number of [`Op::Make`]. The operations from there on are decoded as the
/// short ones that touch the same memory.
const FIRST_GENERAL: u8 = 24;
/// More would push the lines of the group's other commands out of the cache.
const MOST_PREFETCHED_STEPS: usize = 4;

impl<'a> OperationHeader<'a> {
    /// Decodes the header of `op`, and returns it with the bytes that follow.
    #[inline(always)]
    pub fn of(op: &'a [u8]) -> Option<(Self, &'a [u8])> {
        use OperationHeader::*;
        let (&variant, mut rest) = op.split_first()?;
        let path = take_path(&mut rest)?;
        let header = match variant {
            0 => Mkdir(path),
            1 | FIRST_GENERAL => Create(path),
            2 | 25 => SetAttr(path),
            3 | 26 => Delete(path),
            4 | 27 => Rename(path, take_path(&mut rest)?),
            5 | 28 => LeaseAcquire(path),
            6 => LeaseRenew(path),
            7 => LeaseRelease(path),
            8 | 29 => QuotaSet(path),
            9 => Stat(path),
            10 | 31 => List(path, codec::take(&mut rest).ok()?),
            11 => QuotaGet(path),
            30 => StatFull(path),
            _ => return None,
        };
        Some((header, rest))
    }

    /// Whether `op` is in its general form.
    pub fn is_general(op: &[u8]) -> bool {
        op.first() >= Some(&FIRST_GENERAL)
    }

    #[inline(always)]
    pub fn add_prefetch_requests(self, store: &'a Store, requests: &mut PrefetchRequests<'a>) {
        use OperationHeader::*;
        let (path, reach) = match self {
            List(path, after) => return add(store, path, after, Reach::Page, requests),
            QuotaGet(path) | QuotaSet(path) => {
                return add(store, path, None, Reach::Entry, requests);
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

/// For a write that has no header. It is decoded whole, and the entries of its first steps are prefetched.
#[inline(never)]
pub fn add_requests_of_steps<'a>(
    mut command: &'a [u8],
    store: &'a Store,
    requests: &mut PrefetchRequests<'a>,
) {
    let names_entries = |op: &Op<'_>| is_compound(op) || op.held_lease().is_some();
    let Some(op) = codec::take(&mut command).ok().filter(names_entries) else { return };
    for step in op.steps().take(MOST_PREFETCHED_STEPS) {
        for path in step.destination().into_iter().chain([step.path()]) {
            add_for_entry(store, path.as_bytes(), Reach::Change, requests);
        }
    }
}

/// As [`codec::take`]. Whether a length takes one byte or two cannot be predicted, so that is no branch.
#[inline(always)]
fn take_path<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let Some(&[low, high]) = bytes.first_chunk().filter(|[low, high]| low & high < 0x80) else {
        return codec::take(bytes).ok();
    };
    let (low, high, more) = (usize::from(low), usize::from(high), usize::from(low >> 7));
    let path;
    (path, *bytes) = bytes[1 + more..].split_at_checked(low & 0x7f | (high * more) << 7)?;
    Some(path)
}

/// Adds a request for the directory at `path`.
#[inline(never)]
fn add<'a>(
    store: &'a Store,
    path: &'a [u8],
    name: Option<&'a [u8]>,
    reach: Reach,
    requests: &mut PrefetchRequests<'a>,
) {
    requests.push(PrefetchRequest::new(store, path, path.len(), name.unwrap_or(&[]), reach));
}

#[inline(always)]
fn add_for_entry<'a>(
    store: &'a Store,
    path: &'a [u8],
    reach: Reach,
    requests: &mut PrefetchRequests<'a>,
) {
    if let Some(slash) = last_slash(path) {
        requests.push(PrefetchRequest::new(store, path, slash, &path[slash + 1..], reach));
    }
}

#[cfg(test)]
mod tests {
    use super::OperationHeader::*;
    use super::*;
    use crate::api::Wanted;

    #[test]
    fn operations_are_seen_for_what_they_are() {
        let (path, seen, token) = ("/a/b", &b"/a/b"[..], None);
        let (size, mode, owner, if_version) = Default::default();
        let set_attr = Op::SetAttr { path, size, mode, owner, if_version, token };
        let rename = Op::Rename { from: path, to: "/c", replace: true, token, to_token: token };
        for (op, header) in [
            (Op::Mkdir { path, mode: None, owner: None }, Mkdir(seen)),
            (Op::Create { path, size: None, mode: None, owner: None }, Create(seen)),
            (set_attr, SetAttr(seen)),
            (set_attr.general(), SetAttr(seen)),
            (Op::Delete { path, if_version: None, token }, Delete(seen)),
            (rename, Rename(seen, b"/c")),
            (Op::LeaseAcquire { path, ttl_ms: 1 }, LeaseAcquire(seen)),
            (Op::LeaseRenew { path, token: 1, ttl_ms: None }, LeaseRenew(seen)),
            (Op::LeaseRelease { path, token: 1 }, LeaseRelease(seen)),
            (Op::QuotaSet { path, names: None, bytes: None }, QuotaSet(seen)),
            (Op::Stat { path }, Stat(seen)),
            (Op::StatFull { path }, StatFull(seen)),
            (Op::List { path, after: Some("x"), limit: None }, List(seen, Some(b"x"))),
            (Op::QuotaGet { path }, QuotaGet(seen)),
        ] {
            assert_eq!(OperationHeader::of(&codec::encode(&op)).unwrap().0, header);
        }
    }

    #[test]
    fn a_path_is_taken_as_the_codec_takes_it_whatever_its_first_bytes_are() {
        let mut bytes = vec![0; 20_000];
        for (first, length) in (0..=u16::MAX).flat_map(|it| [0, 1, 2, 200, 20_000].map(|n| (it, n)))
        {
            bytes[..2].copy_from_slice(&first.to_le_bytes());
            let [mut ours, mut theirs] = [&bytes[..length]; 2];
            let taken = take_path(&mut ours).map(|it| (it.as_ptr_range(), ours.as_ptr_range()));
            let expected = codec::take::<&[u8]>(&mut theirs).ok();
            assert_eq!(taken, expected.map(|it| (it.as_ptr_range(), theirs.as_ptr_range())));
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
