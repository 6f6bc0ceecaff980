use super::*;
use crate::network::Topic;

fn hold(topic: Option<Topic>, until: Time, World { env, nodes, .. }: &mut World) {
    let everyone = Vec::from_iter(nodes.keys().copied());
    let (from, to) = (everyone.clone(), everyone);
    env.network.cut(Cut { from, to, topic, until, effect: CutEffect::Hold }, env.now);
}

/// A world whose new log has its first slot chosen within three patiences before stock is taken,
/// and whose nodes hear of that only afterwards.
fn begin_late(seed: u64) -> Result<Run, Violation> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let scenario = Scenario { faults: vec![(Fault::Pause, 1)], ..scenario(&mut rng) };
    let election_at = scenario.calm_at + (TAKING_STOCK - PATIENCE * 3);
    let stock_at = scenario.calm_at + TAKING_STOCK;
    let mut world = World::new(Env::new(scenario, rng, false));
    world.run_until(Time::default() + EARLIER_LOG)?;
    if world.env.oracle.log.id().is_none() {
        return Ok(end_early(world, "earlier_logs_not_begun"));
    }
    let saved = begin_again(&mut world);
    hold(Some(Topic::Promise), election_at, &mut world);
    world.run_until(election_at)?;
    while world.env.oracle.log.id().is_none() && world.env.now < stock_at {
        world.run_until(stock_at.min(world.env.now + Duration::from_micros(50)))?;
    }
    hold(None, stock_at + Duration::from_millis(1), &mut world);
    take_stock_and_finish(world, saved)
}

/// A replica of the earlier log cannot have stopped before any node knows of the new one.
#[test]
#[should_panic(expected = "stock-is-taken-too-early")]
fn a_log_that_begins_just_before_stock_is_taken_raises_no_alarm() {
    for seed in 0..100 {
        let Err(violation) = begin_late(seed) else { continue };
        assert!(violation.detail.contains("has not stopped"), "seed {seed}: {violation}");
        panic!("stock-is-taken-too-early: seed {seed}: {violation}");
    }
}
