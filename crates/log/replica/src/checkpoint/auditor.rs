//! Finds state that has been altered in memory.
//!
//! State hashes are made of running digests, which follow the commands and never look at the contents
//! again. An *audit* recomputes a partition's digests from its contents. Replicas whose hashes agree,
//! and which pass an audit, therefore hold the same.
//!
//! A partition is audited when an operator asks, and slowly in the background. State that is saved or
//! sent follows one rule: its bytes are summed, then it is audited, and the bytes that leave must have
//! that sum. After a failure nothing more is written or sent, so the disk stays as it was, and the role
//! has the state loaded from there.

use std::io::{self, Write};

use gridlog_execution::{Altered, GlobalState, PARTITION_BYTES, Snapshot};
use gridlog_protocol::{PartitionId, Slot, StateMachine, alteration, codec};

use super::copy_guard::CopyGuard;
use crate::Tuning;
use crate::lanes::Lanes;
use crate::sync::thread;

/// Memory is audited this many times as fast as the scrubber reads the disk.
const SCRUBS_PER_AUDIT_STEP: u64 = 4;

/// One pass over all partitions, or the rest between two.
#[derive(Default)]
pub(crate) struct Auditor {
    /// The partitions that are left of this pass, with the next at the end.
    left: Vec<PartitionId>,
    /// A partition is audited whole, so the steps after a large one are left out.
    steps_to_skip: u64,
}

impl Auditor {
    /// Audits one step's share of the state. An error is one of [`Lanes::audit`].
    pub fn step<S: StateMachine>(
        &mut self,
        lanes: &Lanes<S>,
        guard: &CopyGuard,
        tuning: &Tuning,
    ) -> io::Result<()> {
        if self.steps_to_skip > 0 {
            self.steps_to_skip -= 1;
            return Ok(());
        }
        if self.left.is_empty() {
            self.left = lanes.used_partitions();
        }
        let (share, mut bytes) = (SCRUBS_PER_AUDIT_STEP * u64::from(tuning.scrub_bytes.max(1)), 0);
        while bytes < share && !self.left.is_empty() {
            bytes += self.audit_next(lanes, guard, tuning)?;
        }
        let rest = if self.left.is_empty() { tuning.scrub_rest_steps } else { 0 };
        self.steps_to_skip = (bytes / share).saturating_sub(1).max(rest.into());
        Ok(())
    }

    /// Audits the whole state without a pause. With `parallel`, large partitions are audited on as many
    /// threads as a load has, which give way to all others.
    pub fn audit_all<S: StateMachine>(
        lanes: &Lanes<S>,
        guard: &CopyGuard,
        tuning: &Tuning,
        parallel: bool,
    ) -> io::Result<()> {
        for index in 0..lanes.count() {
            let global = lanes.lock(index).checked_global();
            lanes.encode_global(&global)?;
        }
        let mut pass = Auditor { left: lanes.used_partitions(), steps_to_skip: 0 };
        let threads = if parallel { tuning.load_threads.max(tuning.load_cores) } else { 1 };
        while !pass.left.is_empty() {
            // Each clone may come to be copied, so further ones are taken only while that would fit.
            let (mut groups, mut bytes) = (Vec::new(), 0);
            while groups.is_empty() || groups.len() < threads && guard.has_room_for(2 * bytes) {
                groups.push(pass.clone_next(lanes, tuning));
                bytes += groups.last().map_or(0, |it| it.bytes);
            }
            let _counted = guard.count_clone(bytes);
            let is_large = |it: &mut Group<S>| parallel && it.bytes >= tuning.large_partition_bytes;
            let large = Vec::from_iter(groups.extract_if(.., is_large));
            groups.into_iter().try_for_each(|it| it.audit(lanes))?;
            audit_on_threads(large, lanes, tuning)?;
        }
        Ok(())
    }

    /// Audits the next partition, and returns how much work that was.
    fn audit_next<S: StateMachine>(
        &mut self,
        lanes: &Lanes<S>,
        guard: &CopyGuard,
        tuning: &Tuning,
    ) -> io::Result<u64> {
        let group = self.clone_next(lanes, tuning);
        let bytes = group.bytes;
        let _counted = guard.count_clone(bytes);
        group.audit(lanes).map(|()| bytes)
    }

