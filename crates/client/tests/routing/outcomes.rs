//! What the caller is told when an operation is given up.

use gridlog_client::Failure;
use gridlog_client::api::{self, Op, Redirect, Reply};
use gridlog_client::routing::RouteCache;
use gridlog_protocol::Time;

use crate::script::Sent::*;
use crate::script::*;

const NEEDS_HOME: Reply = Reply::Redirect(Redirect::NeedsHome);

fn cache() -> RouteCache {
    cache_of([slice("/v", &[("", 1), ("m", 2)])])
}

#[test]
fn a_write_whose_redirects_were_stored_fails_as_its_last_attempt_does() {
    for failure in [Failure::Overloaded, Failure::Unknown, Failure::SessionExpired] {
        let op = create("/v/a");
        let mut script = Script::new(&cache(), op);
        script.expect(Write(1), op, NEEDS_HOME);
        script.expect_request(Transaction(vec![1, home()]), op);
        script.deliver(Err(failure));
        assert_eq!(script.outcome(), Err(failure));
    }
}

#[test]
fn a_numbered_write_keeps_its_number_and_its_home_through_every_step() {
    let op = create("/v/a");
    let mut script = Script::numbered(&RouteCache::default(), op, Some(NUMBER));
    script.expect(Numbered(Write(home()).into()), op, MISROUTED);
    script.expect(Read(home()), ask_routes("/v/a"), routes([slice("/v", &[("", 1)])]));
    let (sent, command) = script.send();
    assert_eq!(sent, Numbered(Transaction(vec![home(), 1]).into()));
    assert!(api::decode_command(&command).unwrap().1.is_anchored);
}

#[test]
fn a_numbered_write_is_in_doubt_once_it_has_been_redirected() {
    for (is_redirected, expected) in [(false, Failure::Overloaded), (true, Failure::Unknown)] {
        let mut script = Script::numbered(&cache(), create("/v/a"), Some(NUMBER));
        script.send();
        if is_redirected {
            script.reply(NEEDS_HOME);
            script.send();
        }
        script.deliver(Err(Failure::Overloaded));
        assert_eq!(script.outcome(), Err(expected));
    }
}

#[test]
fn a_read_that_is_sent_as_a_write_is_never_in_doubt() {
    let op = Op::QuotaGet { path: "/v" };
    let mut script = Script::numbered(&cache(), op, Some(NUMBER));
    script.expect(Read(home()), op, NEEDS_HOME);
    script.expect_request(LoggedRead(vec![home()]), op);
    script.deliver(Err(Failure::Unavailable));
    script.expect_request(Transaction(vec![home()]), op);
    script.deliver(Err(Failure::SessionExpired));
    script.expect_request(Transaction(vec![home()]), op);
    script.now = Time(0) + TIMEOUT;
    script.deliver(Err(Failure::Unknown));
    assert_eq!(script.outcome(), Err(Failure::Unavailable));
}

/// A rename that has sent its first split.
fn splitting() -> Script {
    let mut script = Script::new(&cache(), rename("/v/a", "/v/x"));
    script.send();
    script.reply(Reply::Redirect(Redirect::NeedsSplit));
    for _ in 0..2 {
        script.send();
        script.reply(routes([slice("/v", &[("", 1), ("m", 2)])]));
    }
    assert_eq!(script.send().0, Transaction(vec![home(), 1]));
    script
}

#[test]
fn a_split_with_an_unknown_outcome_leaves_no_doubt_about_its_rename() {
    let mut script = splitting();
    script.now = Time(0) + TIMEOUT;
    script.deliver(Err(Failure::Unknown));
    assert_eq!(script.outcome(), Err(Failure::Unavailable));
}

#[test]
fn a_rename_that_needs_room_in_a_full_table_is_overloaded() {
    let mut script = splitting();
    script.reply(Reply::Redirect(Redirect::TableFull));
    assert_eq!(script.outcome(), Err(Failure::Overloaded));
}

#[test]
fn endless_redirects_slow_down_and_end_at_the_one_deadline() {
    let endless =
        [(Redirect::Busy, Failure::Overloaded), (Redirect::Misrouted, Failure::Unavailable)];
    for (redirect, failure) in endless {
        let (mut script, mut requests) = (Script::new(&cache(), create("/v/a")), 0);
        let outcome = loop {
            match script.try_send() {
                Ok(_) => script.reply(Reply::Redirect(redirect)),
                Err(outcome) => break outcome,
            }
            requests += 1;
        };
        assert_eq!((outcome, script.now), (Err(failure), Time(0) + TIMEOUT));
        assert!(requests < 500, "{requests} requests in {TIMEOUT:?}");
    }
}

#[test]
fn an_undelete_from_a_wide_volume_takes_only_its_entrys_holders_if_the_home_can_name_them() {
    let op = Op::Undelete { to: "/v/d", id: 7 };
    for (answer, is_narrow) in
        [(Some(holders(&[9])), true), (Some(Reply::Err(api::Error::Invalid)), false), (None, false)]
    {
        let mut script = Script::new(&cache(), op);
        script.send();
        script.reply(Reply::Redirect(Redirect::NeedsHolders));
        script.expect(Read(home()), Op::Holders { path: "/v" }, holders(&Vec::from_iter(1..=600)));
        script.expect_request(Read(home()), Op::TrashHolders { path: "/v", id: 7 });
        match answer {
            Some(answer) => script.reply(answer),
            None => script.deliver(Err(Failure::Denied)),
        }
        let Transaction(participants) = script.send().0 else { panic!() };
        assert_eq!(participants.len(), if is_narrow { 3 } else { 601 });
    }
}

#[test]
fn a_valid_operation_with_too_many_participants_is_overloaded_and_not_invalid() {
    let op = Op::Delete { path: "/v/d", if_version: None, token: None };
    let mut script = Script::new(&cache(), op);
    script.expect(Write(1), op, Reply::Redirect(Redirect::NeedsHolders));
    script.expect(Read(home()), Op::Holders { path: "/v/d" }, holders(&Vec::from_iter(1..=800)));
    script.send();
    script.deliver(Err(Failure::Invalid));
    assert_eq!(script.outcome(), Err(Failure::Overloaded));

    let list = Op::List { path: "/v", after: None, limit: None };
    let mut script = Script::new(&cache(), list);
    script.expect(Read(1), list, Reply::Redirect(Redirect::SpansRanges));
    script.send();
    script.deliver(Err(Failure::Invalid));
    assert_eq!(script.outcome(), Err(Failure::Overloaded));

    let mut script = Script::new(&cache(), op);
    script.send();
    script.deliver(Err(Failure::Invalid));
    assert_eq!(script.outcome(), Err(Failure::Invalid));
}

#[test]
fn a_transaction_that_is_refused_for_its_copies_is_not_called_invalid() {
    let names = Vec::from_iter((0..128).map(|number| format!("{number:03}")));
    let mut ranges = Vec::from_iter(names.iter().map(String::as_str).zip(1..));
    ranges[0].0 = "";
    let cache = cache_of([slice("/v", &ranges)]);
    for (length, failure) in [(1, Failure::Invalid), (245, Failure::Overloaded)] {
        let path = |name| format!("/v/{name}{0}/{0}", "x".repeat(length));
        let mut txn = gridlog_client::api::Txn::default();
        for pair in names.chunks(2) {
            txn.push(rename(&path(&pair[0]), &path(&pair[1])));
        }
        let mut script = Script::numbered(&cache, txn.op(), Some(NUMBER));
        script.send();
        script.deliver(Err(Failure::Invalid));
        assert_eq!(script.outcome(), Err(failure));
    }
}
