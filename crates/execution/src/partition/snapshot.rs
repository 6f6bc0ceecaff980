//! A partition at one slot, for a checkpoint or for another shard.

use std::io::{self, BufRead, Read, Write};

use gridlog_protocol::{PartitionId, Slot, StateMachine, codec};

use crate::partition::{Ledger, Partition, Point};
use crate::{Backlog, release_0_1};

/// An image begins with eight bytes: seven for the length of its header, and one for this version.
const HEADER_VERSION: u8 = 1;
const VERSION_SHIFT: u32 = 56;

/// Everything about a partition: its state machine, kept results, held commands and unconfirmed
/// halves. It names no shard or lane, so any lane that holds the partition may install it.
#[derive(Clone)]
pub struct Snapshot<S> {
    id: PartitionId,
    /// Its `restored` is the point at which the image was taken.
    partition: Partition<S>,
}

impl<S: StateMachine> Snapshot<S> {
    pub(crate) fn of(id: PartitionId, partition: &Partition<S>, now: Point) -> Self {
        let restored = partition.restored.max(now);
        Snapshot {
            id,
            partition: Partition { changed: restored.slot, restored, ..partition.clone() },
        }
    }

    pub(crate) fn into_partition(self) -> Partition<S> {
        self.partition
    }

    /// Runs what the partition has missed. The image is then good only for
    /// [`Lane::admit`](crate::Lane::admit).
    pub fn catch_up(&mut self, backlog: Backlog) {
        backlog.run(&mut self.partition);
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
    pub fn write_to(self, to: &mut dyn Write) -> io::Result<()> {
        let head = codec::encode(&(self.id, self.partition.restored, &self.partition.ledger));
        let prefix = u64::from(HEADER_VERSION) << VERSION_SHIFT | head.len() as u64;
        to.write_all(&prefix.to_le_bytes())?;
        to.write_all(&head)?;
        self.partition.machine.into_checkpoint(to)
    }

    /// Reads exactly the bytes that [`write_to`](Self::write_to) wrote.
    pub fn read_from(from: &mut dyn BufRead) -> io::Result<Self> {
        let (id, restored, ledger): (PartitionId, Point, Ledger) =
            codec::decode(&read_header(from)?).map_err(invalid)?;
        Ok(Snapshot { id, partition: Partition::restored(S::restore(id, from)?, ledger, restored) })
    }
}

/// Reads an image's header, and gives it in the present encoding.
fn read_header(from: &mut dyn BufRead) -> io::Result<Vec<u8>> {
    let mut prefix = [0; 8];
    from.read_exact(&mut prefix)?;
    let prefix = u64::from_le_bytes(prefix);
    let mut header = Vec::new();
    from.take(prefix & ((1 << VERSION_SHIFT) - 1)).read_to_end(&mut header)?;
    match (prefix >> VERSION_SHIFT) as u8 {
        HEADER_VERSION => Ok(header),
        0 => release_0_1::upgrade_header(&header).map_err(invalid),
        unknown => {
            Err(invalid(format!("a snapshot has a header of the unknown version {unknown}")))
        }
    }
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
