//! Joins a page of a split directory from the parts that its owners gave at one log position.

use gridlog_metadata::api::{Answer, ListedRange, MAX_PAGE_ENTRIES, Outcome, Reply, decode_reply};
use gridlog_protocol::codec::Malformed;

use crate::decode_parts;

#[derive(Debug, PartialEq, Eq)]
pub enum Joined {
    /// The answer, and how many of the parts, counted from the first, it took.
    Whole(Outcome, usize),
    /// None of the parts has the range that holds this name, and the page needs it.
    Gap(String),
}

/// Joins the result of one logged read. The parts of different reads must never be combined, since
/// the directory may have changed between them.
pub fn join(result: &[u8], after: Option<&str>, limit: Option<u32>) -> Result<Joined, Malformed> {
    let mut ranges = Vec::new();
    for (index, part) in decode_parts(result)?.into_iter().enumerate() {
        match decode_reply(part)? {
            Reply::Ok(answer) => return Ok(Joined::Whole(Ok(answer), index + 1)),
            Reply::Err(error) => return Ok(Joined::Whole(Err(error), index + 1)),
            Reply::PagePart(listed) => ranges.extend(listed.into_iter().map(|it| (it, index + 1))),
            Reply::Redirect(_) | Reply::PartlyImported(..) => {}
        }
    }
    let limit = limit.map_or(MAX_PAGE_ENTRIES, |limit| limit.min(MAX_PAGE_ENTRIES));
    Ok(join_ranges(ranges, after.unwrap_or_default().into(), limit as usize))
}

fn join_ranges(mut ranges: Vec<(ListedRange, usize)>, mut cursor: String, limit: usize) -> Joined {
    ranges.sort_unstable_by(|(a, _), (b, _)| a.start.cmp(&b.start));
    let (mut entries, mut parts_used) = (Vec::new(), 0);
    for (range, part) in ranges {
        if range.start > cursor {
            break;
        }
        if range.end.as_ref().is_some_and(|end| *end <= cursor) {
            continue;
        }
        entries.extend(range.entries);
        parts_used = parts_used.max(part);
        // Only an entry beyond the limit shows that there is more, since later ranges may be empty.
        let more = entries.len() > limit;
        match range.end {
            Some(end) if !more => cursor = end,
            _ => {
                entries.truncate(limit);
                return Joined::Whole(Ok(Answer::Page { entries, more }), parts_used);
            }
        }
    }
    Joined::Gap(cursor)
}
