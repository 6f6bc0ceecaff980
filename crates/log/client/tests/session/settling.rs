//! A write that was given up can run until its session is closed.

use gridlog_log_client::{Call, Failure};
use gridlog_protocol::{ClientId, Seq};

use crate::world::{Fate, Health, WRITE, World};

#[test]
fn settling_closes_a_session_only_if_it_has_a_write_in_doubt() {
    let mut world = World::new();
    world.stuck = Some((ClientId(1), Seq(2)));
    world.call(WRITE).0.unwrap();
    world.call(Call::Settle).0.unwrap();
    assert_eq!(world.closed, []);

    assert_eq!(world.call(WRITE).0, Err(Failure::Unknown));
    world.call(Call::Settle).0.unwrap();
    assert!(world.closed.contains(&ClientId(1)));
    world.call(WRITE).0.unwrap();
    assert_eq!(world.attempts.last().unwrap().client, ClientId(2));
}

#[test]
fn settling_fails_until_a_close_has_been_answered() {
    let mut world = World::new();
    world.stuck = Some((ClientId(1), Seq(1)));
    assert_eq!(world.call(WRITE).0, Err(Failure::Unknown));
    world.set_all(Health::CutOff);
    for _ in 0..2 {
        assert_eq!(world.call(Call::Settle).0, Err(Failure::Unavailable));
    }
}

#[test]
fn settling_waits_for_the_sessions_other_writes() {
    let mut world = World::new();
    world.stuck = Some((ClientId(1), Seq(1)));
    assert_eq!(world.call(WRITE).0, Err(Failure::Unknown));
    world.otherwise = Fate::Answered(50);
    let (slow, settle) = (world.submit(WRITE), world.submit(Call::Settle));
    world.run_until(|it| !it.closed.is_empty());
    assert!(world.outcomes[&slow].is_ok());
    world.run_until(|it| it.outcomes.contains_key(&settle));
    assert!(world.outcomes[&settle].is_ok());
}

#[test]
fn a_cancelled_write_is_not_sent_again_and_is_settled_too() {
    let mut world = World::new();
    world.stuck = Some((ClientId(1), Seq(1)));
    world.submit(WRITE);
    world.run_until(|it| !it.attempts.is_empty());
    world.submit(WRITE);
    world.session.cancel_writes(|_| true);
    world.call(Call::Settle).0.unwrap();
    world.run_for(5000);
    assert_eq!(world.attempts.len(), 1);
    assert!(world.closed.contains(&ClientId(1)));
}
