//! How busy a replica's partitions are, and with what. None of this is replicated state.

use std::iter::Sum;
use std::ops::Add;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::PartitionId;

/// Shares of one thread's time, estimated from the number and the sizes of requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub writes: f32,
    pub reads: f32,
}

/// The load on one replica during its latest interval of measurement.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Loads {
    /// How many intervals this process has measured.
    pub serial: u64,
    /// The number of threads that share the load.
    pub lanes: u32,
    /// How many of them can run at once. It is less than `lanes` on a machine with too few cores.
    pub cores: f32,
    pub total: Load,
    /// The busiest first.
    pub busiest: Vec<(PartitionId, Load)>,
}

/// A request that stands for a fixed amount of a thread's time. It may name what a tenant keeps, so
/// only operators are shown it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub partition: PartitionId,
    pub kind: SampleKind,
    /// The start of the command or query.
    pub request: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SampleKind {
    Write,
    Read,
}

impl Load {
    pub fn sum(self) -> f32 {
        self.writes + self.reads
    }
}

impl Add for Load {
    type Output = Load;

    fn add(self, other: Load) -> Load {
        Load { writes: self.writes + other.writes, reads: self.reads + other.reads }
    }
}

impl Sum for Load {
    fn sum<I: Iterator<Item = Load>>(loads: I) -> Load {
        loads.fold(Load::default(), Add::add)
    }
}
