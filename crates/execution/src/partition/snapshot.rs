//! Snapshots of one partition, which are used for checkpoints and for migration.

use std::io::{self, BufRead, Read, Write};

use gridlog_protocol::{PartitionId, Slot, StateMachine, codec};

use crate::partition::{Ledger, Partition, Point};
use crate::{Backlog, release_0_1};

/// The version of a snapshot's header. A snapshot begins with eight bytes: seven for the length of
/// the header, and one for this.
const HEADER_VERSION: u8 = 1;
const VERSION_SHIFT: u32 = 56;

/// A partition's whole state at one slot: its state machine, stored results, lock queue,
/// unconfirmed votes and recorded changes. It names no shard or lane, so any lane that runs the
/// partition may install it.
#[derive(Clone)]
pub struct Snapshot<S> {
    id: PartitionId,
    /// Its `restored` is the point at which the snapshot was taken.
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

    /// Runs the records that the partition has missed. The snapshot is then ahead of its own
    /// [`slot`](Self::slot), so its only valid use is [`Lane::admit`](crate::Lane::admit).
    pub fn catch_up(&mut self, backlog: Backlog) {
        backlog.run(&mut self.partition);
    }

    pub fn partition(&self) -> PartitionId {
        self.id
    }

    /// The snapshot reflects every slot up to this one, and none after.
    pub fn slot(&self) -> Slot {
        self.partition.restored.slot
    }

    /// Roughly how much memory it takes.
    pub fn size_bytes(&self) -> u64 {
        self.partition.size_bytes()
    }

    /// Encodes the snapshot. It makes many small writes and adds no checksum, so the caller should
    /// buffer and checksum the stream.
    pub fn write_to(self, to: &mut dyn Write) -> io::Result<()> {
        let head = codec::encode(&(self.id, self.partition.restored, &self.partition.ledger));
        let prefix = u64::from(HEADER_VERSION) << VERSION_SHIFT | head.len() as u64;
        to.write_all(&prefix.to_le_bytes())?;
        to.write_all(&head)?;
        self.partition.machine.into_checkpoint(to)
    }

    /// Reads exactly the bytes that [`write_to`](Self::write_to) wrote.
    pub fn read_from(from: &mut dyn BufRead) -> io::Result<Self> {
        SnapshotHeader::read_from(from)?.read_state(from)
    }
}

/// The start of an encoded snapshot, which tells a reader whether it wants the rest.
pub struct SnapshotHeader {
    id: PartitionId,
    restored: Point,
    ledger: Ledger,
}

impl SnapshotHeader {
    pub fn read_from(from: &mut dyn BufRead) -> io::Result<Self> {
        let (id, restored, ledger) = codec::decode(&read_header(from)?).map_err(invalid)?;
        Ok(SnapshotHeader { id, restored, ledger })
    }

    pub fn partition(&self) -> PartitionId {
        self.id
    }

    /// See [`Snapshot::slot`].
    pub fn slot(&self) -> Slot {
        self.restored.slot
    }

    /// Reads the state machine that follows the header.
    pub fn read_state<S: StateMachine>(self, from: &mut dyn BufRead) -> io::Result<Snapshot<S>> {
        let SnapshotHeader { id, restored, ledger } = self;
        Ok(Snapshot { id, partition: Partition::restored(S::restore(id, from)?, ledger, restored) })
    }
}

/// Reads a snapshot's header, and converts it to the current encoding if it is older.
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
