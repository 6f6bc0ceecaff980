//! Pages and their parts as encoded entries, which are copied from the store to the caller without being decoded.

use gridlog_machine::codec::{self, Malformed};

use super::{Attributes, ListedRange};
use crate::store::Packed;

/// The encoded prefixes of `Ok(Answer::Page { .. })` and of `Reply::PagePart(..)`.
pub(crate) const OK_PAGE: [u8; 2] = [0, 5];
pub(crate) const PAGE_PART: u8 = 4;

/// The ranges of a [`Reply::PagePart`](super::Reply::PagePart), with the bytes of each entry.
pub type EncodedRanges<'a> = Vec<ListedRange<Vec<&'a [u8]>>>;

/// Gives `None` for any other reply than a part of a page.
pub fn split_page_part(reply: &[u8]) -> Result<Option<EncodedRanges<'_>>, Malformed> {
    let Some(mut rest) = reply.strip_prefix(&[PAGE_PART]) else { return Ok(None) };
    let mut ranges = Vec::new();
    for _ in 0..codec::take::<usize>(&mut rest)? {
        let (start, end, count): (_, _, usize) = codec::take(&mut rest)?;
        let mut entries = Vec::with_capacity(count.min(rest.len()));
        for _ in 0..count {
            entries.push(take_entry(&mut rest)?);
        }
        ranges.push(ListedRange { start, end, entries });
    }
    codec::decode::<()>(rest).map(|()| Some(ranges))
}

/// The encoding of `Ok(Answer::Page { .. })` with these entries.
pub fn encode_page(entries: &[&[u8]], more: bool) -> Vec<u8> {
    let mut page = codec::encode(&(OK_PAGE, entries.len()));
    page.reserve(entries.iter().map(|entry| entry.len()).sum::<usize>() + 1);
    entries.iter().for_each(|entry| page.extend_from_slice(entry));
    codec::append(&more, &mut page);
    page
}

#[inline]
fn take_entry<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
    let whole = *bytes;
    codec::take::<&[u8]>(bytes)?;
    // A plain file's attributes are encoded as its record is.
    let is_plain = !bytes.is_empty() && Packed(bytes).is_plain_file();
    match is_plain.then(|| Packed::skip_file(bytes)).flatten() {
        Some(rest) => *bytes = rest,
        None => _ = codec::take::<Attributes>(bytes)?,
    }
    Ok(&whole[..whole.len() - bytes.len()])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Answer, Entry, Kind, Lease, Reply};

    fn entry(number: u64) -> Entry {
        let attributes = Attributes {
            kind: [Kind::File, Kind::Directory, Kind::Symlink][number as usize % 3],
            id: number << 40,
            size: number,
            mode: 0o644,
            owner: 0,
            group: number as u32 & 1,
            mtime_ms: 1000,
            ctime_ms: 1000 - (number & 2),
            version: (number << 40) + (number & 4),
            lease: (number & 8 != 0).then_some(Lease { token: number, remaining_ms: 500 }),
        };
        Entry { name: "n".repeat(1 + 5 * number as usize), attributes }
    }

    #[test]
    fn entries_of_every_shape_pass_from_a_part_to_a_page_and_a_short_part_is_refused() {
        let entries = Vec::from_iter((0..48).map(entry));
        let range = ListedRange { start: "a".into(), end: None, entries: entries.clone() };
        let part = codec::encode(&Reply::PagePart(vec![range]));
        let page = encode_page(&split_page_part(&part).unwrap().unwrap()[0].entries, true);
        assert_eq!(page, codec::encode(&Reply::Ok(Answer::Page { entries, more: true })));
        assert_eq!(split_page_part(&page), Ok(None));
        assert!((1..part.len()).all(|length| split_page_part(&part[..length]).is_err()));
    }
}
