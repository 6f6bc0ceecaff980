//! Pages that span ranges.

use gridlog_client::api::{
    Answer, Attributes, Entry, Kind, ListedRange, MAX_EXTRA_ROUTE_BYTES, Op, Redirect, Reply,
    Wanted,
};

use crate::script::Sent::*;
use crate::script::*;

const LIST: Op = Op::List { path: "/v", after: None, limit: Some(2) };
const RANGES: [(&str, u16); 4] = [("", 1), ("g", 2), ("n", 3), ("t", 4)];

fn entries(names: &str) -> Vec<Entry> {
    let (id, size, mode, owner, group, mtime_ms, ctime_ms, version, lease) = Default::default();
    let attributes = Attributes {
        kind: Kind::File,
        id,
        size,
        mode,
        owner,
        group,
        mtime_ms,
        ctime_ms,
        version,
        lease,
    };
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
    script.reply_in_parts(parts);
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
    script.expect(
        Read(home()),
        Op::Routes { path: "/v", after: Some("g"), extra_bytes: MAX_EXTRA_ROUTE_BYTES },
        routes([moved]),
    );
    answer(&mut script, &[1, 2, 9], &[part(0, "a"), part(2, "nop"), part(1, "g")]);
    assert_eq!(script.outcome(), Ok(page("ag", true)));
}

/// Twenty owners, each with the names that start with one letter. Only all of them reach the page.
fn among_many_owners() -> Script {
    let starts: Vec<_> = (0..20).map(letter).collect();
    let ranges: Vec<_> = starts.iter().map(String::as_str).zip(1..).collect();
    let mut script = Script::new(&cache_of([slice("/v", &ranges)]), LIST);
    script.expect(Read(1), LIST, Reply::Redirect(Redirect::SpansRanges));
    for owners in [2, 8] {
        let parts = (0..owners).map(|index| Reply::PagePart(vec![lettered(index, Vec::new())]));
        answer(&mut script, &Vec::from_iter(1..=owners.into()), &Vec::from_iter(parts));
    }
    script
}

fn letter(index: u8) -> String {
    if index == 0 { String::new() } else { char::from(b'a' + index).into() }
}

fn lettered<Entries>(index: u8, entries: Entries) -> ListedRange<Entries> {
    ListedRange { start: letter(index), end: (index < 19).then(|| letter(index + 1)), entries }
}

/// Answers for all twenty owners, of which those from the tenth on have `count` entries each.
#[track_caller]
fn answer_all(script: &mut Script, wanted: Option<Wanted<'_>>, count: usize) {
    let (path, after, limit) = ("/v", None, Some(2));
    let query = wanted.map_or(LIST, |wanted| Op::ListPart { path, after, limit, wanted });
    script.expect_request(LoggedRead((1..=20).collect()), query);
    let part = |index| match (wanted, if index < 9 { 0 } else { count }) {
        (Some(Wanted::Counts), count) => Reply::PageCounts(vec![lettered(index, count)]),
        (Some(Wanted::RangesBefore(end)), _) if *letter(index) >= *end => Reply::PagePart(vec![]),
        (_, count) => Reply::PagePart(vec![lettered(index, entries(&letter(index).repeat(count)))]),
    };
    script.reply_in_parts(&Vec::from_iter((0..20).map(part)));
}

#[test]
fn many_owners_count_first_and_then_send_only_the_ranges_near_the_page() {
    let mut script = among_many_owners();
    answer_all(&mut script, Some(Wanted::Counts), 2);
    answer_all(&mut script, Some(Wanted::RangesBefore("m")), 1);
    assert_eq!(script.outcome(), Ok(page("jk", true)));
}

#[test]
fn owners_count_again_if_the_entries_that_they_counted_have_been_deleted() {
    let mut script = among_many_owners();
    answer_all(&mut script, Some(Wanted::Counts), 6);
    answer_all(&mut script, Some(Wanted::RangesBefore("k")), 0);
    answer_all(&mut script, Some(Wanted::Counts), 0);
    answer_all(&mut script, None, 0);
    assert_eq!(script.outcome(), Ok(page("", false)));
}

#[test]
fn a_page_does_without_a_dead_owner_that_it_does_not_need() {
    let mut script = spanning().rerouting();
    answer(&mut script, &[1, 2], &[part(0, "a"), part(1, "")]);
    script.expect_request(LoggedRead(vec![1, 2, 3, 4]), LIST);
    script.deliver(Err(gridlog_client::Failure::Unavailable));

    script.expect(Read(1), LIST, Reply::Redirect(Redirect::SpansRanges));
    answer(&mut script, &[1], &[part(0, "a")]);
    answer(&mut script, &[1, 2], &[part(0, "a"), part(1, "")]);
    answer(&mut script, &[1, 2, 3], &[part(0, "a"), part(1, ""), part(2, "no")]);
    assert_eq!(script.outcome(), Ok(page("an", true)));
}
