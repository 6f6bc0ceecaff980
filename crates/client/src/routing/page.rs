//! Joins a page of a split directory from the parts that its owners gave at one log position.
//!
//! An owner cannot know how much the others have, so each sends up to a whole page. From many owners
//! that would be more than a logged read may carry. So those are first asked to count their entries,
//! and then only for the ranges that the page needs.

use gridlog_metadata::api::{
    Answer, COUNTED_PAGES, FullEntry, ListedRange, MAX_PAGE_ENTRIES, Op, Reply, Wanted,
    decode_reply, encode_page, split_page_part,
};
use gridlog_protocol::Participants;
use gridlog_protocol::codec::{self, Malformed};

use super::Limits;
use crate::decode_parts;

/// Whole pages of the longest names from this many owners fit in one logged read.
pub const MOST_OWNERS_WITHOUT_COUNTS: usize = 16;

/// A page that spans ranges, whose attempts are logged reads.
#[derive(Debug)]
pub struct Page {
    pub owners: Participants,
    /// What counts have shown since the last gap.
    pub extent: Option<Extent>,
}

/// Which ranges a page needs.
#[derive(Debug, PartialEq, Eq)]
pub enum Extent {
    Before(String),
    All,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Joined {
    /// The encoded outcome, and how many of the parts, counted from the first, it took.
    Whole(Vec<u8>, usize),
    /// The parts were counts.
    Counted(Extent),
    /// None of the parts has the range that holds this name, and the page needs it.
    Gap(String),
}

/// What a plain or a full list asks for.
#[derive(Clone, Copy)]
pub struct Listing<'a> {
    pub path: &'a str,
    pub after: Option<&'a str>,
    limit: Option<u32>,
    is_full: bool,
}

impl<'a> Listing<'a> {
    pub fn of(op: Op<'a>) -> Option<Listing<'a>> {
        let (Op::List { path, after, limit } | Op::ListFull { path, after, limit }) = op else {
            return None;
        };
        Some(Listing { path, after, limit, is_full: matches!(op, Op::ListFull { .. }) })
    }
}

impl Page {
    /// What to ask the owners next, for the operation `list`.
    pub fn query<'a>(&'a self, list: Op<'a>, limits: Limits) -> Op<'a> {
        let Listing { path, after, limit, is_full } =
            Listing::of(list).expect("only a list has pages");
        let wanted = match &self.extent {
            Some(Extent::Before(name)) => Wanted::RangesBefore(name),
            None if self.owners.len() > limits.most_owners_without_counts => Wanted::Counts,
            Some(Extent::All) | None => return list,
        };
        match is_full {
            true => Op::ListFullPart { path, after, limit, wanted },
            false => Op::ListPart { path, after, limit, wanted },
        }
    }
}

/// Joins the result of one logged read. The parts of different reads must never be combined, since
/// the directory may have changed between them.
pub fn join(result: &[u8], listing: Listing<'_>) -> Result<Joined, Malformed> {
    let Listing { after, limit, is_full, .. } = listing;
    let (mut listed, mut listed_fully, mut counted) = (Vec::new(), Vec::new(), Vec::new());
    for (part, number) in decode_parts(result)?.into_iter().zip(1..) {
        if let Some(ranges) = split_page_part(part)? {
            listed.extend(ranges.into_iter().map(|it| (it, number)));
            continue;
        }
        match decode_reply(part)? {
            Reply::Ok(_) | Reply::Err(_) => return Ok(Joined::Whole(part.into(), number)),
            Reply::FullPagePart(ranges) => {
                listed_fully.extend(ranges.into_iter().map(|it| (it, number)))
            }
            Reply::PageCounts(ranges) => counted.extend(ranges.into_iter().map(|it| (it, number))),
            Reply::Redirect(_)
            | Reply::PagePart(_)
            | Reply::PartlyImported(..)
            | Reply::QuotaPart { .. }
            | Reply::Unfinished { .. }
            | Reply::Queues(_)
            | Reply::NeedsParticipants { .. } => {}
        }
    }
    let after = after.unwrap_or_default();
    let limit = limit.map_or(MAX_PAGE_ENTRIES, |limit| limit.min(MAX_PAGE_ENTRIES)) as usize;
    Ok(match counted.is_empty() {
        true if is_full => {
            let places = |entry: &FullEntry| entry.places(limit);
            let page =
                |entries, more| codec::encode(&Reply::Ok(Answer::FullPage { entries, more }));
            join_entries(consecutive(listed_fully, after), after, limit, places, page)
        }
        true => {
            let page = |entries: Vec<_>, more| encode_page(&entries, more);
            join_entries(consecutive(listed, after), after, limit, |_| 1, page)
        }
        false => find_extent(consecutive(counted, after), after, limit),
    })
}

/// Each range has the number of the part that it came in.
type Ranges<Entries> = Vec<(ListedRange<Entries>, usize)>;

/// The range that holds `after`, and those that follow it without a gap.
fn consecutive<Entries>(mut ranges: Ranges<Entries>, after: &str) -> Ranges<Entries> {
    ranges.retain(|(range, _)| range.end.as_deref().is_none_or(|end| after < end));
    ranges.sort_unstable_by(|(a, _), (b, _)| a.start.cmp(&b.start));
    let has_first = ranges.first().is_some_and(|(first, _)| *first.start <= *after);
    let joins = ranges.windows(2).take_while(|it| it[0].0.end.as_ref() == Some(&it[1].0.start));
    ranges.truncate(if has_first { 1 + joins.count() } else { 0 });
    ranges
}

/// `places` says how many entries one counts for, and `page` encodes the answer.
fn join_entries<E>(
    ranges: Ranges<Vec<E>>,
    after: &str,
    limit: usize,
    places: impl Fn(&E) -> usize,
    page: impl FnOnce(Vec<E>, bool) -> Vec<u8>,
) -> Joined {
    let (mut entries, mut taken, mut parts_used) = (Vec::new(), 0, 0);
    let mut cursor = after.to_owned();
    for (range, part) in ranges {
        entries.extend(range.entries.into_iter().take_while(|entry| {
            taken += places(entry);
            taken <= limit
        }));
        parts_used = parts_used.max(part);
        // Only an entry beyond the limit shows that there is more, since later ranges may be empty.
        let more = taken > limit;
        match range.end {
            Some(end) if !more => cursor = end,
            _ => return Joined::Whole(page(entries, more), parts_used),
        }
    }
    Joined::Gap(cursor)
}

fn find_extent(ranges: Ranges<usize>, after: &str, limit: usize) -> Joined {
    let (mut entries, mut cursor) = (0, after.to_owned());
    for (range, _) in ranges {
        let Some(end) = range.end else { return Joined::Counted(Extent::All) };
        (entries, cursor) = (range.entries.saturating_add(entries), end);
        if entries / COUNTED_PAGES > limit {
            break;
        }
    }
    if entries > limit { Joined::Counted(Extent::Before(cursor)) } else { Joined::Gap(cursor) }
}
