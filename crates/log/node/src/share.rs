//! How much of its machine a node takes, unless it is told.

use std::net::SocketAddr;

use gridlog_cluster::hosts::split_address;
use gridlog_cluster::memory_in_force;
use gridlog_protocol::{Member, Membership, NodeId, Role};

/// Every lane passes through every slot, so more must be asked for.
const MOST_LANES: usize = 8;
/// More would only wait for the one thread that makes the batches.
const MOST_IO_THREADS: usize = 4;
/// The rest is for buffers, the change feed, and pages that a checkpoint holds on to.
const STATE_PERCENT: u64 = 70;
/// Code, threads and the allocator's spare memory do not shrink with the machine.
const LEAST_REST_BYTES: u64 = 256 << 20;

pub struct Share {
    pub cores: f32,
    pub lanes: usize,
    /// The cores on which a replica loads its checkpoint. A long load gives way to other threads.
    pub load_cores: usize,
    pub io_threads: usize,
    pub state_bytes: u64,
}

impl Share {
    /// A lane a core. On a machine with other nodes, its replicas share half of the cores.
    /// A host's sidecars share a third of its cores, and leave the rest to the frontends.
    pub fn of(me: NodeId, membership: &Membership) -> Share {
        let mine = host(&membership.nodes[&me]);
        let here: Vec<_> = membership.nodes.values().filter(|it| host(it) == mine).collect();
        let replicas = here.iter().filter(|it| it.shard.is_some() || it.is_blank()).count().max(1);
        let cores = crate::pinning::core_count();
        let parts = if here.len() == 1 { 1 } else { 2 * replicas };
        let is_sidecar = |member: &Member| member.roles.contains(&Role::Sidecar);
        let sidecars =
            on_same_machine(me, membership).filter(|(_, it)| is_sidecar(it)).count().max(1);
        let io_threads = if is_sidecar(&membership.nodes[&me]) { cores / 3 / sidecars } else { 0 };
        let sharers = on_same_machine(me, membership).filter(|(_, it)| it.shard.is_some()).count();
        // A blank node reports the limit that it would have as a replica, so that the healer can judge
        // it. A local cluster has no other machine, and must be able to heal all the same.
        let own = &membership.nodes[&me];
        let sharers = sharers + usize::from(own.is_blank() && !is_loopback(own));
        Share {
            io_threads: io_threads.min(MOST_IO_THREADS),
            cores: cores as f32 / parts as f32,
            load_cores: cores,
            lanes: (cores / parts).clamp(1, MOST_LANES),
            state_bytes: state_within(memory_in_force() / sharers.max(1) as u64),
        }
    }
}

/// Different loopback addresses are one machine too.
pub fn on_same_machine(
    me: NodeId,
    membership: &Membership,
) -> impl Iterator<Item = (NodeId, &Member)> {
    let own = &membership.nodes[&me];
    let is_here = move |it: &Member| host(it) == host(own) || is_loopback(it) && is_loopback(own);
    membership.nodes.iter().map(|(&id, it)| (id, it)).filter(move |(_, it)| is_here(it))
}

fn state_within(memory_bytes: u64) -> u64 {
    let least_rest = LEAST_REST_BYTES.min(memory_bytes / 4 * 3);
    (memory_bytes / 100 * STATE_PERCENT).min(memory_bytes - least_rest)
}

fn is_loopback(member: &Member) -> bool {
    member.address.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback())
}

fn host(member: &Member) -> Option<&str> {
    split_address(&member.address).map(|(host, _)| host)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_on_different_loopback_addresses_share_the_memory() {
        let hosts = gridlog_cluster::hosts::parse("127.0.1.1\n127.0.1.2\n127.0.1.3").unwrap();
        let spread = |first: &mut _| gridlog_cluster::hosts::spread(first, &hosts, 7400);
        let first = gridlog_cluster::Layout::default().config(spread).unwrap().first;
        let shares = first.with_role(Role::Replica).map(|it| Share::of(it, &first).state_bytes);
        assert!(shares.sum::<u64>() <= memory_in_force());
    }

    #[test]
    fn a_blank_node_beside_a_replica_has_the_limit_that_it_would_have_as_one() {
        let mut now = gridlog_cluster::Layout::default().membership().unwrap();
        let [old, spare] = ["replica-0-0", "proxy-0"].map(|name| now.id_of(name).unwrap());
        let blank = now.nodes.get_mut(&spare).unwrap();
        (blank.roles, blank.address) = ([].into(), "replica-0-1:3".into());
        let next = gridlog_protocol::membership::Repair::Rebuild { old, spare }.after(&now);
        assert_eq!(Share::of(spare, &now).state_bytes, Share::of(spare, &next).state_bytes);
    }

    #[test]
    fn a_small_machine_keeps_a_larger_part_of_its_memory_in_hand() {
        let states = [100, 512, 1000].map(|mib| state_within(mib << 20) >> 20);
        assert_eq!(states, [25, 256, 700]);
    }
}
