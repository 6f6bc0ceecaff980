//! What this machine remembers of the files with `data` that its imports have made.
//!
//! A store may find contents by `data`. If a second run made a file again that has been renamed or deleted, a
//! collector would erase a live file's contents. The tree cannot tell such a file from one that was never made, so
//! each run keeps a write-ahead log in its user's state folder:
//!
//! ```text
//! ~/.local/state/gridlog/imports-CLUSTER/VOLUME-ID/RUN
//! ```
//!
//! Invariant: a file is in a synced [`Note::Sent`] before any command that makes it is sent.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use gridlog_client::Position;
use gridlog_metadata::NewEntry;
use gridlog_metadata::api::Kind;
use gridlog_protocol::codec;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Whether the entry is a file with data. A link's data is its target, and names no contents.
pub fn has_data(entry: NewEntry<'_>) -> bool {
    entry.kind == Kind::File && !entry.data.is_empty()
}

/// A hash of a file's path and data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint([u8; 8]);

impl Fingerprint {
    /// `None` unless the entry is a file with data.
    pub fn of(directory: &str, entry: NewEntry<'_>) -> Option<Fingerprint> {
        has_data(entry).then(|| {
            let parts = [entry.name.as_bytes(), entry.data].into_iter();
            let seed = xxh3_64(directory.as_bytes());
            Fingerprint(parts.fold(seed, |seed, it| xxh3_64_with_seed(it, seed)).to_le_bytes())
        })
    }
}

#[derive(Serialize, Deserialize)]
enum Note {
    /// A command with these files is about to be sent. Commands are numbered from 0 in the order of these notes.
    /// The change feed has every later change after the position `watched`.
    Sent { files: Vec<Fingerprint>, watched: Option<Position> },
    /// That command made or found its first `reached` files, and will never make the others.
    Answered { command: usize, reached: usize },
}

/// The notes of one run on one volume. A listing may have thousands of volumes, so the file is not kept open.
pub struct Notes {
    path: PathBuf,
    /// How many have been noted. `None` after a failed write, since a reader stops at a torn note.
    commands: Mutex<Option<usize>>,
}

/// What all earlier runs have noted of one volume. Both lists are sorted.
#[derive(Default)]
pub struct Noted {
    pub made: Vec<Fingerprint>,
    /// The files of the commands that got no answer.
    pub unanswered: Vec<Fingerprint>,
    /// A position before all of those commands, from which the feed recorded the volume.
    pub watched: Option<Position>,
}

impl Notes {
    pub fn begin(folder: &Path) -> io::Result<Arc<Notes>> {
        fs::create_dir_all(folder)?;
        let (_, path) = tempfile::Builder::new().prefix("run-").tempfile_in(folder)?.keep()?;
        // The five folders that may be new, and the home above them.
        for folder in folder.ancestors().take(6).flat_map(File::open) {
            // A read-only root may have no sync.
            folder.sync_all().or_else(|it| match it.kind() {
                io::ErrorKind::InvalidInput => Ok(()),
                _ => Err(it),
            })?;
        }
        Ok(Arc::new(Notes { path, commands: Mutex::new(Some(0)) }))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Blocks until the note is durable, and returns the command's number.
    pub fn sent(&self, files: Vec<Fingerprint>, watched: Option<Position>) -> io::Result<usize> {
        let (file, command) = self.append(&Note::Sent { files, watched })?;
        file.sync_data().map(|()| command)
    }

    /// It is not synced, since losing it only leaves the command in doubt.
    pub fn answered(&self, command: usize, reached: usize) -> io::Result<()> {
        self.append(&Note::Answered { command, reached }).map(drop)
    }

    /// Also returns how many commands were noted before.
    fn append(&self, note: &Note) -> io::Result<(File, usize)> {
        let mut file = File::options().append(true).open(&self.path)?;
        let bytes = codec::encode(note);
        let frame = codec::encode(&(xxh3_64(&bytes), &bytes));
        let mut commands = self.commands.lock().expect("a panic aborts");
        let before = commands.take().ok_or_else(|| io::Error::other("a write has failed"))?;
        file.write_all(&frame)?;
        *commands = Some(before + usize::from(matches!(note, Note::Sent { .. })));
        Ok((file, before))
    }
}

impl Noted {
    pub fn read(folder: &Path) -> io::Result<Noted> {
        let (mut noted, mut unanswered) = (Noted::default(), Vec::new());
        for run in fs::read_dir(folder)? {
            let (bytes, mut open) = (fs::read(run?.path())?, HashMap::new());
            let frames = codec::decode_each::<(u64, &[u8])>(&bytes).map_while(Result::ok);
            let whole = frames.take_while(|&(sum, note)| sum == xxh3_64(note));
            let mut numbers = 0..;
            for (_, note) in whole {
                match codec::decode(note).map_err(io::Error::other)? {
                    Note::Sent { files, watched } => {
                        open.insert(numbers.next(), (files, watched));
                    }
                    Note::Answered { command, reached } => {
                        let files = open.remove(&Some(command)).into_iter().flat_map(|it| it.0);
                        noted.made.extend(files.take(reached));
                    }
                }
            }
            unanswered.extend(open.into_values());
        }
        noted.made.sort_unstable();
        // A later run may have settled a command, whose position the feed then need not reach.
        for (files, _) in &mut unanswered {
            files.retain(|it| noted.made.binary_search(it).is_err());
        }
        unanswered.retain(|it| !it.0.is_empty());
        noted.watched = unanswered.iter().map(|it| it.1).min().flatten();
        noted.unanswered.extend(unanswered.into_iter().flat_map(|it| it.0));
        noted.unanswered.sort_unstable();
        Ok(noted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_that_are_cut_anywhere_leave_no_sent_file_out() {
        let folder = tempfile::tempdir().unwrap();
        let file = |number| Fingerprint([number; 8]);
        let notes = Notes::begin(folder.path()).unwrap();
        let length = || fs::metadata(notes.path()).unwrap().len();
        let first = notes.sent(vec![file(1), file(2)], Some(Position(7))).unwrap();
        let first_sent = length();
        notes.sent(vec![file(3)], Some(Position(9))).unwrap();
        notes.answered(first, 1).unwrap();

        let Noted { made, unanswered, watched } = Noted::read(folder.path()).unwrap();
        assert_eq!((made, unanswered, watched), (vec![file(1)], vec![file(3)], Some(Position(9))));
        for cut in (first_sent..length()).rev() {
            File::options().write(true).open(notes.path()).unwrap().set_len(cut).unwrap();
            let Noted { made, unanswered, watched } = Noted::read(folder.path()).unwrap();
            assert!(made.is_empty() && unanswered.starts_with(&[file(1), file(2)]), "{cut}");
            assert_eq!(watched, Some(Position(7)));
        }
    }
}
