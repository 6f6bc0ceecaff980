//! The header of a bundle, which lists the partitions in its range that have grown into files of
//! their own. Until a manifest names those files, only this list can show that one is missing.

use std::io::{self, Write};

use gridlog_protocol::PartitionId;
use gridlog_protocol::wire::catch_up::FileId;

pub(crate) fn write_outgrown(partitions: &[PartitionId], to: &mut dyn Write) -> io::Result<()> {
    to.write_all(&(partitions.len() as u16).to_le_bytes())?;
    partitions.iter().try_for_each(|partition| to.write_all(&partition.0.to_le_bytes()))
}

pub(crate) fn check_outgrown(
    bundle: &mut dyn io::Read,
    is_missing: impl Fn(FileId) -> bool,
) -> io::Result<()> {
    let mut next = || {
        let mut bytes = [0; 2];
        bundle.read_exact(&mut bytes).map(|()| u16::from_le_bytes(bytes))
    };
    for _ in 0..next()? {
        let partition = PartitionId(next()?);
        if is_missing(FileId::Snapshot(partition)) {
            let complaint = format!("the image of partition {partition} is missing");
            return Err(io::Error::new(io::ErrorKind::InvalidData, complaint));
        }
    }
    Ok(())
}
