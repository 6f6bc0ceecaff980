//! Chooses the [`Generation`] of a restored cluster.
//!
//! A backup knows only its own generation, and other restores may have used later ones since. So
//! each restore records its generation in a folder beside the backup, which all backups of the same
//! original cluster share:
//!
//! ```text
//! /backups/monday/
//! /backups/tuesday/
//! /backups/generations-CLUSTER/backup-ID    one object for each backup that was taken here
//! /backups/generations-CLUSTER/1    one for each generation that was given out
//! /backups/generations-CLUSTER/1-NEW_CLUSTER-NODE    and one for each acceptor that was restored
//! ```
//!
//! A copy of that folder lacks whatever was recorded after it was made. So an object says where it
//! was written, and vouches for the folder only there.
//!
//! A record is made as late as it can be, and is never taken back. A restore that fails therefore
//! uses up nothing, even if it is killed or may not delete.

use gridlog_cluster::Config;
use gridlog_protocol::{ClusterId, Generation, Member, Role};

use crate::{Error, Manifest, Place};

/// How to choose a restored cluster's generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GenerationChoice {
    /// The one after the latest that is recorded. Fails if the records may be incomplete, or cannot
    /// be added to.
    Next,
    /// This one, unless it or a later one is known to have been used. The record is optional.
    Unused(Generation),
    /// This one, even if IDs and fencing tokens will be given out a second time.
    Forced(Generation),
}

/// A generation that has been chosen for a new cluster. Another restore may take it until it is
/// [recorded](Self::record), and the cluster must not start before that.
#[derive(Debug)]
pub struct Reservation {
    pub generation: Generation,
    choice: GenerationChoice,
    records: Records,
}

impl Reservation {
    /// Chooses a generation for a cluster that is restored from the backup in `place`.
    pub async fn make(
        place: &Place,
        manifest: &Manifest,
        choice: GenerationChoice,
    ) -> Result<Reservation, Error> {
        let records = Records::beside(place, manifest);
        let own = records.own;
        let generation = match choice {
            GenerationChoice::Next => {
                let next = records.next(&backup_marker(manifest)).await;
                next.map_err(|error| records.ask_for_generation(error))?
            }
            GenerationChoice::Unused(asked) => match records.latest().await.unwrap_or(own) {
                latest if asked <= latest => return Err(Error::GenerationUsed(latest)),
                _ => asked,
            },
            GenerationChoice::Forced(asked) => asked,
        };
        if !(own..=Generation::LAST).contains(&generation) {
            return Err(Error::GenerationOutOfRange(own));
        }
        Ok(Reservation { generation, choice, records })
    }

    /// Gives the generation to `cluster`. Of two restores that race for it, only one succeeds.
    pub async fn record(&self, cluster: ClusterId) -> Result<(), Error> {
        let Reservation { generation, choice, ref records } = *self;
        let outcome = async {
            let latest = records.latest().await;
            let is_overtaken = latest.as_ref().is_ok_and(|&latest| latest > generation);
            let (name, owner) = (generation.to_string(), cluster.to_string());
            let is_ours = !is_overtaken && records.create(&name, &owner).await?;
            if is_ours { latest.map(drop) } else { Err(Error::GenerationUsed(generation)) }
        };
        match (choice, outcome.await) {
            (GenerationChoice::Forced(_), _)
            | (GenerationChoice::Unused(_), Err(Error::Store { .. })) => Ok(()),
            (_, outcome) => outcome.map_err(|error| records.ask_for_generation(error)),
        }
    }

    /// The folder that records the generation as that of `cluster`, if the record could be made.
    pub async fn recorded_in(&self, cluster: ClusterId) -> Option<&Place> {
        let is_there = self.records.has(&self.generation.to_string(), &cluster.to_string()).await;
        is_there.unwrap_or(false).then_some(&self.records.place)
    }
}

/// Notes that the backup in `place` was taken there, so that restores from there may rely on the
/// records beside it. Without the note, they must be given a generation.
pub async fn mark_as_original(place: &Place, manifest: &Manifest) -> Result<(), Error> {
    Records::beside(place, manifest).create(&backup_marker(manifest), "").await.map(drop)
}

