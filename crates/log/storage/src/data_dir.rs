//! A node's folder: whose it is, and that only one process uses it.

use std::path::{Path, PathBuf};
use std::{fs, io};

use gridlog_protocol::pulses::Seen;
use gridlog_protocol::{
    BackupPlaces, ClusterId, Draft, Formats, GenesisHash, LogFormat, MachineId, MachineMismatch,
    Membership, OtherDraft,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::frame::{BadFrame, Format};
use crate::fs::{is_out_of_space, read_around_errors};
use crate::{File, Fs, Location, RealFs};

const IDENTITY_FILE: &str = "identity";
/// No peer can say whose a folder is, so the identity is kept twice, to outlast a bad sector.
const IDENTITY_COPY_FILE: &str = "copy-of-identity";
const GENESIS_FILE: &str = "genesis";
const GENESIS: Format = Format { kind: *b"genesis ", version: 1 };
const MEMBERSHIP_FILE: &str = "membership";
const FIRST_MEMBERSHIP_FILE: &str = "first-membership";
const MEMBERSHIP: Format = Format { kind: *b"members ", version: 3 };
const PLACES_FILE: &str = "backup-places";
const PLACES: Format = Format { kind: *b"places  ", version: 1 };
const REVOCATIONS_FILE: &str = "revocations";
const REVOCATIONS: Format = Format { kind: *b"revoked ", version: 1 };
const LOCATION_FILE: &str = "location";
const LOCATION: Format = Format { kind: *b"location", version: 1 };
const CARDS_FILE: &str = "cards";
const CARDS: Format = Format { kind: *b"netcards", version: 1 };
const PULSES_FILE: &str = "pulses";
const PULSES: Format = Format { kind: *b"pulses  ", version: 1 };
/// What a new file system holds, and what a crash while claiming a folder leaves.
const DEBRIS: [&str; 3] = ["lost+found", "identity.draft", "copy-of-identity.draft"];
/// The draft is in the identity's version, so that the file keeps its length when a full disk is marked.
const DRAFTS_PER_FORMAT: u32 = 100;

/// The identity's version is the latest log format of which the folder may hold anything. An earlier
/// release would take later records for damage, so the version is raised before any is written, and
/// that release then refuses the folder.
fn identity_in(format: LogFormat) -> Format {
    let number = u32::from(format.0);
    let with_draft = |draft: Draft| number * DRAFTS_PER_FORMAT + u32::from(draft.0);
    Format { kind: *b"identity", version: Draft::of(format).map_or(number, with_draft) }
}

/// The format and the draft that an identity's version stands for. 601 is draft 1 of format 6.
fn format_and_draft_of(version: u32) -> (u32, Draft) {
    match version < DRAFTS_PER_FORMAT {
        true => (version, Draft::default()),
        false => (version / DRAFTS_PER_FORMAT, Draft((version % DRAFTS_PER_FORMAT) as u8)),
    }
}

/// The log format that an identity file names, if this release opens such folders.
fn format_of(file: &[u8]) -> Option<LogFormat> {
    let mut known = (LogFormat::V3.0..=LogFormat::LATEST.0).map(LogFormat);
    known.find(|&format| identity_in(format).split(file).is_ok())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster: ClusterId,
    pub machine: MachineId,
    pub node: String,
}

/// Holds the folder's lock until it is dropped.
#[derive(Debug)]
pub struct DataDir {
    fs: RealFs,
    lock: fs::File,
}

impl Drop for DataDir {
    /// Closing the file is not enough. A process that another thread is starting holds a copy of
    /// it for a moment, and the lock would last as long as that copy.
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

/// Why a folder was refused. Nothing in it has been changed.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the data folder {path}: {reason}")]
pub struct DataDirError {
    pub path: PathBuf,
    pub reason: Refusal,
}

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("it is locked by another process; stop that one, or give this node its own folder")]
    Locked,
    #[error("it belongs to cluster {found}, not {wanted}; check the configuration and the path")]
    OtherCluster { found: ClusterId, wanted: ClusterId },
    #[error("it {0}; check the program, and `machine` in the configuration")]
    OtherMachine(#[from] MachineMismatch),
    #[error("it belongs to node {found:?}, not {wanted:?}; check the name and the path")]
    OtherNode { found: String, wanted: String },
    #[error("its log begins from another state: {}", GenesisHash::ADVICE)]
    OtherGenesis,
    #[error("it holds {0:?} but is not a gridlog data folder; choose an empty one")]
    NotEmpty(String),
    #[error(
        "it is already in use, and a node is formatted only once; just start the node. \
         If the cluster has never served, because this acceptor first ran unformatted, \
         delete the folder and format it"
    )]
    AlreadyFormatted,
    #[error(
        "an earlier release of gridlog wrote it, in format version {0}, which this one can only \
         restore; back up the cluster with that release, and restore the backup with this one"
    )]
    EarlierRelease(u32),
    #[error(
        "a later release of gridlog wrote it, in format version {0}, and this one reads up to {latest}; \
         run that release or a newer one",
        latest = LogFormat::LATEST
    )]
    LaterRelease(u32),
    #[error("it is in {0}")]
    OtherDraft(OtherDraft),
    #[error(
        "its identity file is unreadable ({0}), and so is the copy; move the folder aside, and \
         the node will catch up"
    )]
    BadIdentity(BadFrame),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<BadFrame> for Refusal {
    fn from(bad: BadFrame) -> Refusal {
        let BadFrame::UnknownVersion { found, .. } = bad else { return Refusal::BadIdentity(bad) };
        match format_and_draft_of(found) {
            (format, _) if format > LogFormat::LATEST.0.into() => Refusal::LaterRelease(format),
            (format, _) if format < LogFormat::V3.0.into() => Refusal::EarlierRelease(format),
            (_, draft) => Refusal::OtherDraft(OtherDraft(draft)),
        }
    }
}

