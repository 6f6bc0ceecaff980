//! Timeouts and bounds. Any values are safe; the defaults suit one data centre.

use std::time::Duration;

#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    /// How long a silent peer is given before its work goes to another. Every other timeout
    /// between nodes is a multiple of this.
    pub patience: Duration,
    /// Batches grow so that a batcher or a proxy sends about this many messages a second at most.
    pub messages_per_second: u32,
    /// A session ends after this much log time without a renewal. The same on every replica.
    pub session_ttl: Duration,
    /// How long trimming waits for a replica that is down or behind, while there is room.
    pub trim_slack: Duration,
    /// Take it that no acceptor's disk is ever rolled back, as classic Paxos does.
    pub trust_disks: bool,
    /// A shard refuses to grow once a replica's state takes this much memory.
    pub state_limit_bytes: u64,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            patience: Duration::from_millis(100),
            messages_per_second: 20_000,
            session_ttl: Duration::from_secs(90),
            trim_slack: Duration::from_secs(20),
            trust_disks: false,
            state_limit_bytes: u64::MAX,
        }
    }
}
