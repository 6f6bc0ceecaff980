//! Chooses the [`Generation`] of a restored cluster.
//!
//! A backup knows only its own generation, and other restores may have used later ones since. So
//! each restore records its generation in a folder beside the backup, which all backups of the same
//! original cluster share:
//!
//! ```text
//! /backups/monday/
//! /backups/tuesday/
//! /backups/generations-CLUSTER/anchor    its age tells this folder from a copy
//! /backups/generations-CLUSTER/complete-HASH    the records at that location lack no restore
//! /backups/generations-CLUSTER/backup-ID    one object for each backup that was taken here
//! /backups/generations-CLUSTER/link-HASH    the address of another such folder
//! /backups/generations-CLUSTER/1    one for each generation that was given out
//! /backups/generations-CLUSTER/1-NEW_CLUSTER-NODE    and one for each acceptor that was restored
//! ```
//!
//! A copy of that folder lacks whatever was recorded after it was made. So an object says where it
//! was written, and vouches for the folder only there. A later backup must not vouch for a copy either,
//! so a folder counts as complete only if it began empty, or the operator has given a generation.
//!
//! A cluster may be backed up to several places. Its nodes remember them all, so each backup learns
//! of the earlier ones, and links their folders with its own. A restore reads every folder that it
//! can find that way, and must be given a generation if one is out of reach.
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
use self::records::Records;
pub use self::register::mark_as_original;
pub(crate) use self::register::register;
use crate::{Error, Manifest, Place};

/// Stands among a backup's places for those that it may not have been told of. It is an address that
/// leads nowhere, so a restore by any release asks for a generation, and restored clusters inherit it.
pub(crate) const UNKNOWN_PLACES: &str = "places that are not known";

/// Stands among the places of a rehearsal, which is a cluster in the generation of its own backup.
/// Its backups lead to the real records, but those never come to depend on them.
const REHEARSAL: &str = "a rehearsal";

/// How to choose a restored cluster's generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GenerationChoice {
    /// The one after the latest that is recorded. Fails if the records may be incomplete, or cannot
    /// be added to.
    Next,
    /// This one, unless it or a later one is known to have been used. The record is optional.
    Unused(Generation),
    /// This one, even if IDs and fencing tokens will be given out a second time. It is not recorded,
    /// so that a rehearsal uses up nothing.
    Forced(Generation),
}

/// A generation that has been chosen for a new cluster. Another restore may take it until it is
/// [recorded](Self::record), and the cluster must not start before that.
#[derive(Debug)]
pub struct Reservation {
    pub generation: Generation,
    /// See [`Manifest::may_miss_places`].
    pub may_miss_places: bool,
    choice: GenerationChoice,
    records: Records,
    notes: Notes,
}

impl Reservation {
    /// Chooses a generation for a cluster that is restored from the backup in `place`.
    pub async fn make(
        place: &Place,
        manifest: &Manifest,
        choice: GenerationChoice,
    ) -> Result<Reservation, Error> {
        let records = Records::beside(place, manifest);
        let (own, mut group, notes) =
            (records.own, Group::around(&records).await, Notes::on(manifest));
        let generation = match choice {
            GenerationChoice::Next => {
                group.latest = group.latest.max(notes.latest());
                let next = Reservation::next(&records, &group, manifest).await;
                next.map_err(|error| records.ask_for_generation(error))?
            }
            GenerationChoice::Unused(asked) => match group.latest {
                latest if asked <= latest => return Err(Error::GenerationUsed(latest)),
                _ => asked,
            },
            GenerationChoice::Forced(asked) => asked,
        };
        if !(own..=Generation::LAST).contains(&generation) {
            return Err(Error::GenerationOutOfRange(own));
        }
        Ok(Reservation {
            generation,
            may_miss_places: manifest.may_miss_places(),
            choice,
            records,
            notes,
        })
    }

    async fn next(
        records: &Records,
        group: &Group,
        manifest: &Manifest,
    ) -> Result<Generation, Error> {
        let latest = group.latest.max(records.latest().await?);
        if !records.vouch_for(manifest).await? {
            return Err(Error::RecordsInDoubt { place: records.place.to_string(), latest });
        }
        group.check_whole()?;
        latest.next().ok_or(Error::NoGenerationLeft)
    }

    /// Gives the generation to `cluster`. Of two restores that race for it, only one succeeds.
    pub async fn record(&self, cluster: ClusterId) -> Result<(), Error> {
        self.record_beside_backups(cluster).await?;
        self.note(cluster)
    }

    fn note(&self, cluster: ClusterId) -> Result<(), Error> {
        match self.choice {
            GenerationChoice::Forced(_) => Ok(()),
            _ => Ok(self.notes.add(self.generation, cluster)?),
        }
    }

    async fn record_beside_backups(&self, cluster: ClusterId) -> Result<(), Error> {
        let Reservation { generation, choice, ref records, .. } = *self;
        if let GenerationChoice::Forced(_) = choice {
            return Ok(());
        }
        let outcome = async {
            let group = Group::around(records).await;
            if group.latest > generation {
                return Err(Error::GenerationUsed(generation));
            }
            let is_operators_choice = choice != GenerationChoice::Next;
            if !is_operators_choice {
                group.check_whole()?;
            }
            group.record(generation, &cluster.to_string(), is_operators_choice).await?;
            records.latest().await?;
            // The operator has said that no earlier restore used a later generation.
            if let GenerationChoice::Unused(_) = choice {
                records.mark_complete().await?;
            }
            Ok(())
        };
        match (choice, outcome.await) {
            (GenerationChoice::Unused(_), Err(Error::Store { .. })) => Ok(()),
            (_, outcome) => outcome.map_err(|error| records.ask_for_generation(error)),
        }
    }

    /// Whether the operator has chosen a generation that this machine's notes show to be used.
    pub fn is_against_notes(&self, cluster: ClusterId) -> bool {
        matches!(self.choice, GenerationChoice::Unused(_))
            && self.notes.check(self.generation, cluster).is_err()
    }

    /// Whether this machine should have noted the generation as that of `cluster`, and could not.
    pub fn lacks_note(&self, cluster: ClusterId) -> bool {
        !matches!(self.choice, GenerationChoice::Forced(_))
            && !self.notes.has(self.generation, cluster)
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
                (Err(error), Grounds::Reserved(it)) if it.choice == GenerationChoice::Next => {
                    return Err(self.records.ask_for_generation(error));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Notes the generation on this machine. It is the last step before the nodes may start.
    pub fn note(&self) -> Result<(), Error> {
        match self.grounds {
            Grounds::Reserved(reservation) => reservation.note(self.config.cluster),
            Grounds::Recorded => {
                Ok(self.notes.add(self.config.generation(), self.config.cluster)?)
            }
            Grounds::Unrecorded => Ok(()),
        }
    }

    /// The places that the new cluster must name to its own backups.
    pub async fn places(&self) -> BackupPlaces {
        let own = self.records.address().await.ok().flatten();
        // A backup of an early release has no places, since its cluster was told of none.
        let unknown = self.records.inherited.is_empty().then(|| UNKNOWN_PLACES.into());
        let rehearsal = (self.config.generation() == self.records.own).then(|| REHEARSAL.into());
        let inherited = self.records.inherited.iter().cloned();
        [own, unknown, rehearsal].into_iter().flatten().chain(inherited).collect()
    }

    fn object_of(&self, acceptor: &str) -> String {
        format!("{}-{:016x}-{acceptor}", self.config.generation(), self.config.cluster.0)
    }
}
