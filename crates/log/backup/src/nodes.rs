//! Makes the data folders of a new cluster's nodes from a backup.

use std::path::{Path, PathBuf};
use std::{fs, io, thread};

use gridlog_cluster::Config;
use gridlog_node::Options;
use gridlog_protocol::{MachineId, Member, Role, StateMachine};
use gridlog_storage::{Fs, RealFs};
use indicatif::ProgressBar;

use crate::generations::{Claim, Grounds};
use crate::restore::{Replayed, Target, check_restores, find_parts, write_checkpoints};
use crate::{Error, Manifest, Place, attempt};

/// The folder in which checkpoints are built. They move to their nodes' folders only once all are
/// complete.
const WORK_FOLDER: &str = ".restoring";
/// This file is in the work folder until all the nodes' folders are durable.
const UNFINISHED_FILE: &str = "unfinished";

/// Makes a folder `dir/NAME` for each of `members`, which are nodes in `config`. That must be the
/// configuration of a new cluster that runs `S`, to which [`Manifest::bequeath`] has been applied.
///
/// No node's folder is written unless `S` can restore the backup, every part of it is there, those that
/// `members` need have been verified, none of the acceptors is known to have run before, `grounds` hold, and
/// `S` has no [warnings](Replayed::warnings) that the operator has not accepted.
pub async fn restore<S: StateMachine>(
    place: &Place,
    manifest: &Manifest,
    config: &Config,
    members: &[&Member],
    dir: &Path,
    grounds: Grounds<'_>,
    progress: &ProgressBar,
) -> Result<Replayed, Error> {
    check_machine::<S>(manifest, config)?;
    check_made_for(place, manifest, config)?;
    let work = dir.join(WORK_FOLDER);
    let lock = is_unfinished(dir).then(|| Lock::on(dir)).transpose()?;
    let earlier = lock
        .as_ref()
        .and_then(|_| attempt::earlier_name(&work.join(UNFINISHED_FILE), config.cluster));
    if earlier.is_some() {
        attempt::undo(dir, members, config.cluster)?;
    }
    let name = earlier.clone().unwrap_or_else(|| attempt::new_name(config.cluster));
    let check_all_vacant = || members.iter().try_for_each(|it| check_vacant(&dir.join(&it.name)));
    check_all_vacant()?;
    let options_of = |member: &Member| Options::new(&member.name, dir.join(&member.name));
    for acceptor in members.iter().filter(|member| member.roles.contains(&Role::Acceptor)) {
        gridlog_node::check_first_start(config, &options_of(acceptor))?;
    }
    let claim = Claim::new((place, manifest), config, members, grounds, &name);
    claim.check().await?;

    let scratch = work.join("scratch");
    let checkpoint_of = |member: &Member| scratch.join("nodes").join(&member.name);
    let target = |it: &&Member| Some(Target { shard: it.shard?, folder: checkpoint_of(it) });
    let targets: Vec<_> = members.iter().filter_map(target).collect();
    progress.set_length(0);

    // The folder is marked before any slow work, or a launcher would start an empty cluster in it.
    let is_new = !dir.exists();
    let _lock = lock.map_or_else(|| Lock::on(dir), Ok)?;
    check_all_vacant()?;
    // The name must be kept once it may be in a record.
    let disposable = if earlier.is_some() { &scratch } else { &work };
    discard(disposable)?;
    RealFs::new(&work)?.replace_file(UNFINISHED_FILE, name.as_bytes())?;
    let replay = async {
        find_parts(place, manifest).await?;
        if targets.is_empty() {
            return Ok(Replayed::default());
        }
        let replayed =
            write_checkpoints::<S>(place, manifest, config, &targets, &scratch, progress).await?;
        match replayed.warnings.is_empty() || replayed.is_newest || manifest.are_contents_assumed {
            true => Ok(replayed),
            false => Err(Error::ContentsInDoubt(replayed.warnings)),
        }
    };
    let replayed = replay.await.inspect_err(|_| {
        _ = discard(disposable);
        _ = is_new.then(|| fs::remove_dir(dir));
    })?;
    // A configuration that was made for this attempt is not used again.
    let disposable = if matches!(grounds, Grounds::Reserved(_)) { &work } else { &scratch };
    claim.record().await.inspect_err(|_| _ = discard(disposable))?;
    let places = claim.places().await;
    let source = format!("slot {} from {place}", manifest.slot);
    let format = &|member: &Member| -> Result<(), Error> {
        let (options, checkpoint) =
            (options_of(member), member.shard.map(|_| checkpoint_of(member)));
        gridlog_node::format_with(config, &options, checkpoint.as_deref(), &places)?;
        gridlog_cluster::audit_file::append_local(&options.data, "restore", source.clone())?;
        Ok(RealFs::existing(&options.data).sync_dir()?)
    };
    // Each waits for several syncs.
    thread::scope(|scope| {
        let all = Vec::from_iter(members.iter().map(|member| scope.spawn(move || format(member))));
        all.into_iter().try_for_each(|it| it.join().expect("formatting has panicked"))
    })?;
    claim.note()?;
    discard(&work)?;
    RealFs::existing(dir).sync_dir()?;
    Ok(replayed)
}

