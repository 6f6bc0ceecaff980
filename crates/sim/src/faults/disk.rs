//! Faults that make a disk forget what it had synced.

use std::sync::Arc;

use gridlog_protocol::{Membership, NodeId};
use gridlog_storage::fs::Snapshot;
use gridlog_storage::{File, Fs, MemFs};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Fault, Nemesis, Nodes};
use crate::agenda::Event;
use crate::env::Env;
use crate::node::{Ending, Node};

/// A copy of all that a node keeps on disk.
#[derive(Clone)]
pub struct DiskImage {
    files: Snapshot,
    membership: Arc<Membership>,
}

impl DiskImage {
    pub fn of(Node { disk, .. }: &Node) -> DiskImage {
        DiskImage { files: disk.fs.snapshot(), membership: disk.membership.clone() }
    }
}

impl Nemesis {
    /// Keeps a copy of each disk, and now and then takes a newer one.
    pub(super) fn take_images(&mut self, nodes: &Nodes, env: &mut Env) {
        for node in nodes.values() {
            if !self.images.contains_key(&node.id) || env.rng.random_bool(0.15) {
                self.images.insert(node.id, DiskImage::of(node));
            }
        }
    }

    /// Says whether the fault happened.
    pub(super) fn harm(&mut self, fault: Fault, node: &mut Node, env: &mut Env) -> bool {
        if !self.budget.allows_harm(node.id, &env.oracle.log) {
            return false;
        }
        match (fault, self.images.get(&node.id)) {
            (Fault::Wipe, _) => self.replace_disk(node, None, env),
            (Fault::RollBack, Some(image)) if !env.scenario.settings.trust_disks => {
                self.replace_disk(node, Some(image.clone()), env);
            }
            (Fault::Damage, _) if damage(node, env) => self.on_harmed(node, env),
            _ => return false,
        }
        true
    }

    /// Says whether the fault happened.
    pub(super) fn reformat(&mut self, victim: NodeId, nodes: &mut Nodes, env: &mut Env) -> bool {
        let remembers = |peer| nodes.get(&peer).is_some_and(|peer| peer.remembers(victim));
        if !self.budget.allows_second_format(victim, remembers, &env.oracle.log) {
            return false;
        }
        let node = nodes.get_mut(&victim).expect("a first member has a machine");
        self.replace_disk(node, None, env);
        node.format_again(env);
        self.budget.on_second_format(victim);
        true
    }

    /// Cuts the power, and puts the image on the disk or else empties it.
    pub(super) fn replace_disk(
        &mut self,
        node: &mut Node,
        image: Option<DiskImage>,
        env: &mut Env,
    ) {
        node.stop(Ending::PowerCut, env);
        if env.oracle.log.membership().grid.column_of(node.id).is_none() {
            env.replaced_when_retired.insert(node.id);
        }
        node.disk.is_old = image.is_some();
        let empty =
            || DiskImage { files: Snapshot::default(), membership: node.configured.clone() };
        let DiskImage { files, membership } = image.unwrap_or_else(empty);
        node.disk.fs.restore(files);
        node.disk.membership = membership;
        self.on_harmed(node, env);
    }

    pub(super) fn on_harmed(&mut self, node: &mut Node, env: &mut Env) {
        node.disk.is_harmed = true;
        self.budget.on_harm(node, &env.oracle.log);
        env.oracle.log.on_bad_disks(self.budget.with_bad_votes());
    }
}

/// Inverts a byte of a file, or shortens or removes one.
fn damage(node: &mut Node, env: &mut Env) -> bool {
    // A last write that loses its seal as well reads as a torn one, which is a rollback.
    let may_lose_seal = !node.is_up() || node.disk.is_harmed || node.doom.is_some();
    if may_lose_seal && env.scenario.settings.trust_disks {
        return false;
    }
    let fs = node.disk.fs.clone();
    let files = fs.snapshot().0;
    if !may_lose_seal {
        files.keys().for_each(|path| write_back(&fs, path));
    }
    let in_use = files.iter().filter(|(path, bytes)| !bytes.is_empty() && !path.contains("spare"));
    let Some((path, bytes)) = in_use.choose(&mut env.rng) else { return false };
    let offset = env.rng.random_range(0..bytes.len() as u64) >> env.rng.random_range(0..2);
    env.trace(format_args!("{} is damaged in {path} at {offset}", node.id));
    node.disk.is_old |= may_lose_seal;
    if env.rng.random_bool(0.7) {
        fs.damage(path, offset).expect("the file is there");
        // The process may come upon the damage first. If not, its next start does.
        let restart = env.fault_end();
        env.agenda.add(restart, Event::Stop(node.id, node.run, Ending::Killed));
    } else {
        node.stop(Ending::Killed, env);
        let mut snapshot = fs.snapshot();
        match snapshot.0.get_mut(path).filter(|_| env.rng.random()) {
            Some(bytes) => bytes.truncate(offset as usize),
            None => drop(snapshot.0.remove(path)),
        }
        fs.restore(snapshot);
    }
    true
}

/// As the kernel does in time.
fn write_back(fs: &MemFs, path: &str) {
    fs.open(path).and_then(|file| file.sync()).expect("the disk has not been set to fail");
}
