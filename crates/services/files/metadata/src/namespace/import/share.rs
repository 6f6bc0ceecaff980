//! Picks one partition's entries out of an import.
//!
//! Every participant of a transaction does this twice, so the work is their number times the number of
//! entries. Another's entry is therefore only stepped over. The home partition validates them all.

use gridlog_machine::{PartitionId, codec};

use super::is_valid;
use crate::NewEntry;
use crate::api::Error;
use crate::batch::{Extras, RawItem};
use crate::layout::{Layout, Ranges};
use crate::namespace::Namespace;
use crate::path::Path;

/// This partition's entries among consecutive ones for one directory, each with its index in the import.
pub struct OwnRun<'a> {
    pub directory: Path<'a>,
    pub entries: Vec<(u32, NewEntry<'a>)>,
}

/// Who owns the names in one directory, as far as this partition knows.
pub enum Owners<'a> {
    All(Option<PartitionId>),
    ByName(&'a Ranges),
}

impl<'a> Owners<'a> {
    pub fn in_directory(layout: &'a Layout, directory: Path<'_>) -> Self {
        match layout.find(directory) {
            Some(split) => Owners::ByName(&split.row.ranges),
            None => Owners::All(layout.owner(directory)),
        }
    }

    #[inline]
    pub fn of(&self, name: &[u8]) -> Option<PartitionId> {
        match self {
            Owners::All(owner) => *owner,
            Owners::ByName(ranges) => ranges.owner_of(name),
        }
    }
}

impl Namespace {
    /// Those of the first `count` entries that this partition owns. No run is empty.
    pub(in crate::namespace) fn own_runs<'a>(
        &self,
        volume: Path<'a>,
        count: u32,
        mut items: &'a [u8],
    ) -> Result<Vec<OwnRun<'a>>, Error> {
        let (mut runs, mut index) = (Vec::new(), 0);
        let mut run = OwnRun { directory: volume, entries: Vec::new() };
        let mut owners = Owners::in_directory(&self.layout, volume);
        while index < count {
            let entry = match codec::take(&mut items).map_err(|_| Error::Invalid)? {
                RawItem::In(directory) => {
                    let directory = Path::parse(directory)?;
                    if directory.volume() != volume.volume() {
                        return Err(Error::Invalid);
                    }
                    let last =
                        std::mem::replace(&mut run, OwnRun { directory, entries: Vec::new() });
                    runs.extend((!last.entries.is_empty()).then_some(last));
                    owners = Owners::in_directory(&self.layout, directory);
                    None
                }
                RawItem::Plain(entry) => Some((entry, Extras::default())),
                RawItem::Full(entry, extras) => Some((entry, extras)),
            };
            let Some((entry, extras)) = entry else { continue };
            if owners.of(entry.name) == Some(self.partition) {
                let entry = entry.with(extras).filter(|&entry| is_valid(run.directory, entry));
                run.entries.push((index, entry.ok_or(Error::Invalid)?));
            }
            index += 1;
        }
        runs.extend((!run.entries.is_empty()).then_some(run));
        Ok(runs)
    }
}
