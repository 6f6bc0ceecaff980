//! A machine is replaced, later boots on its own disk, and gets an operator's word.

use gridlog_protocol::wire::frontend::Admin;
use rand::Rng;
use rand::seq::SliceRandom;

use super::Nemesis;
use super::disk::DiskImage;
use super::restored_machine::{STAGE, run_without};
use crate::agenda::{Event, Packet};
use crate::episodes::{FEW_CLIENTS, warmed_up};
use crate::node::Ending;
use crate::oracle::Violation;
use crate::world::{Run, World};

/// The successor serves with one peer, and the first machine then gets words while only the other is there.
pub fn simulate_word_for_a_replaced_machine(seed: u64) -> Result<Run, Violation> {
    let mut world = warmed_up(seed, FEW_CLIENTS)?;
    let mut acceptors: Vec<_> = world.env.scenario.first.grid.acceptors().collect();
    acceptors.shuffle(&mut world.env.rng);
    let [id, second, third] = acceptors[..] else { unreachable!("the grid is 3 × 1") };

    let World { nodes, env, .. } = &mut world;
    let node = nodes.get_mut(&id).expect("a member has a machine");
    node.stop(Ending::PowerCut, env);
    let first_disk = DiskImage::of(node);
    Nemesis::default().replace_disk(node, None, env);
    node.start(env)?;
    let caught_up = env.now + STAGE;
    world.run_until(caught_up)?;
    run_without(third, &mut world)?;

    let World { nodes, env, .. } = &mut world;
    let node = nodes.get_mut(&id).expect("as above");
    Nemesis::default().replace_disk(node, Some(first_disk), env);
    node.start(env)?;
    for _ in 0..3 {
        let at = env.now + STAGE.mul_f64(env.rng.random_range(0.0..0.7));
        let word = if env.rng.random() { Admin::Vouch } else { Admin::VouchForOnlyCopy };
        env.agenda.add(at, Event::Arrival(id, Packet::Order(word)));
    }
    run_without(second, &mut world)?;
    world.run_to_end()
}