impl DataDir {
    /// The small files that a node reads at the top of its folder.
    pub const FILES: [&str; 9] = [
        IDENTITY_FILE,
        IDENTITY_COPY_FILE,
        GENESIS_FILE,
        MEMBERSHIP_FILE,
        FIRST_MEMBERSHIP_FILE,
        PLACES_FILE,
        LOCATION_FILE,
        CARDS_FILE,
        REVOCATIONS_FILE,
    ];

    /// Claims a missing or empty folder for a cluster that has never run.
    pub fn format(path: &Path, identity: &Identity) -> Result<DataDir, DataDirError> {
        DataDir::enter(path, identity, Err(Refusal::AlreadyFormatted))
    }

    /// Opens the node's folder. One that is missing or empty is claimed, as an empty disk.
    pub fn open(path: &Path, identity: &Identity) -> Result<DataDir, DataDirError> {
        DataDir::enter(path, identity, Ok(()))
    }

    /// Whether some node has claimed this folder, even if its identity is damaged or is of another
    /// release. Takes no lock and writes nothing.
    pub fn is_claimed(path: &Path) -> bool {
        [IDENTITY_FILE, IDENTITY_COPY_FILE].iter().any(|name| path.join(name).exists())
    }

    /// Whose folder this is, if it has a readable identity. Takes no lock and writes nothing.
    pub fn owner(path: &Path) -> Option<Identity> {
        let read = |name| Identity::decode_one(&fs::read(path.join(name)).ok()?).ok();
        read(IDENTITY_FILE).or_else(|| read(IDENTITY_COPY_FILE))
    }

    /// The folder's [cached](Self::cached_membership) and [first](Self::first_membership) memberships, as
    /// far as they can be read. Takes no lock and writes nothing.
    pub fn memberships(path: &Path) -> [Option<Membership>; 2] {
        [MEMBERSHIP_FILE, FIRST_MEMBERSHIP_FILE]
            .map(|name| MEMBERSHIP.decode(&fs::read(path.join(name)).ok()?).ok())
    }

    /// Whether a node may have run on this folder, and not only been formatted in it.
    pub fn has_started(path: &Path) -> bool {
        path.join(FIRST_MEMBERSHIP_FILE).try_exists().unwrap_or(true)
    }

    /// Deletes all that is in a folder of `cluster`, and the debris of a claim that was cut short. The
    /// identity goes last, so that this can be repeated. It fails if a node has the folder open.
    pub fn unclaim(path: &Path, cluster: ClusterId) -> io::Result<()> {
        let Ok(folder) = fs::File::open(path) else { return Ok(()) };
        folder.try_lock()?;
        let is_own = DataDir::owner(path).is_some_and(|owner| owner.cluster == cluster);
        let is_among =
            |names: &[&str], entry: &fs::DirEntry| names.iter().any(|it| entry.file_name() == *it);
        let mut entries = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
        entries.retain(|it| it.file_name() != "lost+found" && (is_own || is_among(&DEBRIS, it)));
        entries.sort_by_key(|it| is_among(&[IDENTITY_FILE, IDENTITY_COPY_FILE], it));
        entries.iter().try_for_each(|entry| match entry.file_type()?.is_dir() {
            true => fs::remove_dir_all(entry.path()),
            false => fs::remove_file(entry.path()),
        })?;
        folder.unlock()
    }

