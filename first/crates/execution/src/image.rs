//! A partition at one slot, for a checkpoint or for another shard.

use std::io::{self, BufRead, Read, Write};

use gridlog_protocol::{PartitionId, Slot, StateMachine, codec};

use crate::partition::{Ledger, Partition, Point};

/// Everything about a partition: its state machine, kept results, held commands and unconfirmed
/// halves. It names no shard or lane, so any lane that holds the partition may install it.
#[derive(Clone)]
pub struct Image<S> {
    id: PartitionId,
    /// Its `restored` is the point at which the image was taken.
    partition: Partition<S>,
}

impl<S: StateMachine> Image<S> {
    pub(crate) fn of(id: PartitionId, partition: &Partition<S>, now: Point) -> Self {
        let restored = partition.restored.max(now);
        Image { id, partition: Partition { changed: restored.slot, restored, ..partition.clone() } }
    }

    pub(crate) fn into_partition(self) -> Partition<S> {
        self.partition
    }

    pub fn partition(&self) -> PartitionId {
        self.id
    }

    /// The image reflects every slot up to this one, and none after.
    pub fn slot(&self) -> Slot {
        self.partition.restored.slot
    }

    /// Roughly how much memory it takes.
    pub fn size_bytes(&self) -> u64 {
        self.partition.size_bytes()
    }

    /// Makes many small writes, and adds no checksum: both are for the caller to mend.
    pub fn write_to(&self, to: &mut dyn Write) -> io::Result<()> {
        let head = codec::encode(&(self.id, self.partition.restored, &self.partition.ledger));
        to.write_all(&(head.len() as u64).to_le_bytes())?;
        to.write_all(&head)?;
        self.partition.machine.checkpoint(to)
    }

    /// Reads exactly the bytes that [`write_to`](Self::write_to) wrote.
    pub fn read_from(from: &mut dyn BufRead) -> io::Result<Self> {
        let mut length = [0; 8];
        from.read_exact(&mut length)?;
        let mut head = Vec::new();
        from.take(u64::from_le_bytes(length)).read_to_end(&mut head)?;
        let (id, restored, ledger): (PartitionId, Point, Ledger) = codec::decode(&head)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        let machine = S::restore(id, from)?;
        Ok(Image { id, partition: Partition { machine, ledger, changed: restored.slot, restored } })
    }
}
