//! One node's own timeouts and bounds. The defaults suit one data centre.
//!
//! They may differ between nodes and change at any restart, so none may decide the result of a
//! logged command. Those that do are [`ClusterSettings`](crate::ClusterSettings).

use std::time::Duration;

use crate::memory::Budget;
use crate::{Cost, Tempo, price};

#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    /// How long a silent peer is given before its work goes to another. Every other timeout
    /// between nodes is a multiple of this. It stretches by itself while round trips are long.
    pub patience: Duration,
    /// Batches grow so that a batcher or a proxy sends about this many messages a second at most.
    pub messages_per_second: u32,
    /// How the node [beats](crate::Beat) under load, if it does.
    pub tempo: Option<Tempo>,
    /// Whether a proxy leader sends a payload out while it asks for the slot. That saves a write two
    /// crossings of the network, and costs the acceptors a message to every replica.
    pub short_path: bool,
    /// How many replicas or batchers a node deals with directly. A cluster with more passes the log
    /// through relays, has its proxies gather watermarks, and gives each batcher home replicas.
    pub fan_out: usize,
    /// How much of one tenant's reads a lane answers before the others have their turns. A larger
    /// one is more efficient, and a smaller one makes a flood delay other tenants less.
    pub quantum: Cost,
    /// How long trimming waits for a replica that is down or behind, while there is room.
    pub trim_slack: Duration,
    /// Take it that no acceptor's disk is ever rolled back, as classic Paxos does.
    pub trust_disks: bool,
    /// The operator's word that this acceptor's disk was not rolled back before this start.
    pub is_disk_trusted: bool,
    /// The operator's word that no copy of this folder, and no saved image of this machine, will ever start.
    pub is_only_copy: bool,
    /// The driver has found that the acceptor last voted in another folder, or on another machine.
    pub is_folder_copied: bool,
    /// A shard refuses to grow once a replica's state takes this much memory.
    pub state_limit_bytes: u64,
    /// A replica's share of its machine's cores, which it reports with its load.
    pub cores: f32,
    /// How much of one tenant's answers may be on the way from a replica to an unbatcher.
    /// Other tenants' answers may wait for that much to cross the link.
    pub answer_window_bytes: u64,
}

impl Settings {
    /// Whether the operator has given a word for the disk that this process starts on.
    pub fn trusts_own_disk(&self) -> bool {
        self.trust_disks || self.is_disk_trusted
    }

    /// How many bytes of the log are one quantum of work. Windows and budgets are multiples of this.
    pub fn quantum_bytes(&self) -> usize {
        (self.quantum / price::RECORD_BYTE).max(2)
    }

    /// A longer message is not repeated while a copy may be on the link. By default it is 16 KiB.
    pub fn large_message_bytes(&self) -> usize {
        self.quantum_bytes() / 5
    }

    /// How many bytes of resends a batcher or a replica may save up for.
    pub fn resend_burst_bytes(&self) -> usize {
        self.quantum_bytes() * 8
    }

    /// The sizes that follow from the limit on a replica's state.
    pub fn memory_budget(&self) -> Budget {
        Budget { state_bytes: self.state_limit_bytes }
    }

    /// The most memory in which a replica's process is resident: its limit, and three sevenths as
    /// much again or 128 MiB, whichever is more. Other roles in the same process come on top.
    pub fn most_resident_bytes(&self) -> u64 {
        self.memory_budget().most_resident_bytes()
    }

    /// See [`Budget::buffer_bytes`].
    pub fn buffer_limit_bytes(&self) -> usize {
        self.memory_budget().buffer_bytes() as usize
    }
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            patience: Duration::from_millis(100),
            messages_per_second: 20_000,
            tempo: None,
            short_path: true,
            fan_out: 64,
            quantum: Cost::from_micros(1000),
            trim_slack: Duration::from_secs(20),
            trust_disks: false,
            is_disk_trusted: false,
            is_only_copy: false,
            is_folder_copied: false,
            state_limit_bytes: u64::MAX,
            cores: f32::INFINITY,
            answer_window_bytes: 2 << 20,
        }
    }
}
