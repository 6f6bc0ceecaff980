//! Checks and records the [`Generation`] that the operator gives to a restored cluster.
//!
//! A restore never chooses one. A first restore, and a second one after its records were lost or rolled
//! back, read the same bytes, so no rule could tell them apart. Records can only veto a generation.
//!
//! They are kept in a folder beside the backup, which all backups of the same original cluster share:
//!
//! ```text
//! /backups/monday/
//! /backups/tuesday/
//! /backups/generations-CLUSTER/anchor    its age tells this folder from a copy
//! /backups/generations-CLUSTER/link-HASH    the address of another such folder
//! /backups/generations-CLUSTER/1    one for each generation that was given out
//! /backups/generations-CLUSTER/1-NEW_CLUSTER-NODE    and one for each acceptor that was restored
//! ```
//!
//! A copy of that folder lacks whatever was recorded after it was made, so an object says where it
//! was written.
//!
//! A cluster may be backed up to several places. Its nodes remember them, so each backup learns of the
//! earlier ones, and links their folders with its own. A restore reads every folder that it can reach.
//!
//! A record is made as late as it can be, and is never taken back. A restore that fails therefore
//! uses up nothing, even if it is killed or may not delete.

mod group;
mod notes;
mod records;
mod register;

use gridlog_cluster::Config;
use gridlog_protocol::{BackupPlaces, ClusterId, Generation, Member, Role};

use self::group::Group;
use self::notes::Notes;
pub use self::notes::state_folder;
use self::records::{Records, unless_unwritable};
pub use self::register::link_records;
pub(crate) use self::register::register;
use crate::{Error, Manifest, Place};

/// Stands among the places of a rehearsal, which is a cluster in the generation of its own backup.
/// Its backups lead to the real records, but those do not lead back to them.
const REHEARSAL: &str = "a rehearsal";

/// The generation that the operator gives to a restored cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GenerationChoice {
    /// This one, unless a record or a note shows that it or a later one has been used.
    Unused(Generation),
    /// This one, even if IDs and fencing tokens will be given out a second time. It is not recorded,
    /// so that a rehearsal uses up nothing.
    Forced(Generation),
}

/// The latest generation that the backup, the records in reach and this machine's notes show to be used.
/// A later one may have been used too.
pub async fn latest_known_generation(place: &Place, manifest: &Manifest) -> Generation {
    let recorded = Group::around(&Records::beside(place, manifest)).await.latest;
    recorded.max(Notes::on(manifest).latest())
}

/// Fails unless this machine has a note that the cluster of `config` has its generation.
pub fn check_noted(manifest: &Manifest, config: &Config) -> Result<(), Error> {
    let is_noted = Notes::on(manifest).has(config.generation(), config.cluster);
    is_noted.then_some(()).ok_or(Error::Unnoted(config.generation()))
}

/// A generation that has been chosen for a new cluster. Another restore may take it until it is
/// [recorded](Self::record), and the cluster must not start before that.
#[derive(Debug)]
pub struct Reservation {
    pub generation: Generation,
    pub is_forced: bool,
    records: Records,
    notes: Notes,
}

impl Reservation {
    /// Checks `choice` for a cluster that is restored from the backup in `place`.
    pub async fn make(
        place: &Place,
        manifest: &Manifest,
        choice: GenerationChoice,
    ) -> Result<Reservation, Error> {
        let (records, notes) = (Records::beside(place, manifest), Notes::on(manifest));
        let (GenerationChoice::Unused(generation) | GenerationChoice::Forced(generation)) = choice;
        let is_forced = matches!(choice, GenerationChoice::Forced(_));
        if !is_forced {
            let latest = Group::around(&records).await.latest;
            if generation <= latest {
                return Err(Error::GenerationUsed(latest.max(notes.latest())));
            }
            notes.check_unused(generation)?;
        }
        if !(records.own..=Generation::LAST).contains(&generation) {
            return Err(Error::GenerationOutOfRange(records.own));
        }
        Ok(Reservation { generation, is_forced, records, notes })
    }

    /// Gives the generation to `cluster`. Of two restores that race for it, only one succeeds.
    pub async fn record(&self, cluster: ClusterId) -> Result<(), Error> {
        self.record_beside_backups(cluster).await?;
        self.note(cluster)
    }

    fn note(&self, cluster: ClusterId) -> Result<(), Error> {
        if self.is_forced { Ok(()) } else { self.notes.add(self.generation, cluster) }
    }

    async fn record_beside_backups(&self, cluster: ClusterId) -> Result<(), Error> {
        if self.is_forced {
            return Ok(());
        }
        let group = Group::around(&self.records).await;
        if group.latest > self.generation {
            return Err(Error::GenerationUsed(group.latest));
        }
        self.notes.check_unused(self.generation)?;
        group.record(self.generation, &cluster.to_string()).await
    }

