//! Chooses the [`Generation`] of a restored cluster.
//!
//! A backup knows only its own generation, and other restores may have used later ones since. So
//! each restore records its generation in a folder beside the backup, which all backups of the same
//! original cluster share:
//!
//! ```text
//! /backups/monday/
//! /backups/tuesday/
//! /backups/generations-CLUSTER/1    one empty object for each generation that was given out
//! /backups/generations-CLUSTER/1-NEW_CLUSTER-NODE    and one for each acceptor that was restored
//! ```

use gridlog_cluster::Config;
use gridlog_protocol::{Generation, Member, Role};

use crate::{Error, Manifest, Place};

/// How to choose a restored cluster's generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GenerationChoice {
    /// The one after the latest that is recorded. Fails if it cannot be recorded in turn.
    Next,
    /// This one, unless it or a later one is known to have been used. The record is optional.
    Unused(Generation),
    /// This one, even if IDs and fencing tokens will be given out a second time.
    Forced(Generation),
}

/// A generation that has been chosen for a cluster which has not started yet.
#[derive(Debug)]
pub struct Reservation {
    pub generation: Generation,
    /// The folder in which this reservation made a record, if it made one.
    pub recorded_in: Option<Place>,
}

impl Reservation {
    /// Chooses a generation for a cluster that is restored from the backup in `place`.
    pub async fn make(
        place: &Place,
        manifest: &Manifest,
        choice: GenerationChoice,
    ) -> Result<Reservation, Error> {
        let records = records_beside(place, manifest);
        let own = manifest.generation();
        let latest = latest_in(&records).await.map(|recorded| recorded.max(own));
        let generation = match choice {
            GenerationChoice::Next => {
                let reserved = async { reserve_after(latest?, records).await }.await;
                return reserved.map_err(|error| match error {
                    Error::Store { place, cause } => Error::Unrecorded { place, cause, own },
                    other => other,
                });
            }
            GenerationChoice::Unused(asked) => match latest.unwrap_or(own) {
                latest if asked <= latest => return Err(Error::GenerationUsed(latest)),
                _ => asked,
            },
            GenerationChoice::Forced(asked) => asked,
        };
        if !(own..=Generation::LAST).contains(&generation) {
            return Err(Error::GenerationOutOfRange(own));
        }
        let is_recorded = match records.create(&generation.to_string()).await {
            Ok(false) if choice != GenerationChoice::Forced(generation) => {
                return Err(Error::GenerationUsed(generation));
            }
            created => created.unwrap_or(false),
        };
        Ok(Reservation { generation, recorded_in: is_recorded.then_some(records) })
    }

    /// Gives the generation back. Only a restore that made no usable cluster may do so.
    pub async fn cancel(self) {
        if let Some(records) = self.recorded_in {
            records.discard(&self.generation.to_string()).await;
        }
    }
}

/// The records that say which acceptors of a new cluster have been restored.
///
/// The generation is part of the configuration. So a second restore with the same configuration would
/// repeat the first one's IDs and tokens, and once the first one's disks are lost no node can object.
/// A host may be allowed only to read the backups, so it does without records that it cannot use.
pub(crate) struct RestoredAcceptors<'a> {
    records: Place,
    config: &'a Config,
}

impl<'a> RestoredAcceptors<'a> {
    pub fn new(place: &Place, manifest: &Manifest, config: &'a Config) -> Self {
        RestoredAcceptors { records: records_beside(place, manifest), config }
    }

    /// Fails if an acceptor among `members` has been recorded.
    pub async fn check(&self, members: &[&Member]) -> Result<(), Error> {
        let recorded = self.records.names().await.unwrap_or_default();
        match acceptors(members).find(|member| recorded.contains(&self.object_of(member))) {
            Some(member) => Err(Error::RestoredBefore(member.name.clone())),
            None => Ok(()),
        }
    }

    pub async fn record(&self, members: &[&Member]) {
        for member in acceptors(members) {
            _ = self.records.create(&self.object_of(member)).await;
        }
    }

    fn object_of(&self, member: &Member) -> String {
        format!("{}-{:016x}-{}", self.config.generation(), self.config.cluster.0, member.name)
    }
}

fn acceptors<'a>(members: &[&'a Member]) -> impl Iterator<Item = &'a Member> {
    members.iter().copied().filter(|member| member.roles.contains(&Role::Acceptor))
}

fn records_beside(place: &Place, manifest: &Manifest) -> Place {
    place.sibling(&format!("generations-{}", manifest.origin()))
}

async fn latest_in(records: &Place) -> Result<Generation, Error> {
    let numbers = records.names().await?.into_iter().filter_map(|name| name.parse().ok());
    Ok(Generation(numbers.max().unwrap_or(0)))
}

/// Of two restores that race for a generation, only one can create its record.
async fn reserve_after(mut generation: Generation, records: Place) -> Result<Reservation, Error> {
    loop {
        generation = generation.next().ok_or(Error::NoGenerationLeft)?;
        if records.create(&generation.to_string()).await? {
            return Ok(Reservation { generation, recorded_in: Some(records) });
        }
    }
}
