//! Sessions, sequence numbers and floors.

use std::time::Duration;

use gridlog_cluster::Layout;
use gridlog_log_client::{Call, Failure, Identity, Options};
use gridlog_protocol::wire::frontend::Refusal;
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

/// Each world is the same process, which goes on from one snapshot of its virtual machine.
#[test]
fn a_reverted_or_cloned_process_gives_no_number_out_again() {
    let number = |command: &[u8], later_ms, noise| {
        let mut world = World::new();
        world.call(WRITE).0.unwrap();
        world.run_for(later_ms);
        world.session.stir(noise);
        world.script = [Lost].into();
        world.call(Call::Write { route: Route::One(PartitionId(1)), width: 1, command }).0.unwrap();
        let [_, first, retry] = world.attempts[..] else { panic!("{:?}", world.attempts) };
        assert_eq!((first.client, first.seq, first.sent), (ClientId(1), 2, retry.sent));
        first.sent.0
    };
    let original = number(b"one", 1, 0);
    assert_eq!(number(b"one", 1, 0), original);
    assert_ne!(number(b"other", 1, 0), original);
    assert_ne!(number(b"one", 2, 0), original);
    assert_ne!(number(b"one", 1, 1), original);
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
    let identity = |seq| Identity { client: ClientId(99), seq: Seq(seq) };
    let write_as = |seq| Call::WriteAs {
        identity: identity(seq),
        floor: identity(seq).floor_if_consecutive(),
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

#[test]
fn a_write_that_a_dead_shard_certainly_has_not_got_does_not_hold_the_floor_down() {
    let mut world = World::new();
    world.script = [Refused(Refusal::Unavailable, 1)].into();
    let refused = world.submit(WRITE);
    world.run_until(|world| world.attempts.len() == 1);
    world.run_for(2);
    world.call(WRITE).0.unwrap();
    world.run_until(|world| world.outcomes.contains_key(&refused));
    assert_eq!(numbers(&world), [(1, 1), (2, 2), (3, 3)]);
}

#[test]
fn a_write_that_may_have_run_keeps_its_number_though_its_shard_is_then_down() {
    let mut world = World::new();
    world.script = [Lost, Refused(Refusal::Unavailable, 1)].into();
    world.call(WRITE).0.unwrap();
    assert_eq!(numbers(&world), [(1, 1); 3]);
}

#[test]
fn later_writes_leave_the_session_of_a_stuck_one_which_is_closed_once_that_has_ended() {
    let options = Options { timeout: Duration::from_secs(100), ..Options::default() };
    let mut world = World::with(Layout::default(), options, 0);
    world.stuck = Some((ClientId(1), Seq(1)));
    let stuck = world.submit(WRITE);
    for _ in 0..20 {
        (0..999).for_each(|_| _ = world.submit(WRITE));
        world.run_until(|world| world.session.in_flight() == 1);
        world.run_for(10);
    }
    // A partition refuses a session's writes while it keeps 16,384 of its results.
    assert!(world.attempts.iter().all(|it| it.seq - it.floor < 16_384));
    assert_eq!((world.sessions, &world.closed), (2, &Vec::new()));

    world.stuck = None;
    world.run_until(|world| world.outcomes.contains_key(&stuck));
    let last = world.attempts.last().unwrap();
    assert_eq!((last.client, last.seq), (ClientId(1), 1));
    world.run_for(10);
    assert_eq!(world.closed, [ClientId(1)]);
}
