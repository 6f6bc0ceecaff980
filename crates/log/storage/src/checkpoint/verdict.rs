//! The file that remembers whether a replica's state was found to differ from its peers'.
//!
//! The file is empty, and its name is the verdict. So a verdict takes no room on a full disk, and
//! has no bytes that could be torn or damaged. It outlasts wipes and state transfers, which may keep
//! some of the wrong state.

use std::io;

use gridlog_protocol::{NodeId, Slot};

use super::fatal;
use crate::Fs;
use crate::fs::is_out_of_space;

/// What the comparison of state hashes has shown of a replica, mildest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    #[default]
    Sound,
    /// A peer differs at this slot, and no majority has said which of the two is right.
    Disputed(Slot, NodeId),
    /// A majority agrees on another hash at this slot. Only an operator clears this verdict.
    Outvoted(Slot),
}

impl Verdict {
    /// The verdict on the state in `folder`. If there are several, the gravest counts.
    pub fn read(folder: &impl Fs) -> io::Result<Verdict> {
        Ok(recorded(folder)?.into_iter().max().unwrap_or_default())
    }

    /// Makes the file if it is missing and the disk has room, so that a later verdict needs none.
    pub fn reserve(folder: &impl Fs) -> io::Result<()> {
        if !recorded(folder)?.is_empty() {
            return Ok(());
        }
        match folder.create(&Verdict::Sound.file_name()) {
            Err(error) if is_out_of_space(&error) => Ok(()),
            created => created.and_then(|_| folder.sync_dir().map_err(fatal)),
        }
    }

    /// Durably replaces the verdict.
    pub fn write(self, folder: &impl Fs) -> io::Result<()> {
        let mut earlier = recorded(folder)?;
        if !earlier.contains(&self) {
            match earlier.pop() {
                Some(old) => folder.rename(&old.file_name(), &self.file_name())?,
                None => drop(folder.create(&self.file_name())?),
            }
            folder.sync_dir().map_err(fatal)?;
        }
        for old in earlier.into_iter().filter(|&old| old != self) {
            folder.remove(&old.file_name())?;
            folder.sync_dir().map_err(fatal)?;
        }
        Ok(())
    }

    pub fn file_name(self) -> String {
        match self {
            Verdict::Sound => "sound".to_owned(),
            Verdict::Disputed(slot, peer) => format!("disputed-{}-{}", slot.0, peer.0),
            Verdict::Outvoted(slot) => format!("outvoted-{}", slot.0),
        }
    }

    pub(super) fn from_file_name(name: &str) -> Option<Verdict> {
        let verdict = match name.split('-').collect::<Vec<_>>()[..] {
            ["sound"] => Verdict::Sound,
            ["disputed", slot, peer] => {
                Verdict::Disputed(Slot(slot.parse().ok()?), NodeId(peer.parse().ok()?))
            }
            ["outvoted", slot] => Verdict::Outvoted(Slot(slot.parse().ok()?)),
            _ => return None,
        };
        (verdict.file_name() == name).then_some(verdict)
    }
}

fn recorded(folder: &impl Fs) -> io::Result<Vec<Verdict>> {
    Ok(folder.list()?.iter().filter_map(|name| Verdict::from_file_name(name)).collect())
}
