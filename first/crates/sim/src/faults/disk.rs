//! Faults that make a disk forget what it had synced.

use gridlog_storage::{File, Fs, MemFs};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Fault, Nemesis, Nodes};
use crate::agenda::Event;
use crate::env::Env;
use crate::node::{Ending, Node};

impl Nemesis {
    /// Keeps a copy of each disk, and now and then takes a newer one.
    pub(super) fn back_up(&mut self, nodes: &Nodes, env: &mut Env) {
        for Node { id, disk, .. } in nodes.values() {
            if !self.backups.contains_key(id) || env.rng.random_bool(0.15) {
                self.backups.insert(*id, (disk.fs.snapshot(), disk.membership.clone()));
            }
        }
    }

    pub(super) fn harm(&mut self, fault: Fault, node: &mut Node, env: &mut Env) -> bool {
        let has_backup = self.backups.contains_key(&node.id) && !env.scenario.settings.trust_disks;
        if fault == Fault::RollBack && !has_backup {
            return false;
        }
        if !self.budget.allows_harm(node.id, &env.oracle.log) {
            return false;
        }
        match fault {
            Fault::Damage if !damage(node, env) => return false,
            Fault::Damage => {}
            _ => {
                let blank = (Default::default(), node.configured.clone());
                let backup = self.backups.get(&node.id).filter(|_| fault == Fault::RollBack);
                let (files, membership) = backup.cloned().unwrap_or(blank);
                node.stop(Ending::PowerCut, env);
                node.disk.fs.restore(files);
                (node.disk.membership, node.disk.is_old) = (membership, backup.is_some());
            }
        }
        node.disk.is_harmed = true;
        self.budget.on_harm(node, &env.oracle.log);
        true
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
