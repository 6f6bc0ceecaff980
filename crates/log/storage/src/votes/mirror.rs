//! Acknowledging a commit on a slow disk after one sync, and not after two.
//!
//! Until a commit's mark is durable, damage to the commit would pass for a torn write. On a slow disk
//! the commit is therefore also written to a *mirror* file, and both are synced at once. A start reads
//! whatever lies beyond the mark from the mirror, if that is sound. So it takes two faults to lose an
//! acknowledged commit, just as it does once the commit has its mark.
//!
//! Two files take turns. A commit's mark is durable after the next commit's sync, and its mirror is
//! written over only after that.

use std::io;

use gridlog_protocol::codec;
use serde::{Deserialize, Serialize};

use super::segment::Name;
use crate::frame::{self, Salt};
use crate::fs::{is_out_of_space, read_around_errors};
use crate::{File, Fs};

/// The bytes of one commit, and where they lie in the segment with this salt.
#[derive(Serialize, Deserialize)]
pub struct Commit {
    pub salt: Salt,
    pub offset: u64,
    pub bytes: Vec<u8>,
}

/// The mirror files that this process has written.
pub struct Mirrors<F> {
    files: [Option<F>; 2],
    next: usize,
}

/// A mirror that has been written, and awaits a sync.
pub struct Unsynced<'a, F> {
    pub file: &'a F,
    /// Its name needs a sync too.
    pub is_new: bool,
}

impl<F: File> Mirrors<F> {
    pub fn new() -> Mirrors<F> {
        Mirrors { files: [None, None], next: 0 }
    }

    /// Writes the commits of one sync, unless there are none or the disk has no room for them.
    pub fn write(
        &mut self,
        fs: &impl Fs<File = F>,
        commits: &[Commit],
    ) -> io::Result<Option<Unsynced<'_, F>>> {
        if commits.is_empty() {
            return Ok(None);
        }
        let mut bytes = Vec::new();
        frame::append_value(Salt::default(), &mut bytes, commits);
        bytes.resize(bytes.len().next_multiple_of(fs.page_bytes() as usize), 0);
        let (turn, existing) = (self.next, self.files[self.next].take());
        let is_new = existing.is_none();
        let file = existing.map_or_else(|| fs.create(&Name::Mirror.numbered(turn as u64)), Ok);
        match file.and_then(|file| file.write_at(0, &bytes).map(|()| file)) {
            Ok(file) => {
                self.next = 1 - turn;
                Ok(Some(Unsynced { file: self.files[turn].insert(file), is_new }))
            }
            Err(error) if is_out_of_space(&error) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

/// The commits in the sound mirrors that earlier processes left, or `None` if they left no mirror.
pub fn read(fs: &impl Fs) -> io::Result<Option<Vec<Commit>>> {
    let mut commits = None::<Vec<Commit>>;
    for number in Name::Mirror.numbers(fs)? {
        let file = fs.open(&Name::Mirror.numbered(number))?;
        let mut bytes = vec![0; file.size()? as usize];
        read_around_errors(&file, 0, &mut bytes)?;
        let frame = frame::split(Salt::default(), &bytes).ok();
        let sound = frame.and_then(|(payload, _)| codec::decode::<Vec<Commit>>(payload).ok());
        commits.get_or_insert_default().extend(sound.unwrap_or_default());
    }
    Ok(commits)
}

/// Removes the mirrors of earlier processes. Call it once a mark or a head covers what they hold.
pub fn remove(fs: &impl Fs) -> io::Result<()> {
    Name::Mirror.numbers(fs)?.into_iter().try_for_each(|it| fs.remove(&Name::Mirror.numbered(it)))
}
