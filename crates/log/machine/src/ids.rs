//! The identifiers that a service sees.

/// Defines an identifier: an integer of its own type, which is encoded and shown as the integer.
#[macro_export]
macro_rules! id {
    ($(#[$doc:meta])* $name:ident($(#[$field:meta])* $int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[serde(transparent)]
        pub struct $name($(#[$field])* pub $int);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// A member of the cluster. Never reused.
    NodeId(u32)
}
id! {
    /// A command's sequence number among all the commands in the log, across shards. One slot holds
    /// many positions. The first is 1.
    Position(u64)
}
id! {
    /// The unit of execution and of placement: an independent state machine fed by the one log.
    PartitionId(u16)
}

/// Positions are divided into *generations* of this many. A restored cluster begins in a later one than its original.
pub const POSITIONS_PER_GENERATION: u64 = 1 << 48;