    /// The folder that records the generation as that of `cluster`, if the record could be made.
    pub async fn recorded_in(&self, cluster: ClusterId) -> Option<&Place> {
        let is_there = self.records.has(&self.generation.to_string(), &cluster.to_string()).await;
        is_there.unwrap_or(false).then_some(&self.records.place)
    }

    /// The folders beside the cluster's other backups that have no record of the generation.
    pub async fn missing_from(&self) -> Vec<String> {
        Group::around(&self.records).await.lacking(self.generation)
    }
}

/// What shows that no other cluster has used the generation in a new cluster's configuration.
///
/// A second restore with the same configuration would repeat the first one's IDs and tokens, and
/// once the first one's disks are lost no node can object. So each acceptor is recorded too.
#[derive(Clone, Copy, Debug)]
pub enum Grounds<'a> {
    /// The configuration has just been made with this reservation, which the restore will record.
    Reserved(&'a Reservation),
    /// The generation was recorded when the configuration was made, and none has been since.
    Recorded,
    /// The operator's word. Only a record of one of the acceptors overrules it.
    Unrecorded,
}

/// The right of some nodes to be restored with one configuration.
pub(crate) struct Claim<'a> {
    records: Records,
    notes: Notes,
    config: &'a Config,
    grounds: Grounds<'a>,
    acceptors: Vec<&'a str>,
    /// Names this restore in the acceptors' records, so that it can be repeated if it is cut short.
    attempt: &'a str,
}

impl<'a> Claim<'a> {
    pub fn new(
        (place, manifest): (&Place, &Manifest),
        config: &'a Config,
        members: &[&'a Member],
        grounds: Grounds<'a>,
        attempt: &'a str,
    ) -> Claim<'a> {
        let acceptors = members.iter().filter(|member| member.roles.contains(&Role::Acceptor));
        let acceptors = acceptors.map(|member| &*member.name).collect();
        Claim {
            records: Records::beside(place, manifest),
            notes: Notes::on(manifest),
            config,
            grounds,
            acceptors,
            attempt,
        }
    }

    /// Fails if [`record`](Self::record) would, as far as that can be told beforehand.
    pub async fn check(&self) -> Result<(), Error> {
        let recorded = self.records.place.names().await.unwrap_or_default();
        for &name in &self.acceptors {
            let object = self.object_of(name);
            if recorded.contains(&object)
                && !self.records.has(&object, self.attempt).await.unwrap_or(false)
            {
                return Err(Error::RestoredBefore(name.into()));
            }
        }
        let Grounds::Recorded = self.grounds else { return Ok(()) };
        let (own, latest) = (self.config.generation(), Group::around(&self.records).await.latest);
        if latest > own {
            return Err(Error::Superseded { own, latest });
        }
        self.notes.check(own, self.config.cluster)?;
        // Only acceptors can begin a log, so other hosts need no more than to read the backup.
        if self.acceptors.is_empty() {
            return Ok(());
        }
        let (name, owner) = (own.to_string(), self.config.cluster.to_string());
        match self.records.latest().await.and(self.records.is_original(&name, &owner).await) {
            Ok(true) => Ok(()),
            Ok(false) => Err(Error::RestoreInDoubt(format!(
                "{} is not where generation {own} was recorded for this configuration",
                self.records.place
            ))),
            Err(error) => Err(Error::RestoreInDoubt(error.to_string())),
        }
    }

    pub async fn record(&self) -> Result<(), Error> {
        self.check().await?;
        if let Grounds::Reserved(reservation) = self.grounds {
            reservation.record_beside_backups(self.config.cluster).await?;
        }
        for &name in &self.acceptors {
            match (self.records.create(&self.object_of(name), self.attempt).await, self.grounds) {
                (Ok(false), _) => return Err(Error::RestoredBefore(name.into())),
                (Err(error), Grounds::Recorded) => {
                    return Err(Error::RestoreInDoubt(error.to_string()));
                }
                (Err(error), _) => unless_unwritable(error)?,
                (Ok(true), _) => {}
            }
        }
        Ok(())
    }

    /// Notes the generation on this machine. It is the last step before the nodes may start.
    pub fn note(&self) -> Result<(), Error> {
        match self.grounds {
            Grounds::Reserved(reservation) => reservation.note(self.config.cluster),
            Grounds::Recorded => self.notes.add(self.config.generation(), self.config.cluster),
            Grounds::Unrecorded => Ok(()),
        }
    }

    /// The places that the new cluster must name to its own backups.
    pub async fn places(&self) -> BackupPlaces {
        let own = self.records.address().await.ok().flatten();
        let rehearsal = (self.config.generation() == self.records.own).then(|| REHEARSAL.into());
        let inherited = self.records.inherited.iter().cloned();
        [own, rehearsal].into_iter().flatten().chain(inherited).collect()
    }

    fn object_of(&self, acceptor: &str) -> String {
        format!("{}-{:016x}-{acceptor}", self.config.generation(), self.config.cluster.0)
    }
}
