//! A client gives back what the cluster holds for it, and says so when its tenant holds too much.

use gridlog_log_client::core::OpenedSession;
use gridlog_log_client::{Call, Failure, Identity};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::{ClientId, PartitionId, Route, Seq};

use crate::world::{Fate, Health, WRITE, World};

#[test]
fn closing_ends_the_session_if_there_is_one_and_the_next_write_opens_another() {
    let mut world = World::new();
    world.call(Call::CloseOwnSession).0.unwrap();
    assert_eq!(world.closed, []);

    for call in [WRITE, Call::CloseOwnSession, WRITE] {
        world.call(call).0.unwrap();
    }
    assert_eq!(world.closed, [ClientId(1)]);
    assert_eq!((world.attempts[1].client, world.attempts[1].seq), (ClientId(2), 1));
}

#[test]
fn a_close_whose_answer_is_lost_is_not_told_that_nothing_was_done() {
    let mut world = World::new();
    world.set_all(Health::CutOff);
    assert_eq!(world.call(Call::CloseSession(ClientId(9))).0, Err(Failure::Unknown));
    assert!(world.closed.contains(&ClientId(9)));

    world.set_all(Health::Dead);
    assert_eq!(world.call(Call::CloseSession(ClientId(9))).0, Err(Failure::Unavailable));
}

#[test]
fn of_the_sessions_that_resends_open_only_the_one_that_the_caller_gets_is_kept() {
    let mut world = World::new();
    world.opens_to_lose = 3;
    let opened = OpenedSession::decode(&world.call(Call::OpenSession).0.unwrap()).unwrap();
    assert_eq!((opened.client, world.confirmed), (ClientId(4), vec![ClientId(4)]));
}

#[test]
fn a_write_that_gets_no_session_says_why_and_is_overloaded_to_scripts() {
    let mut world = World::new();
    world.is_out_of_sessions = true;
    let failure = world.call(WRITE).0.unwrap_err();
    assert_eq!((failure, failure.into()), (Failure::TooManySessions, "overloaded"));

    world.is_out_of_sessions = false;
    world.call(WRITE).0.unwrap();
}

#[test]
fn a_write_that_is_refused_for_too_many_results_certainly_had_no_effect() {
    let mut world = World::new();
    world.otherwise = Fate::Refused(Refusal::TooManyResults, 1);
    let failure = world.call(WRITE).0.unwrap_err();
    assert_eq!((failure, failure.into()), (Failure::TooManyResults, "overloaded"));
    assert!(failure.is_definite() && world.attempts.len() > 10);
}

#[test]
fn a_caller_that_gives_its_own_floor_hears_of_the_refusal_at_once_and_can_raise_it() {
    let mut world = World::new();
    world.otherwise = Fate::Refused(Refusal::TooManyResults, 1);
    let (identity, route) =
        (Identity { client: ClientId(1), seq: Seq(2) }, Route::One(PartitionId(1)));
    let write = Call::WriteAs { identity, floor: Seq(1), route, width: 1, command: b"command" };
    assert_eq!((world.call(write).0, world.attempts.len()), (Err(Failure::TooManyResults), 1));
}

#[test]
fn a_retry_shows_that_the_write_has_become_the_oldest() {
    let mut world = World::new();
    world.script = [Fate::Answered(1), Fate::Refused(Refusal::TooManyResults, 1)].into();
    world.submit(WRITE);
    world.call(WRITE).0.unwrap();
    let numbers: Vec<_> = world.attempts.iter().map(|it| (it.seq, it.floor)).collect();
    assert_eq!(numbers, [(1, 1), (2, 1), (2, 2)]);
}

#[test]
fn a_client_that_falls_idle_after_many_writes_soon_frees_their_results() {
    for (writes, renewals) in [(10, 0), (1000, 1)] {
        let mut world = World::new();
        (0..writes).for_each(|_| _ = world.submit(WRITE));
        world.run_for(10_000);
        assert_eq!(world.renewals, renewals);
    }
}
