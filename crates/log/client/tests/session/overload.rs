//! A session slows down when the cluster is overloaded, and only then.

use std::ops::Range;

use gridlog_cluster::Layout;
use gridlog_log_client::{Call, Failure, Options};
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::{PartitionId, Route};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::world::Fate::{Answered, Lost, Refused};
use crate::world::{Health, READ, WRITE, World, directory};

fn world(retry_refusals: bool) -> World {
    let options = Options { retry_refusals, window: 10_000, ..Options::default() };
    World::with(Layout { shards: Some(2), ..Layout::default() }, options, 0)
}

/// Submits so many reads in each of so many milliseconds, as far as the session has room.
fn offer(world: &mut World, reads: usize, ms: u64) {
    for _ in 0..ms {
        (0..reads.min(10_000 - world.session.in_flight())).for_each(|_| _ = world.submit(READ));
        world.run_for(1);
    }
}

fn count(world: &World, outcome: Result<(), Failure>) -> usize {
    world.outcomes.values().filter(|&it| it.clone().map(drop) == outcome).count()
}

#[test]
fn a_refusal_for_load_pauses_that_kind_of_request_to_that_shard_for_a_moment() {
    let mut world = world(false);
    world.call(WRITE).0.unwrap();
    let shard_of = |id| world.membership.placement.shard_of(PartitionId(id));
    let partition = PartitionId((2..).find(|&id| shard_of(id) != shard_of(1)).unwrap());
    world.script = [Refused(Refusal::Overloaded, 1)].into();
    assert_eq!(world.call(READ).0, Err(Failure::Overloaded));

    let before = world.attempts.len();
    assert_eq!(world.call(READ).0, Err(Failure::Overloaded));
    assert_eq!(world.attempts.len(), before, "the session refused it by itself");
    world.call(WRITE).0.unwrap();
    world.call(Call::Read { partition, query: b"query" }).0.unwrap();
    world.run_for(20);
    world.call(READ).0.unwrap();
}

#[test]
fn a_caller_that_wants_retries_has_its_request_sent_when_the_pause_ends() {
    let mut world = world(true);
    world.script = [Refused(Refusal::Overloaded, 1)].into();
    world.submit(READ);
    world.run_for(2);
    let (outcome, took_ms) = world.call(READ);
    assert!(outcome.is_ok() && (4..40).contains(&took_ms), "{outcome:?} after {took_ms} ms");
}

#[test]
fn retries_that_are_in_vain_add_about_a_tenth_to_the_load() {
    let mut world = world(true);
    world.otherwise = Lost;
    offer(&mut world, 10, 300);
    assert!((3050..3400).contains(&world.attempts.len()), "{}", world.attempts.len());
}

#[test]
fn thousands_of_requests_that_were_really_lost_are_all_sent_again_in_time() {
    for latency_ms in [1, 80] {
        let mut world = world(true);
        (world.script, world.otherwise) = (vec![Lost; 5000].into(), Answered(latency_ms));
        offer(&mut world, 5000, 1);
        world.run_until(|world| world.session.in_flight() == 0);
        assert_eq!(count(&world, Ok(())), 5000, "with a latency of {latency_ms} ms");
    }
}

#[test]
fn a_batcher_that_reads_half_of_what_is_offered_stays_busy_and_the_session_refuses_the_rest() {
    let mut world = world(false);
    world.reading_us = 100;
    offer(&mut world, 20, 5000);
    let before = (count(&world, Ok(())), count(&world, Err(Failure::Overloaded)));
    for _ in 0..2000 {
        offer(&mut world, 20, 1);
        assert!(world.longest_unread_ms() < 150, "{} ms", world.longest_unread_ms());
    }
    let answered = count(&world, Ok(())) - before.0;
    let refused = count(&world, Err(Failure::Overloaded)) - before.1;
    assert!(answered > 18_000 && refused > 18_000, "{answered} and {refused}");

    world.reading_us = 0;
    offer(&mut world, 20, 1000);
    let before = count(&world, Ok(()));
    offer(&mut world, 20, 1000);
    assert!(count(&world, Ok(())) - before >= 19_900);
}

#[test]
fn a_batcher_that_is_far_away_is_not_taken_for_an_overloaded_one() {
    let membership = Layout::default().membership().unwrap();
    let options = Options { retry_refusals: false, window: 10_000, ..Options::default() };
    let mut world = World::sharing(directory(&membership), membership.into(), options, 0);
    world.set_all(Health::Slow(80));
    world.run_until(|world| world.session.attachment().is_some());
    offer(&mut world, 20, 5000);
    world.run_for(200);
    assert_eq!(count(&world, Ok(())), 100_000);
}

#[test]
fn a_session_that_fails_over_to_a_batcher_that_is_far_away_keeps_its_throughput() {
    let mut world = world(false);
    offer(&mut world, 20, 1000);
    let near = world.batcher();
    world.set_all(Health::Slow(80));
    world.health.insert(near, Health::Dead);
    offer(&mut world, 20, 5000);
    let before = count(&world, Ok(()));
    offer(&mut world, 20, 1000);
    let answered = count(&world, Ok(())) - before;
    assert!(answered >= 19_000, "{answered}");
}

#[test]
fn no_rise_of_the_round_trip_makes_a_session_refuse_its_own_requests() {
    let refuses = |&delay_ms: &u64| {
        let mut world = world(false);
        offer(&mut world, 5, 1000);
        world.set_all(Health::Slow(delay_ms));
        offer(&mut world, 5, 8000);
        count(&world, Err(Failure::Overloaded)) > 0
    };
    let delays_ms = (45..65).chain([10, 30, 80, 120, 190, 300, 450]);
    assert_eq!(Vec::from_iter(delays_ms.filter(refuses)), [0; 0]);
}