    /// Each lock may wait for a round, so small partitions that follow the next in its lane are cloned with it.
    fn clone_next<S: StateMachine>(&mut self, lanes: &Lanes<S>, tuning: &Tuning) -> Group<S> {
        let (mut snapshots, mut bytes) = (Vec::new(), 0);
        let Some(first) = self.left.pop() else { return Group { snapshots, bytes } };
        let lane = lanes.lock_for(first);
        let mut next = lane.snapshot(first);
        while let Some(snapshot) = next.take() {
            bytes += snapshot.size_bytes().max(PARTITION_BYTES);
            snapshots.push(snapshot);
            if bytes < tuning.large_partition_bytes / 4 {
                next = self.left.last().and_then(|&id| lane.snapshot(id));
                self.left.pop_if(|_| next.is_some());
            }
        }
        Group { snapshots, bytes }
    }
}

/// Partitions that were cloned together, and how much work they are.
struct Group<S> {
    snapshots: Vec<Snapshot<S>>,
    bytes: u64,
}

impl<S: StateMachine> Group<S> {
    fn audit(self, lanes: &Lanes<S>) -> io::Result<()> {
        self.snapshots.into_iter().try_for_each(|snapshot| lanes.audit(&snapshot))
    }
}

fn audit_on_threads<S: StateMachine>(
    groups: Vec<Group<S>>,
    lanes: &Lanes<S>,
    tuning: &Tuning,
) -> io::Result<()> {
    if groups.is_empty() {
        return Ok(());
    }
    let audit = |group: Group<S>| {
        (tuning.give_way)();
        group.audit(lanes)
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter(groups.into_iter().map(|it| scope.spawn(move || audit(it))));
        threads.into_iter().try_for_each(|it| it.join().expect("no audit panics"))
    })
}

impl<S: StateMachine> Lanes<S> {
    /// Fails if the snapshot does not match its digests, or if the state is already known to be
    /// altered. [`alteration`](Self::alteration) then says why, until the state is dropped.
    pub fn audit(&self, snapshot: &Snapshot<S>) -> io::Result<()> {
        if let Err(fault) = snapshot.audit() {
            let fault = format!("partition {}: {fault}", snapshot.partition());
            self.alteration.lock().get_or_insert(fault);
        }
        self.check_unaltered()
    }

    /// Writes a snapshot, and fails as [`audit`](Self::audit) does. What was written must then be
    /// discarded.
    pub fn write_audited(&self, snapshot: Snapshot<S>, to: &mut dyn Write) -> io::Result<()> {
        self.check_unaltered()?;
        if let Err(error) = snapshot.write_audited(to) {
            let Altered(fault) = error.downcast()?;
            self.alteration.lock().get_or_insert(fault);
        }
        self.check_unaltered()
    }

    /// Encodes a [checked](gridlog_execution::Lane::checked_global) global state, and fails as
    /// [`audit`](Self::audit) does.
    pub fn encode_global(&self, global: &GlobalState) -> io::Result<Vec<u8>> {
        let encoded = codec::encode(global);
        global.audit(&encoded).unwrap_or_else(alteration::report);
        self.check_unaltered().map(|()| encoded)
    }

    /// Must follow the snapshots of a file or a chunk, and fails as [`audit`](Self::audit) does. It
    /// pauses each lane for one pass over its sessions.
    pub fn check_sessions(&self) -> io::Result<()> {
        (0..self.count()).for_each(|index| self.lock(index).check_sessions());
        self.check_unaltered()
    }

    pub fn check_unaltered(&self) -> io::Result<()> {
        self.alteration().map_or(Ok(()), |fault| Err(io::Error::other(Altered(fault))))
    }

    /// The first fault that has been found in this state, counting this thread's report.
    pub fn alteration(&self) -> Option<String> {
        self.collect_report();
        self.alteration.lock().clone()
    }

    /// Takes over what state machines have [reported](alteration) on this thread. A thread that has
    /// run any must do so before it unlocks their lane, so that the next to lock it knows.
    pub fn collect_report(&self) {
        if let Some(fault) = alteration::take() {
            self.alteration.lock().get_or_insert_with(|| fault.into());
        }
    }

    /// Lane by lane.
    fn used_partitions(&self) -> Vec<PartitionId> {
        self.lock_all().iter().flat_map(|lane| lane.changed_since(Slot::default())).collect()
    }
}