/// Whether a [`restore`] into `dir` is running or was interrupted, so that some nodes may lack their data.
pub fn is_unfinished(dir: &Path) -> bool {
    dir.join(WORK_FOLDER).join(UNFINISHED_FILE).exists()
}

/// Keeps a launcher from making an empty cluster in a folder, while a [`restore`] into it is being prepared.
///
/// Dropping it removes the folders that it made, if they are still empty.
pub struct Placeholder {
    made: Vec<PathBuf>,
}

impl Placeholder {
    /// Fails unless `dir` is [vacant](check_vacant).
    pub fn put_in(dir: &Path) -> Result<Placeholder, Error> {
        check_vacant(dir)?;
        let work = dir.join(WORK_FOLDER);
        let absent = [work.clone(), dir.into()].into_iter().filter(|it| !it.exists());
        let placeholder = Placeholder { made: absent.collect() };
        RealFs::new(dir)?;
        RealFs::new(&work)?;
        Ok(placeholder)
    }
}

impl Drop for Placeholder {
    fn drop(&mut self) {
        self.made.iter().for_each(|folder| _ = fs::remove_dir(folder));
    }
}

/// Keeps other restores out of a folder, since each begins by deleting the work folder.
struct Lock(fs::File);

impl Lock {
    fn on(dir: &Path) -> Result<Lock, Error> {
        let folder = fs::File::open(RealFs::new(dir)?.path())?;
        match folder.try_lock() {
            Ok(()) => Ok(Lock(folder)),
            Err(fs::TryLockError::WouldBlock) => Err(Error::InUse(dir.into())),
            Err(fs::TryLockError::Error(cause)) => Err(cause.into()),
        }
    }
}

impl Drop for Lock {
    /// A process that another thread is starting would keep a lock that is only closed.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// Fails unless `config` is that of a cluster which begins from this backup.
pub fn check_made_for(place: &Place, manifest: &Manifest, config: &Config) -> Result<(), Error> {
    match &config.restored {
        Some(restored) if restored.backup == manifest.id => Ok(()),
        _ => Err(Error::OtherBackup(place.to_string())),
    }
}

fn check_machine<S: StateMachine>(manifest: &Manifest, config: &Config) -> Result<(), Error> {
    check_restores::<S>(manifest)?;
    Ok(config.machine.must_be(MachineId::of::<S>()).map_err(gridlog_node::NodeError::from)?)
}

/// Fails if `folder` cannot be listed, or holds anything but what an interrupted restore leaves.
pub fn check_vacant(folder: &Path) -> Result<(), Error> {
    let unlisted = |cause| Error::Unlisted { folder: folder.into(), cause };
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        listed => listed.map_err(unlisted)?,
    };
    for entry in entries {
        let name = entry.map_err(unlisted)?.file_name();
        if name != WORK_FOLDER && name != "lost+found" {
            return Err(Error::NotVacant(folder.into()));
        }
    }
    Ok(())
}

fn discard(folder: &Path) -> io::Result<()> {
    if !folder.exists() {
        return Ok(());
    }
    fs::remove_dir_all(folder).map_err(|cause| {
        io::Error::new(cause.kind(), format!("cannot remove {}: {cause}", folder.display()))
    })
}
