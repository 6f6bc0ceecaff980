//! The `quota_get` of a split directory, as one logged read.

use gridlog_client::Failure;
use gridlog_client::api::{Answer, Op, Quota, Redirect, Reply};
use gridlog_client::routing::RouteCache;
use gridlog_protocol::PartitionId;

use crate::script::Sent::*;
use crate::script::*;

const QUOTA_GET: Op<'_> = Op::QuotaGet { path: "/v" };

fn quota(names: Option<u64>, used_names: u64) -> Quota {
    Quota { names, bytes: None, used_names, used_bytes: 10 * used_names }
}

fn part_of_home(holders: &[u16]) -> Reply {
    let holders = holders.iter().copied().map(PartitionId).collect();
    Reply::QuotaPart { quota: quota(Some(100), 0), holders }
}

fn part_of_holder(used_names: u64) -> Reply {
    Reply::QuotaPart { quota: quota(None, used_names), holders: Default::default() }
}

/// A cache whose first `quota_get` has shown it that the holders are 1 and 2.
fn cache() -> RouteCache {
    let cache = cache_of([slice("/v", &[("", 1), ("m", 2)])]);
    let mut script = Script::new(&cache, QUOTA_GET);
    script.expect(Read(home()), QUOTA_GET, Reply::Redirect(Redirect::NeedsHome));
    script.expect_request(LoggedRead(vec![home()]), QUOTA_GET);
    script.reply_in_parts(&[part_of_home(&[1, 2])]);
    script.expect_request(LoggedRead(vec![home(), 1, 2]), QUOTA_GET);
    cache
}

#[test]
fn once_the_holders_are_known_one_logged_read_gives_the_sum_of_their_parts() {
    let mut script = Script::new(&cache(), QUOTA_GET);
    script.expect_request(LoggedRead(vec![home(), 1, 2]), QUOTA_GET);
    script.reply_in_parts(&[part_of_home(&[1, 2]), part_of_holder(3), part_of_holder(4)]);
    assert_eq!(script.outcome(), Ok(Reply::Ok(Answer::Quota(quota(Some(100), 7)))));
}

#[test]
fn parts_that_lack_a_new_holder_give_no_answer_and_the_next_read_asks_it() {
    let cache = cache();
    let mut script = Script::new(&cache, QUOTA_GET);
    script.expect_request(LoggedRead(vec![home(), 1, 2]), QUOTA_GET);
    script.reply_in_parts(&[part_of_home(&[1, 2, 3]), part_of_holder(3), part_of_holder(4)]);
    script.expect_request(Transaction(vec![home()]), QUOTA_GET);
    assert_eq!(first_attempt(&cache, QUOTA_GET), LoggedRead(vec![home(), 1, 2, 3]));
}

/// The count of a directory with too many holders for a read has been refused, as it is while the log is full.
fn refused_count() -> Script {
    let mut script = Script::new(&cache(), QUOTA_GET).rerouting();
    script.expect_request(LoggedRead(vec![home(), 1, 2]), QUOTA_GET);
    script.reply_in_parts(&[part_of_home(&Vec::from_iter(1..=20))]);
    script.expect_request(Transaction(vec![home()]), QUOTA_GET);
    script.deliver(Err(Failure::Unavailable));
    script.expect_request(LoggedRead(vec![home()]), QUOTA_GET);
    script
}

#[test]
fn a_count_that_is_refused_gives_way_to_a_read_of_all_the_holders() {
    let (mut script, holders) = (refused_count(), Vec::from_iter(1..=21));
    script.reply_in_parts(&[part_of_home(&holders)]);
    script.expect_request(LoggedRead([&[home()], &holders[..]].concat()), QUOTA_GET);
    script.reply_in_parts(&[vec![part_of_home(&holders)], vec![part_of_holder(2); 21]].concat());
    assert_eq!(script.outcome(), Ok(Reply::Ok(Answer::Quota(quota(Some(100), 42)))));
}

#[test]
fn if_that_read_is_refused_too_the_next_count_is_the_last() {
    let mut script = refused_count();
    script.deliver(Err(Failure::Unavailable));
    script.expect_request(Transaction(vec![home()]), QUOTA_GET);
    script.deliver(Err(Failure::Unavailable));
    assert_eq!(script.outcome(), Err(Failure::Unavailable));
}