    /// Closes the folder to releases that lack `format`. Call it before anything of that format is
    /// stored. A folder is always marked with at least the oldest format that this release serves.
    pub fn raise_format(&self, format: LogFormat) -> io::Result<()> {
        match self.owner_unless_marked(format)? {
            Some(identity) => self.write_identity(&identity, format),
            None => Ok(()),
        }
    }

    /// The identity to write again, if the folder's mark is below `format`.
    fn owner_unless_marked(&self, format: LogFormat) -> io::Result<Option<Identity>> {
        if format > LogFormat::LATEST {
            return Err(io::Error::other(format!("this release cannot store log format {format}")));
        }
        if format <= Formats::SERVED.oldest
            || self.read(IDENTITY_FILE)?.and_then(|file| format_of(&file)) >= Some(format)
        {
            return Ok(None);
        }
        let unreadable = || io::Error::other("both identity files are unreadable");
        DataDir::owner(self.fs.path()).ok_or_else(unreadable).map(Some)
    }

    /// Each user of the disk takes a [`folder`](Fs::folder) of this.
    pub fn fs(&self) -> &RealFs {
        &self.fs
    }

    /// Ties the folder to the state that its log begins from, or refuses another state than before.
    /// Call it before any vote or slot is stored. A record that is damaged is written again, and
    /// then only the peers' handshake guards this start.
    pub fn pin_genesis(&self, genesis: GenesisHash) -> Result<(), DataDirError> {
        let pin = || match self.read(GENESIS_FILE)?.map(|file| GENESIS.decode(&file)) {
            Some(Ok(pinned)) => (genesis == pinned).then_some(()).ok_or(Refusal::OtherGenesis),
            Some(Err(later @ BadFrame::UnknownVersion { .. })) => {
                Err(io::Error::from(later).into())
            }
            Some(Err(_)) | None => {
                Ok(self.fs.replace_file(GENESIS_FILE, &GENESIS.encode(&genesis))?)
            }
        };
        pin().map_err(|reason| DataDirError { path: self.fs.path().into(), reason })
    }

    /// The last membership that was cached, unless it has been damaged: peers will tell it again.
    pub fn cached_membership(&self) -> io::Result<Option<Membership>> {
        self.read_membership(MEMBERSHIP_FILE)
    }

    /// Keeps a copy for the next start. On a full disk the older copy stays.
    pub fn cache_membership(&self, membership: &Membership) -> io::Result<()> {
        self.write_membership(MEMBERSHIP_FILE, membership)
    }

    /// The same, and a new folder is [tied](Self::pin_genesis) to `genesis` and
    /// [marked](Self::raise_format) with the same syncs. It holds no vote or slot yet.
    pub fn cache_membership_and_genesis(
        &self,
        membership: &Membership,
        genesis: GenesisHash,
    ) -> io::Result<()> {
        if self.read(GENESIS_FILE)?.is_some() {
            return self.cache_membership(membership);
        }
        let owner = self.owner_unless_marked(membership.format)?;
        let mark = owner.map(|identity| identity_in(membership.format).encode(&identity));
        let (membership, genesis) = (MEMBERSHIP.encode(membership), GENESIS.encode(&genesis));
        let mut files: Vec<(&str, &[u8])> = Vec::new();
        if let Some(mark) = &mark {
            files.extend([(IDENTITY_FILE, &mark[..]), (IDENTITY_COPY_FILE, mark)]);
        }
        files.extend([(MEMBERSHIP_FILE, &membership[..]), (GENESIS_FILE, &genesis)]);
        self.fs.replace_files(&files)
    }

    /// The first membership as the configuration had it at the last start, which shows what has been
    /// edited since.
    pub fn first_membership(&self) -> io::Result<Option<Membership>> {
        self.read_membership(FIRST_MEMBERSHIP_FILE)
    }

    pub fn keep_first_membership(&self, first: &Membership) -> io::Result<()> {
        self.write_membership(FIRST_MEMBERSHIP_FILE, first)
    }

    fn read_membership(&self, name: &str) -> io::Result<Option<Membership>> {
        let Some(file) = self.read(name)? else { return Ok(None) };
        let warn =
            |error: &BadFrame| tracing::warn!(%error, name, "ignoring the cached membership");
        match MEMBERSHIP.decode(&file) {
            Err(later @ BadFrame::UnknownVersion { .. }) => Err(later.into()),
            decoded => Ok(decoded.inspect_err(warn).ok()),
        }
    }

