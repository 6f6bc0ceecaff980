//! The same random calls on the namespace and on a real directory.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use gridlog_metadata::api::{Answer, Error, Kind, Op, volume_of};
use gridlog_protocol::codec;
use rand::prelude::*;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::random::Chooser;
use crate::service::*;

/// Names and sizes. A directory has no size.
type Seen = Vec<(String, Option<u64>)>;

struct Linux<'a>(&'a Path);

impl Linux<'_> {
    fn real(&self, path: &str) -> PathBuf {
        self.0.join(&path[1..])
    }

    fn run(&self, op: Op<'_>) -> io::Result<Seen> {
        let path = self.real(op.path());
        let size = |found: fs::Metadata| found.is_file().then_some(found.len());
        match op {
            Op::Mkdir { .. } => fs::create_dir(path)?,
            Op::Create { size, .. } => File::create_new(path)?.set_len(size.unwrap())?,
            Op::SetAttr { size, .. } => {
                File::options().write(true).open(path)?.set_len(size.unwrap())?
            }
            Op::Delete { .. } if path.is_dir() => fs::remove_dir(path)?,
            Op::Delete { .. } => fs::remove_file(path)?,
            Op::Rename { to, replace, .. } => {
                let flags = if replace { RenameFlags::empty() } else { RenameFlags::NOREPLACE };
                renameat_with(CWD, path, CWD, self.real(to), flags)?;
            }
            Op::Stat { .. } => return Ok(vec![(String::new(), size(path.metadata()?))]),
            Op::List { .. } => {
                let mut seen: Seen = (path.read_dir()?.map(Result::unwrap))
                    .map(|it| (it.file_name().into_string().unwrap(), size(it.metadata().unwrap())))
                    .collect();
                seen.sort();
                return Ok(seen);
            }
            _ => unreachable!("Linux has no {op:?}"),
        }
        Ok(Seen::new())
    }

    /// Where volumes forbid what Linux has just allowed, undoes it and gives the error to expect.
    fn enforce_volumes(&self, op: Op<'_>, replaced_something: bool) -> Result<(), Error> {
        let is_volume = |path: &str| path.rfind('/') == Some(0);
        match op {
            Op::Create { path, .. } if is_volume(path) => {
                fs::remove_file(self.real(path)).unwrap();
                Err(Error::Invalid)
            }
            Op::Rename { from, to, .. } if volume_of(from) != volume_of(to) => {
                let is_directory = self.real(to).is_dir();
                if !is_directory && !is_volume(to) {
                    return Ok(());
                }
                fs::rename(self.real(to), self.real(from)).unwrap();
                if replaced_something {
                    fs::create_dir(self.real(to)).unwrap();
                }
                Err(if is_directory { Error::CrossVolume } else { Error::Invalid })
            }
            _ => Ok(()),
        }
    }

    fn expect(&self, op: Op<'_>) -> Result<Seen, Error> {
        let replaces = matches!(op, Op::Rename { to, .. } if self.real(to).exists());
        let seen = self.run(op).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Error::NotFound,
            ErrorKind::AlreadyExists => Error::Exists,
            ErrorKind::NotADirectory => Error::NotADirectory,
            ErrorKind::IsADirectory => Error::IsADirectory,
            ErrorKind::DirectoryNotEmpty => Error::NotEmpty,
            ErrorKind::InvalidInput => Error::Invalid,
            _ => panic!("{op:?}: {error}"),
        })?;
        self.enforce_volumes(op, replaces).map(|()| seen)
    }
}

fn seen(answer: Answer) -> Seen {
    let size = |kind, size| (kind == Kind::File).then_some(size);
    match answer {
        Answer::Stat(found) => vec![(String::new(), size(found.kind, found.size))],
        Answer::Page { entries, .. } => (entries.into_iter())
            .map(|entry| (entry.name, size(entry.attributes.kind, entry.attributes.size)))
            .collect(),
        _ => Seen::new(),
    }
}

#[test]
fn random_operations_have_the_outcomes_that_linux_gives() {
    let mut cases = HashSet::new();
    for seed in 0..30 {
        let folder = tempfile::tempdir().unwrap();
        let (linux, mut service) = (Linux(folder.path()), Service::new());
        let mut chooser = Chooser::new(seed);
        for step in 0..2000 {
            let (path, to, rng) = (&chooser.path(), &chooser.path(), &mut chooser.rng);
            let (size, replace) = (rng.random_range(0..1000), rng.random_bool(0.7));
            let op = match rng.random_range(0..14) {
                0..2 => mkdir(path),
                2 => create(path, size),
                3 => resize(path, size, None),
                4..7 => delete(path),
                7..11 => Op::Rename { from: path, to, replace, token: None, to_token: None },
                11 => Op::Stat { path },
                12 => Op::List { path, after: None, limit: None },
                _ => Op::List { path: "/", after: None, limit: None },
            };
            let outcome = service.run(op).map(seen);
            assert_eq!(outcome, linux.expect(op), "seed {seed}, step {step}: {op:?}");
            let tag = codec::encode(&op)[0];
            cases.insert((tag, outcome.err()));
        }
        service.audit("/");
    }
    // Success and every error that each call can give: 4 + 5 + 4 + 4 + 8 + 3 + 3.
    assert_eq!(cases.len(), 31);
}
