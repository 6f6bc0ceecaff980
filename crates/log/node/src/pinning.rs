//! Gives each lane a core to itself, if the operator has said that the machine's cores are this cluster's.
//!
//! A round ends when its slowest lane does. The kernel often wakes a lane on a core that is in use, and is slow
//! to move it, so unpinned lanes fall behind when they are two thirds busy. See `journal/servers.md`.

use std::sync::LazyLock;
use std::{fs, thread};

use gridlog_protocol::{Membership, NodeId};
use gridlog_replica::Work;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

use crate::share::on_same_machine;

/// The cores that the process was given, and how many of them it may keep busy. Pinning changes neither.
static GIVEN: LazyLock<(Vec<usize>, usize)> = LazyLock::new(|| {
    let set = sched_getaffinity(None).unwrap_or_default();
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect();
    (cores, thread::available_parallelism().map_or(1, usize::from))
});

pub fn core_count() -> usize {
    GIVEN.1
}

/// How one member divides the cores. The lanes of the machine's replicas have the first, in the order of
/// their IDs, and all other threads share the rest.
#[derive(Debug, PartialEq)]
pub struct Cores {
    lanes: Vec<usize>,
    rest: Vec<usize>,
}

impl Cores {
    /// `None` if the lanes would leave no core.
    pub fn of(me: NodeId, membership: &Membership, lanes: usize) -> Option<Cores> {
        let here = on_same_machine(me, membership).filter(|(_, member)| member.shard.is_some());
        Cores::divide(&GIVEN.0, me, &Vec::from_iter(here.map(|(id, _)| id)), lanes)
    }

    fn divide(all: &[usize], me: NodeId, replicas: &[NodeId], lanes: usize) -> Option<Cores> {
        let (for_lanes, rest) = all.split_at_checked(replicas.len() * lanes)?;
        let own = for_lanes.chunks(lanes).zip(replicas).find(|&(_, &id)| id == me);
        let lanes = own.map_or_else(Vec::new, |(cores, _)| cores.to_vec());
        (!rest.is_empty()).then(|| Cores { lanes, rest: rest.to_vec() })
    }

    /// Moves every thread of the process off the lanes' cores. Call it before any lane starts.
    pub fn clear_lanes(&self) {
        let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let ids = threads.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
        ids.for_each(|id| confine(Some(id), &self.rest));
    }

    /// Moves this thread, and those that it starts from now on, to the cores for that work.
    pub fn take_for(&self, work: Work) {
        match work {
            Work::Lane(index) => confine(None, &self.lanes[index..=index]),
            // Its own lanes are idle meanwhile.
            Work::Load => confine(None, &[&self.lanes[..], &self.rest].concat()),
            Work::Other => confine(None, &self.rest),
        }
    }
}

/// Gives this thread all the cores back, since a program that takes the process's place inherits its own.
pub fn release() {
    confine(None, &GIVEN.0);
}

/// A thread that cannot be moved is only slower.
fn confine(thread: Option<Pid>, cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    _ = sched_setaffinity(thread, &set);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_replicas_of_a_machine_take_different_cores_and_leave_some_to_the_rest() {
        let (all, replicas) = ([2, 3, 4, 5, 8], [NodeId(1), NodeId(7)]);
        let divide = |me, lanes| Cores::divide(&all, NodeId(me), &replicas, lanes);
        assert_eq!(divide(7, 2), Some(Cores { lanes: vec![4, 5], rest: vec![8] }));
        assert_eq!(divide(3, 2), Some(Cores { lanes: vec![], rest: vec![8] }));
        assert_eq!(divide(1, 3), None);
        assert_eq!(Cores::divide(&all, NodeId(1), &replicas[..1], 5), None);
    }
}