    fn write_membership(&self, name: &str, membership: &Membership) -> io::Result<()> {
        let raised = self.raise_format(membership.format);
        match raised.and_then(|()| self.fs.replace_file(name, &MEMBERSHIP.encode(membership))) {
            Err(error) if is_out_of_space(&error) => {
                tracing::warn!(%error, "could not cache the membership");
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// The places of backups that were saved, unless they have been damaged: peers will tell them again.
    pub fn backup_places(&self) -> io::Result<BackupPlaces> {
        let Some(file) = self.read(PLACES_FILE)? else { return Ok(BackupPlaces::default()) };
        let warn =
            |error: &BadFrame| tracing::warn!(%error, "ignoring the saved places of backups");
        match PLACES.decode(&file) {
            Err(later @ BadFrame::UnknownVersion { .. }) => Err(later.into()),
            decoded => Ok(decoded.inspect_err(warn).unwrap_or_default()),
        }
    }

    pub fn save_backup_places(&self, places: &BackupPlaces) -> io::Result<()> {
        self.fs.replace_file(PLACES_FILE, &PLACES.encode(places))
    }

    /// What the node has kept of the lines in its `ca.pem`. If that is damaged, the file's own still apply.
    pub fn revocations<T: DeserializeOwned + Default>(&self) -> io::Result<T> {
        let Some(file) = self.read(REVOCATIONS_FILE)? else { return Ok(T::default()) };
        let warn = |error: &BadFrame| tracing::warn!(%error, "ignoring the saved revocations");
        match REVOCATIONS.decode(&file) {
            Err(later @ BadFrame::UnknownVersion { .. }) => Err(later.into()),
            decoded => Ok(decoded.inspect_err(warn).unwrap_or_default()),
        }
    }

    pub fn save_revocations(&self, revocations: &impl Serialize) -> io::Result<()> {
        self.fs.replace_file(REVOCATIONS_FILE, &REVOCATIONS.encode(revocations))
    }

    /// Where this folder was when its acceptor last voted, unless that is not recorded or is damaged.
    pub fn location(&self) -> io::Result<Option<Location>> {
        let cards = self.read(CARDS_FILE)?.and_then(|file| CARDS.decode(&file).ok());
        let Some(file) = self.read(LOCATION_FILE)? else { return Ok(None) };
        let Ok(mut location) = LOCATION.decode::<Location>(&file) else { return Ok(None) };
        location.overridden_addresses = cards.flatten();
        Ok(Some(location))
    }

    pub fn save_location(&self, location: &Location) -> io::Result<()> {
        let (most, cards) =
            (LOCATION.encode(location), CARDS.encode(&location.overridden_addresses));
        self.fs.replace_files(&[(CARDS_FILE, &cards), (LOCATION_FILE, &most)])
    }

    /// The pulses that were last saved, or none if they cannot be read.
    pub fn pulses(&self) -> Seen {
        let file = self.read(PULSES_FILE).ok().flatten();
        file.and_then(|it| PULSES.decode(&it).ok()).unwrap_or_default()
    }

    /// Gives a function that saves pulses, and does not hold the folder's lock. It writes in place and
    /// without a sync, so that it costs the votes nothing. A power cut may leave old pulses, or none.
    ///
    /// The file is opened only here, so it does not come back in a folder that has been emptied.
    pub fn pulse_saver(&self) -> io::Result<impl Fn(&Seen) -> io::Result<()> + use<>> {
        let file = self.fs.open(PULSES_FILE).or_else(|_| self.fs.create(PULSES_FILE))?;
        Ok(move |seen: &Seen| {
            let bytes = PULSES.encode(seen);
            file.write_at(0, &bytes)?;
            let size = bytes.len() as u64;
            if file.size()? > size { file.truncate(size) } else { Ok(()) }
        })
    }

    /// The whole of a small file, if it exists. A page that cannot be read counts as a garbled one.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let file = match self.fs.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let mut bytes = vec![0; file.size()? as usize];
        read_around_errors(&file, 0, &mut bytes)?;
        Ok(Some(bytes))
    }

    fn enter(
        path: &Path,
        identity: &Identity,
        if_claimed: Result<(), Refusal>,
    ) -> Result<DataDir, DataDirError> {
        let entered = DataDir::lock(path).and_then(|dir| {
            let (file, copy) = (dir.read(IDENTITY_FILE)?, dir.read(IDENTITY_COPY_FILE)?);
            if let Some(first) = file.as_deref().or(copy.as_deref()) {
                identity.expect(Identity::decode(first, copy.as_deref())?).and(if_claimed)?;
                let marks = Vec::from_iter(file.iter().chain(&copy).filter_map(|it| format_of(it)));
                let format = marks.iter().copied().fold(Formats::SERVED.oldest, Ord::max);
                if marks.iter().any(|&mark| mark < format) {
                    dir.write_identity(identity, format)?;
                } else {
                    let sound = identity_in(format).encode(identity);
                    dir.mend(IDENTITY_FILE, file, &sound)?;
                    dir.mend(IDENTITY_COPY_FILE, copy, &sound)?;
                }
            } else {
                dir.claim(identity)?;
            }
            Ok(dir)
        });
        entered.map_err(|reason| DataDirError { path: path.into(), reason })
    }

    /// Writes one of the identity's two files, unless it was `found` sound or the disk is full.
    fn mend(&self, name: &str, found: Option<Vec<u8>>, sound: &[u8]) -> io::Result<()> {
        if found.as_deref() == Some(sound) {
            return Ok(());
        }
        found.inspect(|_| tracing::warn!(name, "a file is damaged; writing it again"));
        match self.fs.replace_file(name, sound) {
            Err(error) if is_out_of_space(&error) => Ok(()),
            outcome => outcome,
        }
    }

    /// The lock is on the folder itself, so that taking it writes nothing.
    fn lock(path: &Path) -> Result<DataDir, Refusal> {
        let fs = RealFs::new(path)?;
        let lock = fs::File::open(path)?;
        match lock.try_lock() {
            Ok(()) => Ok(DataDir { fs, lock }),
            Err(fs::TryLockError::WouldBlock) => Err(Refusal::Locked),
            Err(fs::TryLockError::Error(error)) => Err(error.into()),
        }
    }

    fn claim(&self, identity: &Identity) -> Result<(), Refusal> {
        for entry in fs::read_dir(self.fs.path())? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if !DEBRIS.contains(&name.as_str()) {
                return Err(Refusal::NotEmpty(name));
            }
        }
        Ok(self.write_identity(identity, Formats::SERVED.oldest)?)
    }

    fn write_identity(&self, identity: &Identity, format: LogFormat) -> io::Result<()> {
        let bytes = &identity_in(format).encode(identity)[..];
        match self.fs.replace_files(&[(IDENTITY_FILE, bytes), (IDENTITY_COPY_FILE, bytes)]) {
            Err(error) if is_out_of_space(&error) && self.overwrite_identity(bytes)? => Ok(()),
            outcome => outcome,
        }
    }

    /// Writes over each of the identity's files in turn, which needs no room. A power cut may ruin the
    /// one that is being written, so this does nothing unless both are sound.
    fn overwrite_identity(&self, bytes: &[u8]) -> io::Result<bool> {
        // The first file goes last, since it alone shows whether the format has been raised.
        let names = [IDENTITY_COPY_FILE, IDENTITY_FILE];
        for name in names {
            if !self
                .read(name)?
                .is_some_and(|it| it.len() == bytes.len() && format_of(&it).is_some())
            {
                return Ok(false);
            }
        }
        for name in names {
            let file = self.fs.open(name)?;
            file.write_at(0, bytes)?;
            file.sync()?;
        }
        Ok(true)
    }
}

impl Identity {
    /// The copy counts only in place of a file that is damaged.
    fn decode(file: &[u8], copy: Option<&[u8]>) -> Result<Identity, BadFrame> {
        match Identity::decode_one(file) {
            Err(other_release @ BadFrame::UnknownVersion { .. }) => Err(other_release),
            Err(damage) => copy.map_or(Err(damage), Identity::decode_one),
            sound => sound,
        }
    }

    fn decode_one(file: &[u8]) -> Result<Identity, BadFrame> {
        identity_in(format_of(file).unwrap_or(LogFormat::LATEST)).decode(file)
    }

    fn expect(&self, found: Identity) -> Result<(), Refusal> {
        if found.cluster != self.cluster {
            return Err(Refusal::OtherCluster { found: found.cluster, wanted: self.cluster });
        }
        found.machine.must_be(self.machine)?;
        if found.node != self.node {
            return Err(Refusal::OtherNode { found: found.node, wanted: self.node.clone() });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lock_ends_though_a_starting_process_still_has_a_copy_of_its_file() {
        let root = tempfile::tempdir().unwrap();
        let dir = DataDir::lock(root.path()).unwrap();
        let _copy = dir.lock.try_clone().unwrap();
        drop(dir);
        DataDir::lock(root.path()).unwrap();
    }
}
