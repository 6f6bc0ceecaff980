//! Pages that span ranges.

use gridlog_client::api::{Answer, Attributes, Entry, Kind, ListedRange, Op, Redirect, Reply};
use gridlog_client::core::encode_parts;
use gridlog_protocol::codec;

use crate::script::Sent::*;
use crate::script::*;

const LIST: Op = Op::List { path: "/v", after: None, limit: Some(2) };
const RANGES: [(&str, u16); 4] = [("", 1), ("g", 2), ("n", 3), ("t", 4)];

fn entries(names: &str) -> Vec<Entry> {
    let (id, size, mode, owner, mtime_ms, version, lease) = Default::default();
    let attributes =
        Attributes { kind: Kind::File, id, size, mode, owner, mtime_ms, version, lease };
    names.chars().map(|name| Entry { name: name.into(), attributes }).collect()
}

/// The part of the owner of one of [`RANGES`]. Each letter of `names` is an entry.
fn part(range: usize, names: &str) -> Reply {
    let (start, end) = (RANGES[range].0.into(), RANGES.get(range + 1).map(|next| next.0.into()));
    Reply::PagePart(vec![ListedRange { start, end, entries: entries(names) }])
}

fn page(names: &str, more: bool) -> Reply {
    Reply::Ok(Answer::Page { entries: entries(names), more })
}

fn spanning() -> Script {
    let mut script = Script::new(&cache_of([slice("/v", &RANGES)]), LIST);
    script.expect(Read(1), LIST, Reply::Redirect(Redirect::SpansRanges));
    script
}

#[track_caller]
fn answer(script: &mut Script, owners: &[u16], parts: &[Reply]) {
    script.expect_request(LoggedRead(owners.into()), LIST);
    let parts: Vec<_> = parts.iter().map(codec::encode).collect();
    script.deliver(Ok(encode_parts(&parts.iter().map(Vec::as_slice).collect::<Vec<_>>())));
}

#[test]
fn a_page_is_joined_from_the_next_owners() {
    let mut script = spanning();
    answer(&mut script, &[1, 2], &[part(0, "a"), part(1, "ghi")]);
    assert_eq!(script.outcome(), Ok(page("ag", true)));
}

#[test]
fn empty_later_ranges_do_not_make_a_full_page_say_that_there_is_more() {
    let mut script = spanning();
    answer(&mut script, &[1, 2], &[part(0, "ab"), part(1, "")]);
    answer(&mut script, &[1, 2, 3, 4], &[part(0, "ab"), part(1, ""), part(2, ""), part(3, "")]);
    assert_eq!(script.outcome(), Ok(page("ab", false)));
}

#[test]
fn a_page_starts_again_and_keeps_nothing_from_an_earlier_position() {
    let mut script = spanning();
    answer(&mut script, &[1, 2], &[part(0, "a"), part(1, "")]);
    answer(&mut script, &[1, 2, 3, 4], &[part(0, ""), part(1, ""), part(2, ""), part(3, "z")]);
    assert_eq!(script.outcome(), Ok(page("z", false)));
}

#[test]
fn a_range_that_has_moved_is_not_passed_over() {
    let mut script = spanning();
    answer(&mut script, &[1, 2], &[part(0, "a"), part(2, "nop")]);
    let moved = slice("/v", &[("", 1), ("g", 9), ("n", 2)]);
    script.expect(Read(home()), Op::Routes { path: "/v", after: Some("g") }, routes([moved]));
    answer(&mut script, &[1, 2, 9], &[part(0, "a"), part(2, "nop"), part(1, "g")]);
    assert_eq!(script.outcome(), Ok(page("ag", true)));
}
