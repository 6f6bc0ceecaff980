//! When a request goes again, and what its caller is told.

use gridlog_cluster::Layout;
use gridlog_log_client::{Call, Failure, Full, Options};
use gridlog_protocol::wire::frontend::{MAX_COMMAND_BYTES, Refusal};
use gridlog_protocol::{PartitionId, Route};

use crate::world::Fate::{self, Answered, Lost, Refused};
use crate::world::{Health, LARGE_READ, READ, WRITE, World};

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
fn the_first_refusal_for_load_after_an_outage_is_rested_like_any_first() {
    let mut world = World::new();
    world.script = [Refused(Refusal::Unavailable, 1); 6].into_iter().chain([OVERLOADED]).collect();
    world.call(WRITE).0.unwrap();
    let [.., refused, answered] = world.attempts[..] else { panic!("{:?}", world.attempts) };
    assert!(answered.at_ms - refused.at_ms < 30, "{:?}", world.attempts);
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
fn a_write_whose_refusal_comes_after_it_was_sent_again_is_not_left_in_doubt() {
    for (why, failure) in [(Refusal::Denied, Failure::Denied), (Refusal::Invalid, Failure::Invalid)]
    {
        // After 500 ms a session may leave its nodes, and so lose their answers, unless the log is
        // known to be slow.
        for (ms, log_delay_ms) in [(400, 0), (700, 700), (2500, 2500)] {
            let mut world = World::new();
            world.call(WRITE).0.unwrap();
            (world.otherwise, world.log_delay_ms) = (Refused(why, ms), log_delay_ms);
            assert_eq!(world.call(WRITE).0, Err(failure), "after {ms} ms");
            assert!(world.attempts.len() > 2, "the write was sent only once");

            world.script = [Lost].into();
            assert_eq!(world.call(WRITE).0, Err(Failure::Unknown));
        }
    }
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

#[test]
fn a_long_write_is_given_time_in_proportion_to_its_size() {
    let mut world = World::new();
    world.script = [Lost].into();
    let (route, command) = (Route::One(PartitionId(1)), &[0; 160 << 10]);
    world.call(Call::Write { route, width: 1, command }).0.unwrap();
    let [first, second] = world.attempts[..] else { panic!("{:?}", world.attempts) };
    assert_eq!(second.at_ms - first.at_ms, 1200);
}

#[test]
fn a_bulk_write_is_given_time_in_proportion_to_its_width() {
    let mut world = World::new();
    world.script = [Lost].into();
    let route = Route::One(PartitionId(1));
    world.call(Call::Write { route, width: 1280, command: b"command" }).0.unwrap();
    let [first, second] = world.attempts[..] else { panic!("{:?}", world.attempts) };
    assert_eq!(second.at_ms - first.at_ms, 2200);
}

#[test]
fn requests_are_not_sent_again_while_their_answers_wait_for_a_thin_link() {
    let mut world = World::new();
    world.bytes_per_ms = Some(100);
    // The first slow answer makes it try other nodes.
    assert!(world.call(LARGE_READ).0.is_ok());
    assert_eq!(world.attempts.drain(..).count(), 2);
    let tokens = [LARGE_READ, LARGE_READ, LARGE_READ, READ].map(|call| world.submit(call));
    world.run_for(6100);
    assert!(tokens.iter().all(|it| world.outcomes.get(it).is_some_and(Result::is_ok)));
    assert_eq!(world.attempts.len(), 4);
}

#[test]
fn a_lost_request_is_sent_again_though_later_answers_keep_a_thin_link_full() {
    let mut world = World::new();
    world.bytes_per_ms = Some(400);
    world.script.push_back(Lost);
    let lost = world.submit(READ);
    for _ in 0..6 {
        world.submit(LARGE_READ);
        world.run_for(450);
    }
    assert!(world.outcomes.get(&lost).is_some_and(Result::is_ok));
}

#[test]
fn a_session_leaves_a_node_whose_own_link_is_thin() {
    let mut world = World::new();
    (world.bytes_per_ms, world.thin_node) = (Some(10), Some(world.unbatcher()));
    let (outcome, ms) = world.call(LARGE_READ);
    assert!(outcome.is_ok() && ms < 850, "{ms} ms");
}
