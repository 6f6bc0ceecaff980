//! The same random calls on the namespace and on a real directory.

use std::collections::{BTreeMap, HashSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use gridlog_machine::codec;
use gridlog_metadata::api::{Answer, Error, Fields, Guard, Kind, Op, Xattrs, volume_of};
use rand::prelude::*;
use rustix::fs::{
    CWD, RenameFlags, XattrFlags, lgetxattr, llistxattr, lremovexattr, lsetxattr, renameat_with,
};
use rustix::io::Errno;

use crate::one_tree::comparison::change_layout;
use crate::random::Chooser;
use crate::service::*;

/// Names and sizes. A directory has no size, and a link has the length of its target.
type Seen = Vec<(String, Option<u64>)>;
type XattrValues = BTreeMap<String, Vec<u8>>;

struct Linux<'a>(&'a Path);

impl Linux<'_> {
    fn real(&self, path: &str) -> PathBuf {
        self.0.join(&path[1..])
    }

    fn run(&self, op: Op<'_>) -> io::Result<Seen> {
        let path = self.real(op.path());
        let size = |found: fs::Metadata| (!found.is_dir()).then_some(found.len());
        match op {
            Op::Mkdir { .. } => fs::create_dir(path)?,
            Op::Create { size, .. } => File::create_new(path)?.set_len(size.unwrap())?,
            Op::Make { fields, .. } => symlink(OsStr::from_bytes(fields.data.unwrap()), path)?,
            Op::SetAttr { .. } if path.is_symlink() => return Err(ErrorKind::InvalidInput.into()),
            Op::SetAttr { size, .. } => {
                File::options().write(true).open(path)?.set_len(size.unwrap())?
            }
            Op::Delete { .. } if path.is_dir() => fs::remove_dir(path)?,
            Op::Delete { .. } => fs::remove_file(path)?,
            Op::Rename { to, replace, .. } => {
                let flags = if replace { RenameFlags::empty() } else { RenameFlags::NOREPLACE };
                renameat_with(CWD, path, CWD, self.real(to), flags)?;
            }
            Op::Exchange { to, .. } => {
                renameat_with(CWD, path, CWD, self.real(to), RenameFlags::EXCHANGE)?
            }
            Op::MakeAll { .. } => fs::create_dir_all(path)?,
            Op::RemoveAll { .. } if path.is_dir() => fs::remove_dir_all(path)?,
            Op::RemoveAll { .. } => fs::remove_file(path)?,
            Op::Stat { .. } => return Ok(vec![(String::new(), size(path.symlink_metadata()?))]),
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
    fn enforce_volumes(&self, op: Op<'_>, replaced: Option<XattrValues>) -> Result<(), Error> {
        let is_volume = |path: &str| path.rfind('/') == Some(0);
        match op {
            Op::Create { path, .. } | Op::Make { path, .. } if is_volume(path) => {
                fs::remove_file(self.real(path)).unwrap();
                Err(Error::Invalid)
            }
            Op::Rename { from, to, .. } if volume_of(from) != volume_of(to) => {
                let is_directory = self.real(to).is_dir();
                if !is_volume(from) && !is_volume(to) {
                    return Ok(());
                }
                fs::rename(self.real(to), self.real(from)).unwrap();
                if let Some(xattrs) = replaced {
                    fs::create_dir(self.real(to)).unwrap();
                    for (name, value) in xattrs {
                        self.change_xattr(to, &name, Some(&value)).unwrap();
                    }
                }
                Err(if is_directory { Error::CrossVolume } else { Error::Invalid })
            }
            Op::Exchange { from, to, .. } if is_volume(from) || is_volume(to) => {
                self.run(op).unwrap();
                Err(Error::CrossVolume)
            }
            _ => Ok(()),
        }
    }

    /// Removing a name that an entry lacks is no error in the namespace.
    fn change_xattr(&self, path: &str, name: &str, value: Option<&[u8]>) -> io::Result<()> {
        let result = match value {
            Some(value) => lsetxattr(self.real(path), name, value, XattrFlags::empty()),
            None => lremovexattr(self.real(path), name),
        };
        if result == Err(Errno::NODATA) { Ok(()) } else { Ok(result?) }
    }

    fn xattrs(&self, path: &str) -> io::Result<XattrValues> {
        let (path, mut names, mut value) = (self.real(path), [0; 1024], [0; 64]);
        let length = llistxattr(&path, &mut names)?;
        let names = str::from_utf8(&names[..length]).unwrap().split('\0');
        let read = |name: &str| {
            let length = lgetxattr(&path, name, &mut value)?;
            Ok((name.into(), value[..length].into()))
        };
        names.filter(|name| name.starts_with("user.")).map(read).collect()
    }

    fn expect(&self, op: Op<'_>) -> Result<Seen, Error> {
        let replaced = op.destination().and_then(|to| self.xattrs(to).ok());
        let seen = self.run(op).map_err(error_of)?;
        self.enforce_volumes(op, replaced).map(|()| seen)
    }
}

fn error_of(error: io::Error) -> Error {
    match error.kind() {
        ErrorKind::NotFound => Error::NotFound,
        ErrorKind::AlreadyExists => Error::Exists,
        ErrorKind::NotADirectory => Error::NotADirectory,
        ErrorKind::IsADirectory => Error::IsADirectory,
        ErrorKind::DirectoryNotEmpty => Error::NotEmpty,
        ErrorKind::InvalidInput => Error::Invalid,
        _ => panic!("the namespace has no such error: {error}"),
    }
}

fn seen(answer: Answer) -> Seen {
    let size = |kind, size| (kind != Kind::Directory).then_some(size);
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
    compare(0..30, |_, _| ());
}

#[test]
fn they_do_so_while_the_tree_is_split_moved_and_merged() {
    let mut most_holders = 0;
    compare(30..50, |chooser, service| {
        service.options.most_carried_bytes = *[0, 40, 1000].choose(&mut chooser.rng).unwrap();
        change_layout(chooser, service);
        if let Ok(Answer::Holders(holders)) = service.run(Op::Holders { path: "/v" }) {
            most_holders = most_holders.max(holders.len());
        }
    });
    assert!(most_holders >= 4, "a volume was never spread over more than {most_holders}");
}

fn compare(seeds: Range<u64>, mut before_each: impl FnMut(&mut Chooser, &mut Service)) {
    let (mut cases, mut xattrs_seen) = (HashSet::new(), 0);
    for seed in seeds {
        let folder = tempfile::tempdir().unwrap();
        let (linux, mut service) = (Linux(folder.path()), Service::new());
        let (mut chooser, mut xattr_rng) = (Chooser::new(seed), StdRng::seed_from_u64(seed));
        // Linux follows links. One to a file ends a path as any link does in the namespace.
        let target = tempfile::NamedTempFile::new().unwrap();
        let fields =
            Fields { data: Some(target.path().as_os_str().as_bytes()), ..Fields::default() };
        for step in 0..2500 {
            before_each(&mut chooser, &mut service);
            let (path, to, rng) = (&chooser.path(), &chooser.path(), &mut chooser.rng);
            let (size, replace) = (rng.random_range(0..1000), rng.random_bool(0.7));
            let op = match rng.random_range(0..if step < 2000 { 15 } else { 22 }) {
                0..2 => mkdir(path),
                2 => create(path, size),
                3 => resize(path, size, None),
                4..7 => delete(path),
                7..11 => Op::Rename { from: path, to, replace, token: None, to_token: None },
                11 => Op::Stat { path },
                12 => Op::List { path, after: None, limit: None },
                13 => Op::Make { path, kind: Kind::Symlink, fields },
                15..19 => exchange(path, to),
                19 | 20 => Op::MakeAll { path, fields: Fields::default() },
                21 => delete_all(path),
                _ => Op::List { path: "/", after: None, limit: None },
            };
            let outcome = service.run(op).map(seen);
            assert_eq!(outcome, linux.expect(op), "seed {seed}, step {step}: {op:?}");
            let tag = codec::encode(&op)[0];
            cases.insert((tag, outcome.err()));
            xattrs_seen += compare_xattrs(&linux, &mut service, [path, to], &mut xattr_rng);
        }
        service.audit("/");
    }
    // Success and every error that each call can give: 4 + 5 + 5 + 5 + 4 + 8 + 3 + 3 + 5 + 3 + 3.
    assert_eq!(cases.len(), 48);
    assert!(xattrs_seen > 1000, "only {xattrs_seen} extended attributes were compared");
}

/// Compares the extended attributes at the paths of an operation, may change some, and counts them.
fn compare_xattrs(
    linux: &Linux,
    service: &mut Service,
    paths: [&str; 2],
    rng: &mut StdRng,
) -> usize {
    let mut count = 0;
    for path in paths {
        let found = service.run(Op::StatFull { path }).map(|answer| match answer {
            Answer::FullStat(_, details) => {
                details.xattrs.iter().map(|(name, value)| (name.clone(), value.to_vec())).collect()
            }
            other => panic!("{other:?}"),
        });
        assert_eq!(found, linux.xattrs(path).map_err(error_of), "{path}");
        count += found.map_or(0, |it| it.len());
        // Linux gives a link none, and the namespace gives `/` none.
        if rng.random_bool(0.1) && path != "/" && !linux.real(path).is_symlink() {
            let name = *["user.a", "user.b", "user.é"].choose(rng).unwrap();
            let value = rng.random_bool(0.7).then(|| vec![rng.random(); rng.random_range(0..20)]);
            let expected = linux.change_xattr(path, name, value.as_deref()).map_err(error_of);
            let changes = Xattrs::from_iter([(name, value)]);
            let fields = Fields { xattrs: changes.changes(), ..Fields::default() };
            let op = Op::Update { path, fields, guard: Guard::default() };
            assert_eq!(service.run(op).map(drop), expected, "{op:?}");
        }
    }
    count
}
