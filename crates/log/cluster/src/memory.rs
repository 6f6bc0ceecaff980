//! What each node lets its clients hold, and the most memory that its process takes as a result.
//!
//! `docs/memory.md` states these figures.

use gridlog_protocol::{Member, Role, Settings};

/// The program, its threads, its links, and the queues of any one role but the replica.
const ROLE_BYTES: u64 = 128 << 20;
/// What TLS keeps for a client's connection, with the largest record half received.
const CONNECTION_BYTES: u64 = 48 << 10;

/// The bounds on one node's clients. Their buffers hold unfinished requests and unread answers.
pub struct ClientLimits {
    /// On the buffers of all clients together.
    pub all_bytes: usize,
    /// On those of one tenant whose certificate is for only some volumes.
    pub tenant_bytes: usize,
    /// With TLS. `None` if only the limit on open files bounds them.
    pub connections: Option<usize>,
}

const AT_THE_EDGE: ClientLimits =
    ClientLimits { all_bytes: 512 << 20, tenant_bytes: 64 << 20, connections: None };
/// Here clients ask only for the membership, and operators for the status and for backups.
const ELSEWHERE: ClientLimits =
    ClientLimits { all_bytes: 64 << 20, tenant_bytes: 4 << 20, connections: Some(1024) };

/// Who is doing their worst to a node.
#[derive(Clone, Copy)]
pub enum Hostile {
    /// One tenant whose certificate is for only some volumes.
    OneTenant,
    Everybody,
}

impl ClientLimits {
    pub fn of(member: &Member) -> ClientLimits {
        let has = |role| member.roles.contains(&role);
        if has(Role::Batcher) || has(Role::Unbatcher) { AT_THE_EDGE } else { ELSEWHERE }
    }

    /// Shrinks the buffers to an eighth of a small machine's memory, since they may be resident
    /// twice over. They keep the room that any node has, which holds the largest request.
    pub fn within(self, memory_bytes: u64) -> ClientLimits {
        let fitting = usize::try_from(memory_bytes / 8).unwrap_or(usize::MAX);
        let all_bytes = fitting.clamp(ELSEWHERE.all_bytes, self.all_bytes);
        ClientLimits { all_bytes, tenant_bytes: self.tenant_bytes.min(all_bytes / 8), ..self }
    }
}

/// The most resident memory of the member's process, if its clients try to have up to
/// `connections` open to it.
pub fn most_resident_bytes(
    member: &Member,
    settings: &Settings,
    hostile: Hostile,
    connections: usize,
) -> u64 {
    let limits = ClientLimits::of(member);
    let buffer_bytes = match hostile {
        Hostile::OneTenant => limits.tenant_bytes as u64,
        Hostile::Everybody => limits.all_bytes as u64,
    };
    let connections = connections.min(limits.connections.unwrap_or(usize::MAX)) as u64;
    // Twice, for the buffers of closed connections that the allocator has yet to use again.
    let for_clients = 2 * buffer_bytes + connections * CONNECTION_BYTES;
    let role_bytes = |role: &Role| match role {
        Role::Replica => settings.most_resident_bytes(),
        _ => ROLE_BYTES,
    };
    member.roles.iter().map(role_bytes).fold(for_clients, u64::saturating_add)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_buffers_shrink_with_the_memory_in_force() {
        let mib = |it: ClientLimits| (it.all_bytes >> 20, it.tenant_bytes >> 20);
        let at_the_edge = [256, 1024, 65_536].map(|memory: u64| AT_THE_EDGE.within(memory << 20));
        assert_eq!(at_the_edge.map(mib), [(64, 8), (128, 16), (512, 64)]);
        assert_eq!(mib(ELSEWHERE.within(256 << 20)), (64, 4));
    }
}
