//! A dead shard stalls only its own requests.

use std::collections::BTreeSet;

use gridlog_cluster::Layout;
use gridlog_log_client::{Call, Failure, Options, Token};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::{PartitionId, Route};

use crate::world::Fate::{self, Answered, Lost, Refused};
use crate::world::{READ, WRITE, World};

/// The partition of [`READ`] and [`WRITE`].
const DEAD: PartitionId = PartitionId(1);
const REFUSED: Fate = Refused(Refusal::Unavailable, 1);

/// A session with the default options, and a partition of the other shard.
fn world() -> (World, PartitionId) {
    let mut world =
        World::with(Layout { shards: Some(2), ..Layout::default() }, Options::default(), 0);
    world.call(WRITE).0.unwrap();
    let shard_of = |id| world.membership.placement.shard_of(PartitionId(id));
    let well = PartitionId((2..).find(|&id| shard_of(id) != shard_of(DEAD.0)).unwrap());
    (world, well)
}

fn fill(world: &mut World, call: Call<'_>) -> Vec<Token> {
    std::iter::from_fn(|| world.session.has_room().then(|| world.submit(call.clone()))).collect()
}

#[test]
fn requests_for_a_dead_shard_leave_room_for_the_others() {
    let (_, well) = world();
    let rename =
        Call::Write { route: Route::Many([DEAD, well].into()), width: 1, command: b"both" };
    for doomed in [READ, WRITE, rename] {
        let (mut world, _) = world();
        world.down = Some((DEAD, REFUSED));
        let mut healthy = Vec::new();
        for _ in 0..3000 {
            assert!(world.session.in_flight() < 1000, "{doomed:?} after {} ms", world.now_ms);
            (0..2).for_each(|_| _ = world.submit(doomed.clone()));
            healthy.push(world.submit(Call::Read { partition: well, query: b"query" }));
            world.run_for(1);
        }
        world.run_for(5);
        assert!(healthy.iter().all(|token| world.outcomes[token].is_ok()));
        let mut failures = world.outcomes.values().filter_map(|it| it.as_ref().err());
        assert!(failures.all(|&failure| failure == Failure::Unavailable));
    }
}

#[test]
fn writes_that_a_dead_shard_may_have_got_keep_their_numbers_and_hold_up_nothing() {
    let (mut world, well) = world();
    world.down = Some((DEAD, Lost));
    let writes = fill(&mut world, WRITE);
    world.run_for(1000);
    world.down = Some((DEAD, REFUSED));
    world.run_for(1000);
    assert_eq!(fill(&mut world, Call::Read { partition: well, query: b"query" }).len(), 1024);

    world.down = None;
    world.run_until(|world| world.session.in_flight() == 0);
    assert!(world.outcomes.values().all(Result::is_ok));
    let written = world.attempts.iter().filter(|it| it.seq > 1);
    assert_eq!(written.map(|it| (it.client, it.seq)).collect::<BTreeSet<_>>().len(), writes.len());
    assert_eq!(fill(&mut world, READ).len(), 1024);
}

#[test]
fn a_retry_for_a_healthy_shard_does_not_wait_behind_those_for_a_dead_one() {
    let (mut world, well) = world();
    world.down = Some((DEAD, REFUSED));
    (0..400).for_each(|_| _ = world.submit(READ));
    world.run_for(1000);
    world.script = [Refused(Refusal::Again, 1)].into();
    let (outcome, took_ms) = world.call(Call::Read { partition: well, query: b"query" });
    assert!(outcome.is_ok() && took_ms < 200, "{outcome:?} after {took_ms} ms");
}

#[test]
fn requests_wait_for_a_dead_shard_while_the_window_has_room_unless_they_are_impatient() {
    let (mut world, _) = world();
    world.down = Some((DEAD, REFUSED));
    (0..500).for_each(|_| _ = world.submit(WRITE));
    let impatient = world.submit(WRITE);
    world.session.make_last_impatient();
    world.run_for(500);
    assert_eq!(world.outcomes.remove(&impatient), Some(Err(Failure::Unavailable)));
    world.run_for(3000);
    world.down = None;
    world.run_until(|world| world.session.in_flight() == 0);
    assert!(world.outcomes.values().all(Result::is_ok));
}

#[test]
fn a_full_window_waits_out_an_outage_of_every_shard() {
    let (mut world, well) = world();
    world.otherwise = REFUSED;
    (0..512).for_each(|_| _ = world.submit(READ));
    fill(&mut world, Call::Read { partition: well, query: b"query" });
    world.run_for(3000);
    world.otherwise = Answered(1);
    world.run_until(|world| world.session.in_flight() == 0);
    assert!(world.outcomes.values().all(Result::is_ok));
}
