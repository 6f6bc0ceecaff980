//! Sessions, sequence numbers and floors.

use gridlog_client::{Call, Failure, Identity};
use gridlog_protocol::frontend::Refusal;
use gridlog_protocol::{ClientId, PartitionId, Route, Seq};

use crate::world::Fate::{Answered, Lost, Refused};
use crate::world::{READ, WRITE, World};

fn numbers(world: &World) -> Vec<(u64, u64)> {
    world.attempts.iter().map(|attempt| (attempt.seq, attempt.floor)).collect()
}

#[test]
fn only_a_write_opens_a_session_and_all_writes_share_it() {
    let mut world = World::new();
    world.call(READ).0.unwrap();
    assert_eq!(world.sessions, 0);
    (0..5).for_each(|_| _ = world.submit(WRITE));
    world.call(WRITE).0.unwrap();
    assert_eq!(world.sessions, 1);
}

#[test]
fn the_floor_stays_at_the_lowest_unfinished_write() {
    let mut world = World::new();
    world.script = [Answered(1), Answered(100)].into();
    world.call(WRITE).0.unwrap();
    world.submit(WRITE);
    (0..2).for_each(|_| _ = world.call(WRITE));
    world.run_for(100);
    world.call(WRITE).0.unwrap();
    assert_eq!(numbers(&world), [(1, 1), (2, 2), (3, 2), (4, 2), (5, 5)]);
}

#[test]
fn the_floor_passes_a_write_that_was_given_up() {
    let mut world = World::new();
    world.otherwise = Lost;
    assert_eq!(world.call(WRITE).0, Err(Failure::Unknown));
    world.otherwise = Answered(1);
    world.call(WRITE).0.unwrap();
    assert_eq!(numbers(&world).last(), Some(&(2, 2)));
}

#[test]
fn an_idle_session_is_kept_alive_cheaply() {
    let mut world = World::new();
    world.call(WRITE).0.unwrap();
    let before = world.pings;
    world.run_for(100_000);
    assert_eq!(world.renewals, 4);
    assert!(world.pings - before <= 20, "{} pings", world.pings - before);
    world.call(WRITE).0.unwrap();
    assert_eq!(world.sessions, 1);
}

#[test]
fn a_process_that_was_long_paused_writes_under_a_new_session() {
    let mut world = World::new();
    world.call(WRITE).0.unwrap();
    world.now_ms += 100_000;
    world.call(WRITE).0.unwrap();
    assert_eq!((world.attempts[1].client, world.attempts[1].seq), (ClientId(2), 1));
}

#[test]
fn after_expiry_later_writes_get_a_new_session_and_earlier_ones_keep_theirs() {
    let mut world = World::new();
    world.script = [Lost, Refused(Refusal::SessionExpired, 1)].into();
    let early = world.submit(WRITE);
    assert_eq!(world.call(WRITE).0, Err(Failure::SessionExpired));
    world.call(WRITE).0.unwrap();
    world.run_until(|world| world.outcomes.contains_key(&early));
    let identities: Vec<_> = world.attempts.iter().map(|it| (it.client.0, it.seq)).collect();
    assert_eq!(identities, [(1, 1), (1, 2), (2, 1), (1, 1)]);
}

#[test]
fn a_callers_own_identity_keeps_the_newest_1024_results() {
    let write_as = |seq| Call::WriteAs {
        identity: Identity { client: ClientId(99), seq: Seq(seq) },
        route: Route::One(PartitionId(1)),
        width: 1,
        command: b"command",
    };
    let mut world = World::new();
    [1, 5000].into_iter().for_each(|seq| _ = world.call(write_as(seq)));
    assert_eq!(world.call(write_as(0)).0, Err(Failure::Invalid));
    assert_eq!(numbers(&world), [(1, 1), (5000, 5000 - 1024)]);
    assert_eq!((world.attempts[0].client, world.sessions), (ClientId(99), 0));
}
