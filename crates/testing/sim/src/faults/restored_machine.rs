//! An operator vouches for an acceptor, whose machine is then restored with its memory.
//!
//! Random faults do the same, but seldom between the two partitions that it takes to lose a write.

use std::time::Duration;

use gridlog_protocol::wire::frontend::Admin;
use gridlog_protocol::{NodeId, Time};
use rand::seq::SliceRandom;

use super::Nemesis;
use super::disk::DiskImage;
use crate::agenda::{Event, Packet};
use crate::env::Env;
use crate::episodes::{FEW_CLIENTS, warmed_up};
use crate::network::{Cut, CutEffect};
use crate::node::Ending;
use crate::oracle::{Verdict, Violation, require};
use crate::world::{Run, World};

/// Long enough for an election, and for some writes after it.
pub(super) const STAGE: Duration = Duration::from_secs(2);

/// The acceptor serves with its partner, gets a word while only the third is there, and is restored while
/// only its partner is.
pub fn simulate_restore_after_a_word(seed: u64) -> Result<Run, Violation> {
    let mut world = warmed_up(seed, FEW_CLIENTS)?;
    let mut acceptors: Vec<_> = world.env.scenario.first.grid.acceptors().collect();
    acceptors.shuffle(&mut world.env.rng);
    let [id, partner, third] = acceptors[..] else { unreachable!("the grid is 3 × 1") };
    run_without(third, &mut world)?;

    let World { nodes, env, .. } = &mut world;
    let node = nodes.get_mut(&id).expect("a member has a machine");
    let resume_record = node.disk.resume_record.clone();
    require!(Progress, resume_record.is_some(), "{id} has left no resume record");
    node.stop(Ending::Killed, env);
    node.disk.resume_record = resume_record;
    let image = DiskImage::of(node);
    node.start(env)?;
    env.agenda.add(env.now, Event::Arrival(id, Packet::Order(Admin::Vouch)));
    run_without(partner, &mut world)?;

    let World { nodes, env, .. } = &mut world;
    let node = nodes.get_mut(&id).expect("as above");
    Nemesis::default().replace_disk(node, Some(image), env);
    node.start(env)?;
    run_without(third, &mut world)?;
    world.run_to_end()
}

/// Runs one stage with this acceptor cut off.
pub(super) fn run_without(acceptor: NodeId, world: &mut World) -> Verdict {
    let until = world.env.now + STAGE;
    isolate(acceptor, until, &mut world.env);
    world.run_until(until)
}

/// Cuts one of the first members off from all the others.
pub(super) fn isolate(node: NodeId, until: Time, env: &mut Env) {
    let others = Vec::from_iter(env.scenario.first.nodes.keys().copied());
    for (from, to) in [(vec![node], others.clone()), (others, vec![node])] {
        env.network.cut(Cut { from, to, topic: None, until, effect: CutEffect::Drop }, env.now);
    }
}
