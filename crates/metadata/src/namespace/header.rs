//! A quick look at an operation that is about to run, to see what memory it will need.

use serde::Deserialize;

use crate::search::last_slash;
use crate::store::{Errand, Reach, Store};

/// How each [`Op`](crate::api::Op) begins, variant for variant. Nothing is checked.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub enum Glimpse<'a> {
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

impl<'a> Glimpse<'a> {
    /// Also gives the bytes that follow.
    #[inline]
    pub fn of(op: &'a [u8]) -> Option<(Self, &'a [u8])> {
        postcard::take_from_bytes(op).ok()
    }

    #[inline]
    pub fn add_errands(self, store: &'a Store, errands: &mut Vec<Errand<'a>>) {
        use Glimpse::*;
        let (path, reach) = match self {
            List(path, after) => {
                return errands.push(Errand::new(store, path, after.unwrap_or(&[]), Reach::Page));
            }
            QuotaGet(path) | QuotaSet(path) => {
                return errands.push(Errand::new(store, path, &[], Reach::Entry));
            }
            Stat(path) => (path, Reach::Entry),
            SetAttr(path) | LeaseAcquire(path) | LeaseRenew(path) | LeaseRelease(path) => {
                (path, Reach::Value)
            }
            Mkdir(path) | Create(path) | Delete(path) | Rename(path, _) => (path, Reach::Change),
        };
        add_for_entry(store, path, reach, errands);
        if let Rename(_, to) = self {
            add_for_entry(store, to, reach, errands);
        }
    }
}

#[inline(always)]
fn add_for_entry<'a>(
    store: &'a Store,
    path: &'a [u8],
    reach: Reach,
    errands: &mut Vec<Errand<'a>>,
) {
    if let Some(slash) = last_slash(path) {
        errands.push(Errand::new(store, &path[..slash], &path[slash + 1..], reach));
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
        for (op, glimpse) in [
            (Op::Mkdir { path, mode: None, owner: None }, Glimpse::Mkdir(seen)),
            (rename, Glimpse::Rename(seen, b"/c")),
            (Op::Stat { path }, Glimpse::Stat(seen)),
            (Op::List { path, after: Some("x"), limit: None }, Glimpse::List(seen, Some(b"x"))),
            (Op::QuotaGet { path }, Glimpse::QuotaGet(seen)),
        ] {
            assert_eq!(Glimpse::of(&codec::encode(&op)).unwrap().0, glimpse);
        }
    }
}
