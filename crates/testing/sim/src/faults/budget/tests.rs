use std::time::Duration;

use gridlog_protocol::{NodeId, Note, Role, Slot};
use gridlog_storage::Fs;

use super::Budget;
use crate::episodes::{FEW_CLIENTS, warmed_up};
use crate::node::Ending;
use crate::world::World;

const STEP: Duration = Duration::from_micros(200);
const UNNOTICED_FOR: Duration = Duration::from_secs(3);

fn durable(world: &World, replica: NodeId) -> Option<Slot> {
    world.nodes[&replica].status().and_then(|it| it.replica).map(|it| it.durable)
}

/// The log is trimmed on the word of a replica whose damage has not been noticed. Until it has all
/// that again, a second bad disk in its shard could lose the only copy.
#[test]
fn a_disk_whose_damage_went_unnoticed_is_bad_until_it_has_all_that_it_reported() {
    // Every seed is judged, but only about one in four reaches the case.
    let mut times_reached = 0;
    let is_enough = |seed| {
        times_reached += u32::from(damage_a_replica_and_restart_it_later(seed));
        seed >= 7 && times_reached >= 3
    };
    assert!((0..100).any(is_enough), "too few replicas came back with less than they had reported");
}

/// Says whether the replica came to hold all from before the damage, but less than it had reported.
fn damage_a_replica_and_restart_it_later(seed: u64) -> bool {
    let mut world = warmed_up(seed, FEW_CLIENTS).unwrap();
    let replicas: Vec<_> = world.env.scenario.first.with_role(Role::Replica).collect();
    let (damaged, peer, mut budget) = (replicas[0], replicas[1], Budget::default());
    assert!(budget.allows_harm(peer, &world.env.oracle.log));

    budget.on_harm(&world.nodes[&damaged], &world.env.oracle.log);
    let end_at_damage = world.env.oracle.log.end();
    world.run_until(world.env.now + UNNOTICED_FOR).unwrap();
    let reported = durable(&world, damaged).unwrap();
    // The byte is inverted only now, since a checkpoint in between would have written over it.
    let node = world.nodes.get_mut(&damaged).unwrap();
    node.disk.fs.folder("replica").unwrap().damage("base", 20).unwrap();
    node.disk.is_harmed = true;
    node.stop(Ending::Killed, &mut world.env);

    let mut was_between = false;
    loop {
        assert!(!world.env.is_calm(), "seed {seed}: the disk never counted as good again");
        world.run_until(world.env.now + STEP).unwrap();
        budget.review(&world.nodes[&damaged], &world.env.oracle.log);
        let holds = durable(&world, damaged).unwrap_or_default();
        was_between |= (end_at_damage..reported).contains(&holds);
        if budget.allows_harm(peer, &world.env.oracle.log) {
            assert!(holds >= reported, "seed {seed}: good at {holds}, but it reported {reported}");
            return was_between;
        }
    }
}

#[test]
fn a_disk_is_good_again_without_a_restart_once_its_damage_has_been_found_and_repaired() {
    for seed in 0..8 {
        let mut world = warmed_up(seed, FEW_CLIENTS).unwrap();
        let replicas: Vec<_> = world.env.scenario.first.with_role(Role::Replica).collect();
        let (damaged, peer, mut budget) = (replicas[0], replicas[1], Budget::default());
        let node = world.nodes.get_mut(&damaged).unwrap();
        let (folder, run) = (node.disk.fs.folder("replica").unwrap(), node.run);
        folder.list().unwrap().iter().for_each(|name| folder.damage(name, 20).unwrap());
        node.disk.is_harmed = true;
        budget.on_harm(node, &world.env.oracle.log);

        while budget.replicas.contains_key(&damaged) {
            assert!(!world.env.is_calm(), "seed {seed}: the disk never counted as good again");
            world.run_until(world.env.now + STEP * 50).unwrap();
            budget.review(&world.nodes[&damaged], &world.env.oracle.log);
        }
        assert_eq!(world.nodes[&damaged].run, run);
        assert!(budget.allows_harm(peer, &world.env.oracle.log));

        let reported = durable(&world, damaged).unwrap();
        world.nodes.get_mut(&damaged).unwrap().stop(Ending::PowerCut, &mut world.env);
        while durable(&world, damaged).is_none_or(|slot| slot == Slot(0)) {
            world.run_until(world.env.now + STEP).unwrap();
        }
        let status = world.nodes[&damaged].status().unwrap();
        assert_eq!(status.counts[<&str>::from(Note::CheckpointsDamaged)], 0, "seed {seed}");
        assert!(status.replica.unwrap().durable >= reported, "seed {seed}");
    }
}

#[test]
fn a_second_format_gets_no_word_if_another_process_may_have_had_its_seat() {
    let mut world = warmed_up(0, FEW_CLIENTS).unwrap();
    let acceptor = world.env.scenario.first.with_role(Role::Acceptor).next().unwrap();
    let (node, mut budget) = (world.nodes.get_mut(&acceptor).unwrap(), Budget::default());
    budget.on_harm(node, &world.env.oracle.log);
    budget.on_second_format(acceptor);
    assert!(budget.allows_vouching(node));

    node.replace(false, &mut world.env);
    assert!(!budget.allows_vouching(node));
    let old = node.end_old_process(&mut world.env).unwrap();
    budget.on_old_process_ended(&old, &world.env.oracle.log);
    assert!(!budget.allows_vouching(node));
}
