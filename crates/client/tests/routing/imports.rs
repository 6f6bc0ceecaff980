//! Imports into a split volume.

use gridlog_client::Failure;
use gridlog_client::api::{self, Answer, CallId, Error, Imported, Redirect, Reply};
use gridlog_client::routing::{CallerNumber, RouteCache, halves_of};
use gridlog_metadata::{ImportBatch, NewEntry};
use gridlog_protocol::wire::frontend::MAX_COMMAND_BYTES;
use gridlog_protocol::{PartitionId, codec};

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

fn whole(imported: Imported) -> Reply {
    Reply::Ok(Answer::Imported(imported))
}

fn needs(partitions: &[u16], misrouted: Option<u32>) -> Reply {
    let participants = partitions.iter().copied().map(PartitionId).collect();
    Reply::NeedsParticipants { participants, misrouted }
}

/// Has the batcher refuse the transaction with the cached owners, and then with the true ones.
fn too_wide(all: &ImportBatch, number: Option<CallerNumber>) -> Script {
    let mut script = Script::numbered(&cache(), all.op(), number);
    let how = |sent: Sent| if number.is_some() { Numbered(sent.into()) } else { sent };
    script.expect_request(how(Transaction(vec![home(), 1, 2])), all.op());
    script.deliver(Err(Failure::Invalid));
    script.expect(how(Write(home())), all.op(), needs(&[home(), 1, 2], None));
    script.expect_request(how(Transaction(vec![home(), 1, 2])), all.op());
    script.deliver(Err(Failure::Invalid));
    script
}

#[test]
fn an_import_for_several_owners_is_one_transaction_whose_result_the_home_partition_stores() {
    let all = batch(&["/v/a", "/v/x/", "/v/x/1", "/v/b"]);
    let mut script = Script::numbered(&cache(), all.op(), Some(NUMBER));
    let (sent, command) = script.send();
    assert_eq!(sent, Numbered(Transaction(vec![home(), 1, 2]).into()));
    let options = api::Options { is_anchored: true, is_atomic: true, ..Default::default() };
    assert_eq!(api::decode_command(&command), Ok((all.op(), options)));
    script.reply(needs(&[home(), 1, 4], Some(1)));
    script.expect(Read(home()), ask_routes("/v/x"), routes([slice("/v", &[("", 1), ("m", 4)])]));
    script.expect(Numbered(Transaction(vec![home(), 1, 4]).into()), all.op(), whole(created(4)));
    assert_eq!(script.outcome(), Ok(whole(created(4))));
}

const NEEDS_HOME: Reply = Reply::Redirect(Redirect::NeedsHome);

fn escrow(path: &str, names: u64) -> api::Op<'_> {
    api::Op::Escrow { path, names, bytes: names }
}

#[test]
fn an_import_for_one_owner_asks_for_escrow_without_its_entries() {
    let split = ["/v/s", "/v/s/t", "/v/su"].map(|it| slice(it, &[("", 1)]));
    let [s, t, su] = split;
    let cache = cache_of([slice("/v", &[("", 1)]), s, t, su]);
    let all = batch(&["/v/a", "/v/s/b", "/v/s/t/c/d", "/v/s/t/e", "/v/su/f"]);
    let mut script = Script::new(&cache, all.op());
    script.expect(Write(1), all.op(), NEEDS_HOME);
    script.expect(Transaction(vec![home(), 1]), escrow("/v/s/t/c", 5), DONE);
    script.expect(Transaction(vec![home(), 1]), escrow("/v/su/f", 5), DONE);
    script.expect(Write(1), all.op(), whole(created(5)));
    assert_eq!(script.outcome(), Ok(whole(created(5))));
}

#[test]
fn an_import_is_a_transaction_if_a_request_brings_too_little_escrow_or_is_not_known() {
    let all = batch(&["/v/x", "/v/y"]);
    let replies = [DONE, NEEDS_HOME, Reply::Err(Error::Invalid)].map(Ok);
    for outcome in replies.into_iter().chain([Err(Failure::Denied)]) {
        let mut script = Script::new(&cache(), all.op());
        script.expect(Write(2), all.op(), NEEDS_HOME);
        script.expect_request(Transaction(vec![home(), 2]), escrow("/v/x", 2));
        script.deliver(outcome.clone().map(|reply| codec::encode(&reply)));
        if outcome == Ok(DONE) {
            script.expect(Write(2), all.op(), NEEDS_HOME);
        }
        script.expect(Transaction(vec![home(), 2]), all.op(), whole(created(2)));
        assert_eq!(script.outcome(), Ok(whole(created(2))));
    }
}

