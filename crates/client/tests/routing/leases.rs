//! The search for a leased file, while a shard is down.

use gridlog_client::Failure::Unavailable;
use gridlog_client::api::{Answer, Departure, LeaseAction, Op, Redirect, Reply, partition_of};
use gridlog_client::routing::RouteCache;
use gridlog_protocol::{PartitionId, Position};

use crate::script::Sent::{LoggedRead, Write};
use crate::script::{Script, home};

fn renew(path: &str) -> Op<'_> {
    Op::LeaseHeld { path, if_id: None, action: LeaseAction::Renew { token: 5, ttl_ms: None } }
}

fn located(path: Option<&str>, holders: &[u16], volumes: &[&str]) -> Reply {
    let departure = |&volume: &&str| Departure { volume: volume.into(), at: Position(9) };
    Reply::Ok(Answer::Located {
        path: path.map(Into::into),
        holders: holders.iter().copied().map(PartitionId).collect(),
        departures: volumes.iter().map(departure).collect(),
    })
}

/// A renewal that has missed its file, and to which the home partition has given `answer`.
fn search(answer: Reply) -> Script {
    let mut script = Script::new(&RouteCache::default(), renew("/v/f")).rerouting();
    script.expect(Write(home()), renew("/v/f"), Reply::Redirect(Redirect::Moved));
    expect(&mut script, &[home()], Some(answer));
    script
}

/// Without an answer, one of the partitions is on a dead shard.
#[track_caller]
fn expect(script: &mut Script, asked: &[u16], answer: Option<Reply>) {
    assert_eq!(script.send().0, LoggedRead(asked.into()));
    match answer {
        Some(answer) => script.reply_in_parts(&[answer]),
        None => script.deliver(Err(Unavailable)),
    }
}

#[test]
fn live_volumes_are_searched_before_a_dead_one_is_waited_for() {
    let [x, w, y] = ["x", "w", "y"].map(|volume| partition_of(volume).0);
    let mut script = search(located(None, &[], &["x", "w"]));
    expect(&mut script, &[x], None);
    expect(&mut script, &[w], Some(located(None, &[], &["y"])));
    expect(&mut script, &[y], Some(located(Some("/y/f"), &[], &[])));
    script.expect_request(Write(y), renew("/y/f"));
}

#[test]
fn a_file_is_found_on_a_live_holder_of_a_spread_volume() {
    let mut script = search(located(None, &[1, 2], &[]));
    expect(&mut script, &[home(), 1, 2], None);
    expect(&mut script, &[1], None);
    expect(&mut script, &[2], Some(located(Some("/v/g"), &[], &[])));
    script.expect_request(Write(home()), renew("/v/g"));
}

#[test]
fn a_lease_is_not_called_lost_while_a_holder_is_silent() {
    let mut script = search(located(None, &[1, 2], &["w"]));
    expect(&mut script, &[home(), 1, 2], None);
    expect(&mut script, &[partition_of("w").0], Some(located(None, &[], &[])));
    expect(&mut script, &[1], None);
    expect(&mut script, &[2], Some(located(None, &[], &[])));
    expect(&mut script, &[home(), 1, 2], None);
    assert_eq!(script.outcome(), Err(Unavailable));
}