fn backup_marker(manifest: &Manifest) -> String {
    format!("backup-{}", manifest.id)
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
    config: &'a Config,
    grounds: Grounds<'a>,
    acceptors: Vec<&'a str>,
}

impl<'a> Claim<'a> {
    pub fn new(
        (place, manifest): (&Place, &Manifest),
        config: &'a Config,
        members: &[&'a Member],
        grounds: Grounds<'a>,
    ) -> Claim<'a> {
        let acceptors = members.iter().filter(|member| member.roles.contains(&Role::Acceptor));
        let acceptors = acceptors.map(|member| &*member.name).collect();
        Claim { records: Records::beside(place, manifest), config, grounds, acceptors }
    }

    /// Fails if [`record`](Self::record) would, as far as that can be told beforehand.
    pub async fn check(&self) -> Result<(), Error> {
        let recorded = self.records.place.names().await.unwrap_or_default();
        if let Some(&name) = self.acceptors.iter().find(|it| recorded.contains(&self.object_of(it)))
        {
            return Err(Error::RestoredBefore(name.into()));
        }
        let Grounds::Recorded = self.grounds else { return Ok(()) };
        let (own, latest) = (self.config.generation(), self.records.latest().await);
        if let Some(&latest) = latest.as_ref().ok().filter(|&&latest| latest > own) {
            return Err(Error::Superseded { own, latest });
        }
        // Only acceptors can begin a log, so other hosts need no more than to read the backup.
        if self.acceptors.is_empty() {
            return Ok(());
        }
        let (name, owner) = (own.to_string(), self.config.cluster.to_string());
        match latest.and(self.records.is_original(&name, &owner).await) {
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
            reservation.record(self.config.cluster).await?;
        }
        let attempt = format!("{:016x}", rand::random::<u64>());
        for &name in &self.acceptors {
            match (self.records.create(&self.object_of(name), &attempt).await, self.grounds) {
                (Ok(false), _) => return Err(Error::RestoredBefore(name.into())),
                (Err(error), Grounds::Recorded) => {
                    return Err(Error::RestoreInDoubt(error.to_string()));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn object_of(&self, acceptor: &str) -> String {
        format!("{}-{:016x}-{acceptor}", self.config.generation(), self.config.cluster.0)
    }
}

/// The folder of records beside a backup.
#[derive(Debug)]
struct Records {
    place: Place,
    /// The backup's own generation.
    own: Generation,
}

impl Records {
    fn beside(place: &Place, manifest: &Manifest) -> Records {
        let place = place.sibling(&format!("generations-{}", manifest.origin()));
        Records { place, own: manifest.generation() }
    }

    async fn latest(&self) -> Result<Generation, Error> {
        let numbers = self.place.names().await?.into_iter().filter_map(|name| name.parse().ok());
        Ok(numbers.map(Generation).fold(self.own, Ord::max))
    }

    async fn next(&self, marker: &str) -> Result<Generation, Error> {
        let latest = self.latest().await?;
        if !self.is_original(marker, "").await? {
            return Err(Error::RecordsInDoubt { place: self.place.to_string(), latest });
        }
        latest.next().ok_or(Error::NoGenerationLeft)
    }

    /// Returns false if the object exists, and is of another owner or was written elsewhere.
    async fn create(&self, object: &str, owner: &str) -> Result<bool, Error> {
        self.place.make_folder("")?;
        self.place.create(object, self.contents(owner)?).await
    }

    async fn has(&self, object: &str, owner: &str) -> Result<bool, Error> {
        let Some(found) = self.place.get(object).await? else { return Ok(false) };
        Ok(found == self.contents(owner)?)
    }

    /// Whether `owner` wrote the object here. Creating it again changes nothing, and shows before
    /// any slow work whether records may be made.
    async fn is_original(&self, object: &str, owner: &str) -> Result<bool, Error> {
        Ok(self.has(object, owner).await? && self.create(object, owner).await?)
    }

    fn contents(&self, owner: &str) -> Result<Vec<u8>, Error> {
        let location = self.place.location().map_err(|cause| self.place.failure(cause))?;
        Ok(format!("{location}\n{owner}\n").into_bytes())
    }

    fn ask_for_generation(&self, error: Error) -> Error {
        match error {
            Error::Store { place, cause } => Error::Unrecorded { place, cause, own: self.own },
            other => other,
        }
    }
}