#[test]
fn an_import_whose_one_owner_the_cache_lacked_is_no_transaction() {
    let all = batch(&["/v/x", "/v/y"]);
    let firsts =
        [(RouteCache::default(), home(), needs(&[home(), 4], Some(0))), (cache(), 2, MISROUTED)];
    for (cache, first, reply) in firsts {
        let mut script = Script::new(&cache, all.op());
        script.expect(Write(first), all.op(), reply);
        script.expect(Read(home()), ask_routes("/v/x"), routes([slice("/v", &[("", 4)])]));
        script.expect(Write(4), all.op(), MISROUTED);
        script.expect(Read(home()), ask_routes("/v/x"), routes([slice("/v", &[("", 5)])]));
        script.expect(Transaction(vec![home(), 5]), all.op(), whole(created(2)));
    }
}

#[test]
fn an_import_that_no_transaction_can_hold_is_refused_and_no_part_of_it_is_sent() {
    let mut script = too_wide(&batch(&["/v/a", "/v/z"]), None);
    assert_eq!(script.outcome(), Err(Failure::ImportTooWide));
    assert!(Failure::ImportTooWide.is_definite());
    assert_eq!(<&str>::from(Failure::ImportTooWide), "overloaded");
}

#[test]
fn a_numbered_import_is_refused_only_if_an_empty_one_has_used_up_its_number() {
    let (all, gone) = (batch(&["/v/a", "/v/z"]), Reply::Err(Error::NotFound));
    for (outcome, told) in [
        (Ok(whole(created(0))), Err(Failure::ImportTooWide)),
        // Another call with the number has got through meanwhile.
        (Ok(whole(created(2))), Ok(whole(created(2)))),
        (Ok(gone.clone()), Ok(gone)),
        // A late copy of the attempt that was redirected may still run.
        (Err(Failure::Overloaded), Err(Failure::Unknown)),
    ] {
        let mut script = too_wide(&all, Some(NUMBER));
        script.expect_request(Numbered(Write(home()).into()), batch(&[]).op());
        script.deliver(outcome.map(|reply| codec::encode(&reply)));
        assert_eq!(script.outcome(), told);
    }
}

#[test]
fn a_repeat_that_no_transaction_can_hold_gets_what_the_home_partition_has_stored() {
    let all = batch(&["/v/a", "/v/z"]);
    let partly = Reply::PartlyImported(created(1), Some(Redirect::Misrouted));
    for (stored, told) in [
        (whole(created(2)), Ok(whole(created(2)))),
        (whole(created(0)), Err(Failure::ImportTooWide)),
        // An older release has stored these, for an import of which any first part may have run.
        (partly.clone(), Err(Failure::SessionExpired)),
        (partly.for_call(CallId(1)), Err(Failure::SessionExpired)),
        (MISROUTED.for_call(CallId(1)), Err(Failure::SessionExpired)),
    ] {
        let mut script = Script::numbered(&cache(), all.op(), Some(NUMBER));
        script.expect_request(Numbered(Transaction(vec![home(), 1, 2]).into()), all.op());
        script.deliver(Err(Failure::Invalid));
        script.expect(Numbered(Write(home()).into()), all.op(), stored);
        assert_eq!(script.outcome(), told);
    }
}

#[test]
fn an_import_that_its_caller_has_left_empty_succeeds() {
    let none = batch(&[]);
    let mut script = Script::numbered(&cache(), none.op(), Some(NUMBER));
    script.expect(Numbered(Write(home()).into()), none.op(), whole(created(0)));
    assert_eq!(script.outcome(), Ok(whole(created(0))));
}

#[test]
fn the_fullest_batch_has_room_for_its_options() {
    let mut all = ImportBatch::new("/v");
    for length in (1..=200).rev() {
        while all.push("/v", NewEntry::file(&"x".repeat(length), 1)) {}
    }
    let (_, command) = Script::numbered(&cache(), all.op(), Some(NUMBER)).send();
    assert!(command.len() <= MAX_COMMAND_BYTES);
}

#[test]
fn the_halves_of_a_batch_keep_its_order_and_each_entrys_directory() {
    let [first, second] = halves_of(&batch(&["/v/x/", "/v/x/1", "/v/x/2", "/v/a", "/v/x/3"]));
    assert_eq!(first.op(), batch(&["/v/x/", "/v/x/1"]).op());
    assert_eq!(second.op(), batch(&["/v/x/2", "/v/a", "/v/x/3"]).op());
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
fn cutting_by_owner_keeps_the_order() {
    let parts = cache().cut_by_owner(&batch(&["/v/a/", "/v/a/z", "/v/z", "/v/s/a"]));
    let expected = [&["/v/a/", "/v/a/z"][..], &["/v/z"], &["/v/s/a"]].map(batch);
    assert!(parts.iter().map(ImportBatch::op).eq(expected.iter().map(ImportBatch::op)));
}

#[test]
fn an_import_in_no_order_takes_one_transaction() {
    let paths = Vec::from_iter((0..16_000).map(|it| format!("/v/{}{it}", ["a", "x"][it % 2])));
    let all = batch(&Vec::from_iter(paths.iter().map(String::as_str)));
    let mut script = Script::new(&cache(), all.op());
    script.expect(Transaction(vec![home(), 1, 2]), all.op(), whole(created(16_000)));
    assert_eq!(script.outcome(), Ok(whole(created(16_000))));
}
