//! Imports into a split volume.

use gridlog_client::Failure;
use gridlog_client::api::{self, Answer, CallId, Error, Imported, Redirect, Reply};
use gridlog_client::routing::RouteCache;
use gridlog_metadata::{ImportBatch, NewEntry};
use gridlog_protocol::codec;
use gridlog_protocol::wire::frontend::MAX_COMMAND_BYTES;

use crate::script::Sent::*;
use crate::script::*;

fn cache() -> RouteCache {
    cache_of([slice("/v", &[("", 1), ("m", 2)]), slice("/v/s", &[("", 1), ("m", 3)])])
}

/// Paths that end in a slash are directories.
fn batch(paths: &[&str]) -> ImportBatch {
    let mut batch = ImportBatch::new("/v");
    for path in paths {
        let (directory, name) = path.trim_end_matches('/').rsplit_once('/').unwrap();
        let entry =
            if path.ends_with('/') { NewEntry::directory(name) } else { NewEntry::file(name, 1) };
        assert!(batch.push(directory, entry));
    }
    batch
}

fn created(created: u32) -> Imported {
    Imported { created, ..Imported::default() }
}

#[test]
fn an_import_goes_on_in_order_from_where_each_partition_stopped() {
    let all = batch(&["/v/a", "/v/x/", "/v/x/1", "/v/x/2", "/v/x/3", "/v/b", "/v/z"]);
    let mut script = Script::new(&cache(), all.op());
    let partly = |count, redirect| Reply::PartlyImported(created(count), Some(redirect));
    script.expect(Write(1), all.op(), partly(1, Redirect::Misrouted));
    let run = batch(&["/v/x/", "/v/x/1", "/v/x/2", "/v/x/3"]);
    script.expect(Write(2), run.op(), partly(2, Redirect::NeedsHome));
    let whole = |imported| Reply::Ok(Answer::Imported(imported));
    script.expect(Transaction(vec![2, home()]), batch(&["/v/x/2"]).op(), whole(created(1)));
    script.expect(Write(2), batch(&["/v/x/3"]).op(), whole(Imported { skipped: 1, ..created(0) }));
    let stopped = Some(Error::QuotaExceeded);
    script.expect(Write(1), batch(&["/v/b"]).op(), whole(Imported { stopped, ..created(0) }));
    assert_eq!(script.outcome(), Ok(whole(Imported { created: 4, skipped: 1, stopped })));
}

#[test]
fn an_import_that_has_created_something_never_says_that_nothing_was_done() {
    let all = batch(&["/v/a", "/v/z"]);
    let mut script = Script::new(&cache(), all.op());
    script.expect(Write(1), all.op(), Reply::PartlyImported(created(1), None));
    script.send();
    script.deliver(Err(Failure::Overloaded));
    assert_eq!(script.outcome(), Err(Failure::Unknown));
}

#[test]
fn a_numbered_import_uses_its_number_at_the_home_partition_and_then_names_its_session() {
    let all = batch(&["/v/a", "/v/z"]);
    let mut script = Script::numbered(&cache(), all.op(), Some(NUMBER));
    let (sent, command) = script.send();
    assert_eq!(sent, Numbered(Write(home()).into()));
    let (op, options) = api::decode_command(&command).unwrap();
    assert_eq!((op, options.call), (all.op(), Some(NUMBER.call)));
    script.reply(MISROUTED.for_call(NUMBER.call));

    let session = Some(NUMBER.identity.client.0);
    let later = api::Options { on_behalf_of: session, ..Default::default() };
    let last = batch(&["/v/z"]);
    for (route, rest, outcome) in [
        (Write(1), &all, Ok(Reply::Redirect(Redirect::Busy))),
        (Write(1), &all, Ok(Reply::PartlyImported(created(1), None))),
        (Write(2), &last, Err(Failure::Denied)),
    ] {
        let (sent, command) = script.send();
        assert_eq!((sent, api::decode_command(&command)), (route, Ok((rest.op(), later))));
        assert_eq!(api::on_behalf_of(&command), session);
        script.deliver(outcome.map(|reply| codec::encode(&reply)));
    }
    assert_eq!(script.outcome(), Err(Failure::SessionExpired));
}

