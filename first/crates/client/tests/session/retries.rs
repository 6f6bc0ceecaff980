//! When a request goes again, and what its caller is told.

use gridlog_client::{Call, Failure, Full, Options};
use gridlog_cluster::Layout;
use gridlog_protocol::PartitionId;
use gridlog_protocol::frontend::{MAX_COMMAND_BYTES, Refusal};

use crate::world::Fate::{Answered, Lost, Refused};
use crate::world::{Fate, Health, READ, WRITE, World};

const OVERLOADED: Fate = Refused(Refusal::Overloaded, 1);

fn impatient() -> World {
    World::with(Layout::default(), Options { retry_refusals: false, ..Options::default() }, 0)
}

fn read(query: &[u8]) -> Call<'_> {
    Call::Read { partition: PartitionId(1), query }
}

#[test]
fn a_lost_write_goes_again_under_the_same_identity() {
    let mut world = World::new();
    world.script = [Lost, Lost].into();
    assert_eq!(world.call(WRITE).0.unwrap(), b"command");
    let [first, second, third] = world.attempts[..] else { panic!("{:?}", world.attempts) };
    assert_eq!(second.at_ms - first.at_ms, 200);
    assert!([second, third].iter().all(|it| (it.client, it.seq) == (first.client, first.seq)));
}

#[test]
fn a_write_whose_every_attempt_was_refused_did_not_happen() {
    let mut world = World::new();
    world.otherwise = Refused(Refusal::Overloaded, 0);
    assert_eq!(world.call(WRITE).0, Err(Failure::Overloaded));
    assert!((5..25).contains(&world.attempts.len()), "it backs off, but keeps trying");
}

#[test]
fn one_unanswered_attempt_makes_any_number_of_refusals_unknown() {
    for why in [Refusal::Overloaded, Refusal::Unavailable, Refusal::Invalid, Refusal::Denied] {
        for mut world in [World::new(), impatient()] {
            (world.script, world.otherwise) = ([Lost].into(), Refused(why, 1));
            assert_eq!(world.call(WRITE).0, Err(Failure::Unknown), "{why:?}");
        }
    }
}

#[test]
fn a_refusal_that_comes_after_the_resend_still_counts() {
    let mut world = impatient();
    (world.script, world.otherwise) = ([Refused(Refusal::Overloaded, 250)].into(), OVERLOADED);
    assert_eq!(world.call(WRITE).0, Err(Failure::Overloaded));
    assert!(world.attempts.len() > 1);
}

#[test]
fn again_is_retried_soon_and_leaves_the_write_in_doubt() {
    let mut world = impatient();
    world.script = [Refused(Refusal::Again, 1)].into();
    let (outcome, took_ms) = world.call(WRITE);
    assert!(outcome.is_ok() && took_ms < 20, "{outcome:?} after {took_ms} ms");
    (world.script, world.otherwise) = ([Refused(Refusal::Again, 1)].into(), OVERLOADED);
    assert_eq!(world.call(WRITE).0, Err(Failure::Unknown));
}

#[test]
fn a_write_that_was_never_sent_did_not_happen() {
    let mut world = World::new();
    world.call(WRITE).0.unwrap();
    world.set_all(Health::Dead);
    assert_eq!(world.call(WRITE), (Err(Failure::Unavailable), 10_001));
    world.set_all(Health::Well);
    world.run_for(5_000);
    assert_eq!(world.attempts.len(), 1, "and it never will");
}

#[test]
fn an_unanswered_read_is_never_unknown() {
    let mut world = World::new();
    world.otherwise = Lost;
    assert_eq!(world.call(READ).0, Err(Failure::Unavailable));
}

#[test]
fn a_caller_can_have_refusals_at_once() {
    let mut world = impatient();
    world.script = [OVERLOADED].into();
    assert_eq!(world.call(WRITE).0, Err(Failure::Overloaded));
    assert_eq!(world.attempts.len(), 1);
}

#[test]
fn a_late_answer_is_not_taken_for_that_of_the_next_request() {
    let mut world = World::new();
    world.script = [Answered(250), Answered(1), Answered(150)].into();
    assert_eq!(world.call(read(b"first")).0.unwrap(), b"first");
    assert_eq!(world.call(read(b"second")).0.unwrap(), b"second");
}

#[test]
fn a_cluster_that_is_slow_is_not_sent_everything_twice() {
    let mut world = World::new();
    world.otherwise = Answered(300);
    world.read_for(6_000);
    let before = (world.attempts.len(), world.outcomes.len());
    world.read_for(6_000);
    assert_eq!(world.attempts.len() - before.0, world.outcomes.len() - before.1);
}

#[test]
fn a_stuck_request_takes_only_its_own_place_in_the_window() {
    let mut world = World::with(Layout::default(), Options { window: 2, ..Options::default() }, 0);
    world.script = [Answered(150)].into();
    let stuck = world.submit(READ);
    assert_eq!(world.read_for(100), 2);
    world.submit(READ);
    assert_eq!(world.session.submit(READ, 0), Err(Full));
    assert!(!world.outcomes.contains_key(&stuck));
}

#[test]
fn the_largest_commands_are_framed_within_the_limit_and_larger_ones_are_invalid() {
    let mut world = World::new();
    let bytes = vec![1; MAX_COMMAND_BYTES + 1];
    let tokens: Vec<_> = (0..10).map(|_| world.submit(read(&bytes[1..]))).collect();
    assert_eq!(world.call(read(&bytes)).0, Err(Failure::Invalid));
    world.run_until(|world| world.session.in_flight() == 0);
    assert!(tokens.iter().all(|token| world.outcomes[token].as_deref() == Ok(&bytes[1..])));
    assert_eq!(world.attempts.len(), 10);
}
