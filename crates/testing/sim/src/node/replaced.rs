//! A machine that has been replaced, and whose process lives on beside the new one.
//!
//! The old process keeps its node's ID, and gets a place of its own in the network. Whatever is sent
//! to the node goes to both places, so cuts alone decide who talks to which process.

use gridlog_protocol::{Ballot, NodeId};

use super::{Disk, Ending, Node};
use crate::agenda::{Event, RunNumber};
use crate::env::{Env, PATIENCE};
use crate::oracle::Verdict;

/// Far above any node's ID, and far below any client's place.
const OLD_ADDRESSES: u32 = 1 << 30;

/// Far more runs than any machine has.
const OLD_RUNS: RunNumber = 1 << 16;

/// Where a node's old process sits in the network.
pub fn old_address(node: NodeId) -> NodeId {
    NodeId(node.0 + OLD_ADDRESSES)
}

/// The node whose old process sits at this address, if any does.
pub fn node_at_old_address(address: NodeId) -> Option<NodeId> {
    address.0.checked_sub(OLD_ADDRESSES).map(NodeId)
}

impl Node {
    /// Moves the node to a new machine, on an empty disk or on a copy of its own. Nothing stops the
    /// process on the old machine.
    pub fn replace(&mut self, copies_disk: bool, env: &mut Env) {
        let mut disk = Disk::empty(self.id, self.configured.clone(), env);
        (disk.is_harmed, disk.is_old) = (true, copies_disk);
        if copies_disk {
            disk.fs.restore(self.disk.fs.snapshot());
            disk.membership = self.disk.membership.clone();
            disk.misplaced = self.disk.misplaced.clone();
        }
        let mut old = Node {
            disk: std::mem::replace(&mut self.disk, disk),
            doom: self.doom.take(),
            process: self.process.take(),
            log_ends: Default::default(),
            configured: self.configured.clone(),
            old: None,
            ..*self
        };
        old.process.iter_mut().for_each(|process| process.address = old_address(self.id));
        old.disk.audit.on_replaced();
        self.old = Some(Box::new(old));
        env.replaced.insert(self.id);
        env.oracle.log.on_second_process(self.id);
        let start = env.soon(PATIENCE);
        env.agenda.add(start, Event::Start(self.id));
    }

    /// Stops the process, and clones the machine with its memory. Both machines then start a process.
    pub fn clone_with_memory(&mut self, env: &mut Env) {
        let record = self.disk.resume_record.clone();
        self.stop(Ending::Killed, env);
        self.disk.resume_record.clone_from(&record);
        self.replace(true, env);
        self.disk.resume_record = record;
        let start = env.soon(PATIENCE);
        env.agenda.add(start, Event::Start(old_address(self.id)));
        env.count("machines_cloned_with_memory", 1);
    }

    /// Kills the process on this machine or on the old one, and soon starts another there, which finds
    /// what the first has left in the machine's memory.
    pub fn restart_process(&mut self, is_old: bool, env: &mut Env) {
        let address = if is_old { old_address(self.id) } else { self.id };
        let machine = if is_old { self.old.as_deref_mut() } else { Some(self) };
        let Some(machine) = machine.filter(|it| it.is_up()) else { return };
        let record = machine.disk.resume_record.clone();
        machine.stop(Ending::Killed, env);
        machine.disk.resume_record = record;
        let start = env.soon(PATIENCE * 2);
        env.agenda.add(start, Event::Start(address));
    }

    pub fn start_old_process(&mut self, env: &mut Env) -> Verdict {
        let Some(old) = self.old.as_mut().filter(|old| !old.is_up()) else { return Ok(()) };
        // Tasks find their process by the number of its run.
        old.run += OLD_RUNS;
        old.start(env)?;
        old.process.iter_mut().for_each(|process| process.address = old_address(old.id));
        env.count("old_processes_restarted", 1);
        Ok(())
    }

    /// The highest ballot that has reached this machine's disk, or is on its way there.
    pub fn promised(&self) -> Ballot {
        self.disk.audit.promised()
    }

    /// Ends the old process for good, and returns its machine.
    pub fn end_old_process(&mut self, env: &mut Env) -> Option<Box<Node>> {
        let mut old = self.old.take()?;
        old.process.take().into_iter().for_each(|process| process.end(Ending::PowerCut, env));
        env.replaced.remove(&self.id);
        self.log_ends.insert(old.run, env.oracle.log.end());
        Some(old)
    }
}