#[test]
fn lost_requests_are_sent_again_in_time_though_others_keep_being_answered() {
    let mut world = world(true);
    (world.script, world.otherwise) = (vec![Lost; 5000].into(), Answered(80));
    offer(&mut world, 5000, 1);
    for _ in 0..120 {
        offer(&mut world, 1, 1);
        world.run_for(99);
    }
    assert_eq!(count(&world, Ok(())), 5120);
}

#[test]
fn a_write_that_becomes_the_oldest_while_it_waits_for_the_retry_budget_goes_at_once() {
    let mut world = world(true);
    world.call(WRITE).0.unwrap();
    (world.script, world.otherwise) = ([Answered(150)].into(), Refused(Refusal::TooManyResults, 1));
    (0..2000).for_each(|_| _ = world.submit(WRITE));
    world.run_until(|world| count(world, Ok(())) == 2);
    world.run_for(20);
    assert!(world.attempts.iter().any(|it| (it.seq, it.floor) == (3, 3)));
}

#[test]
fn a_refused_transaction_pauses_transactions_on_the_same_shards_and_nothing_else() {
    let mut world = world(false);
    world.call(WRITE).0.unwrap();
    let shard_of = |id| world.membership.placement.shard_of(PartitionId(id));
    let [near, far] = [true, false].map(|is_near| {
        let other = (2..).find(|&id| (shard_of(id) == shard_of(1)) == is_near).unwrap();
        Route::two(PartitionId(1), PartitionId(other))
    });
    let call = |route: &Route| Call::Write { route: route.clone(), width: 1, command: b"command" };
    world.script = [Refused(Refusal::Overloaded, 1)].into();
    assert_eq!(world.call(call(&far)).0, Err(Failure::Overloaded));

    let before = world.attempts.len();
    assert_eq!(world.call(call(&far)).0, Err(Failure::Overloaded));
    assert_eq!(world.attempts.len(), before, "the session refused it by itself");
    world.call(call(&near)).0.unwrap();
    world.call(WRITE).0.unwrap();
    world.run_for(20);
    world.call(call(&far)).0.unwrap();
}

#[test]
fn the_slowest_answers_of_a_busy_cluster_are_not_sent_again_but_a_later_loss_soon_is() {
    let mut world = world(true);
    let took_ms = |number| if number % 20 == 0 { 240 } else { 60 };
    world.script = (0..3000).map(|number| Answered(took_ms(number))).collect();
    offer(&mut world, 1, 1000);
    let before = world.attempts.len();
    offer(&mut world, 1, 1500);
    assert_eq!(world.attempts.len() - before, 1500);

    world.script.clear();
    offer(&mut world, 1, 1500);
    world.script = [Lost, Answered(1)].into();
    let (outcome, took_ms) = world.call(READ);
    assert!(outcome.is_ok() && took_ms < 250, "{outcome:?} after {took_ms} ms");
}

/// Offers 2,000 reads a second for 40 s, while the delay keeps taking another value within
/// `delays_ms`. Returns how many of them the session has refused.
fn refused_over_an_uneven_way(delays_ms: &Range<u64>, seed: u64) -> usize {
    let world = &mut world(false);
    offer(world, 2, 1000);
    let (mut rng, mut delay_ms) = (SmallRng::seed_from_u64(seed), delays_ms.start);
    for _ in 0..800 {
        let next_ms = rng.random_range(delays_ms.clone());
        for _ in 0..50 {
            // Nothing overtakes on one connection.
            delay_ms = next_ms.max(delay_ms.saturating_sub(1));
            world.set_all(Health::Slow(delay_ms));
            offer(world, 2, 1);
        }
    }
    count(world, Err(Failure::Overloaded))
}

#[test]
fn an_uneven_round_trip_makes_no_session_refuse_its_own_requests() {
    for delays_ms in [30..150, 0..200, 100..200, 200..400, 50..300] {
        for seed in 0..40 {
            assert_eq!(refused_over_an_uneven_way(&delays_ms, seed), 0, "{delays_ms:?}, {seed}");
        }
    }
}

#[test]
fn nor_does_one_that_varies_by_400_ms() {
    let refuses = |&seed: &u64| refused_over_an_uneven_way(&(0..400), seed) > 0;
    assert_eq!(Vec::from_iter((0..40).filter(refuses)), [0; 0]);
}

/// Offers twice what is read for 2 s, and returns the longest wait to be read.
fn longest_wait_in_an_overload(world: &mut World) -> u64 {
    let wait = |_| {
        offer(world, 20, 1);
        world.longest_unread_ms()
    };
    (0..2000).map(wait).max().unwrap()
}

#[test]
fn other_sessions_queue_at_the_batcher_is_not_taken_for_an_uneven_way() {
    let world = &mut world(false);
    world.reading_us = 100;
    offer(world, 2, 1000);
    for crowd_ms in (0..300).chain((0..300).rev()).cycle().take(1200) {
        world.crowd_ms = crowd_ms;
        offer(world, 20, 2);
    }
    offer(world, 20, 3000);
    let wait_ms = longest_wait_in_an_overload(world);
    assert!(wait_ms < 150, "{wait_ms} ms");
}

#[test]
fn nor_is_a_queue_in_the_network() {
    let world = &mut world(false);
    (world.reading_us, world.is_way_narrow) = (100, true);
    offer(world, 2, 1000);
    offer(world, 20, 5000);
    for _ in 0..12 {
        let before = count(world, Err(Failure::Overloaded));
        let wait_ms = longest_wait_in_an_overload(world);
        let refused = count(world, Err(Failure::Overloaded)) - before;
        assert!(wait_ms < 150 && refused > 18_000, "{wait_ms} ms, {refused} refused");
    }
}