#[test]
fn only_the_call_that_began_a_numbered_import_goes_on_with_it() {
    let all = batch(&["/v/a", "/v/z"]);
    let partly = Reply::PartlyImported(created(1), Some(Redirect::Misrouted));
    for reply in [MISROUTED, Reply::Redirect(Redirect::Busy), partly] {
        for stored in [reply.clone().for_call(CallId(1)), reply] {
            let mut script = Script::numbered(&cache(), all.op(), Some(NUMBER));
            script.expect(Numbered(Write(home()).into()), all.op(), stored);
            assert_eq!(script.outcome(), Err(Failure::ImportBegun));
        }
    }
}

#[test]
fn the_fullest_batch_has_room_for_the_number_of_its_call() {
    let mut all = ImportBatch::new("/v");
    for length in (1..=200).rev() {
        while all.push("/v", NewEntry::file(&"x".repeat(length), 1)) {}
    }
    let (_, command) = Script::numbered(&cache(), all.op(), Some(NUMBER)).send();
    let mut later = codec::encode(&all.op());
    api::Options { on_behalf_of: Some(u64::MAX), ..Default::default() }.append_to(&mut later);
    assert!(command.len().max(later.len()) <= MAX_COMMAND_BYTES);
}

#[test]
fn grouping_keeps_each_entry_behind_its_directory() {
    let all = batch(&["/v/z", "/v/s/", "/v/s/x/", "/v/a/", "/v/s/x/1", "/v/s/a", "/v/a/z"]);
    let grouped = cache().group_by_owner(&all);
    assert_eq!(grouped.first.op(), batch(&["/v/s/"]).op());
    let expected =
        [&["/v/a/", "/v/s/a", "/v/a/z"][..], &["/v/z"], &["/v/s/x/", "/v/s/x/1"]].map(batch);
    assert!(grouped.groups.iter().map(ImportBatch::op).eq(expected.iter().map(ImportBatch::op)));
}

#[test]
fn a_large_import_that_lacks_escrow_from_the_start_sends_the_home_partition_only_one_entry() {
    let paths = Vec::from_iter((100..200).map(|number| format!("/v/x{number}")));
    let paths = Vec::from_iter(paths.iter().map(String::as_str));
    let all = batch(&paths);
    let mut script = Script::new(&cache(), all.op());
    script.expect(Write(2), all.op(), Reply::Redirect(Redirect::NeedsHome));
    let one = Reply::Ok(Answer::Imported(created(1)));
    script.expect(Transaction(vec![2, home()]), batch(&paths[..1]).op(), one);
    script.expect_request(Write(2), batch(&paths[1..]).op());
}

/// A gateway gives a call at most 10 s, and a trip through the log takes about a millisecond at best.
#[test]
#[should_panic(expected = "unsorted-import-never-finishes")]
fn sending_an_import_again_gets_past_the_entries_that_exist_within_a_gateways_time() {
    const MOST_TRIPS: usize = 10_000;
    let paths = (0..16_000).map(|number| format!("/v/{}{number}", ["a", "x"][number % 2]));
    let paths = Vec::from_iter(paths);
    let all = batch(&Vec::from_iter(paths.iter().map(String::as_str)));
    let mut script = Script::new(&cache(), all.op());
    // No partition owns two entries in a row.
    let one = Imported { skipped: 1, ..created(0) };
    let has_ended = (0..MOST_TRIPS).any(|_| {
        script.try_send().map(|_| script.reply(Reply::PartlyImported(one, None))).is_err()
    });
    assert!(has_ended, "unsorted-import-never-finishes");
}
