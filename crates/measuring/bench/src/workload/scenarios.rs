//! The sections of a workload that add scenarios to its mix, and the limits on their settings.
//!
//! Each `share` is a percentage of all the operations. The `[mix]` divides what they leave.

use serde::{Deserialize, Serialize};

use super::Workload;
use super::validate::{HOUR_MS, Invalid, require, within};

const MAX_LARGE_DIRECTORY_FILES: u64 = 100_000_000;
/// A trial ends only when its scripts have, so these two limits bound how long one script runs.
const MAX_WAIT_MS: u64 = 60_000;
const MAX_FILES_PER_WRITER: u64 = 4096;

/// Preloaded directories that are renamed while other requests use the files below them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LargeDirectories {
    pub share: f64,
    /// There is one directory for each number, with that many files below it, or with
    /// `namespace.files` if that is fewer.
    pub files: Vec<u64>,
    pub files_per_subdirectory: u64,
    /// Of all the directories, by all the generators together.
    pub renames_per_second: f64,
    /// Whether each rename moves the directory to another volume, if there is one.
    #[serde(default)]
    pub across_volumes: bool,
}

/// Steps on one new file, each of which is sent when the one before has been answered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sequence {
    /// What the report calls it.
    pub name: String,
    pub share: f64,
    pub steps: Vec<SequenceStep>,
    /// The wait between an answer and the next step.
    #[serde(default)]
    pub pause_ms: u64,
    /// Whether each run of the sequence opens a connection and a session, and then closes them.
    #[serde(default)]
    pub new_client: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SequenceStep {
    /// Stats a popular loaded file. Every other step acts on the sequence's own file.
    Lookup,
    Create,
    Lease,
    Renew,
    Release,
    SetAttr,
    /// Renames the file within its directory.
    Rename,
    /// Renames the file into another popular directory of its volume.
    Move,
    Stat,
    /// Stats the path that the file had before it was last renamed, moved or deleted.
    StatOld,
    Delete,
    /// Chooses the directory for the next move, and tries to make it, though it exists.
    EnsureDirectory,
}

/// Creates whose names are the time, so that each sorts last in its directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RisingNames {
    pub share: f64,
    pub directories: u32,
    /// Files older than this are deleted, oldest first. Without it, they stay.
    pub keep_ms: Option<u64>,
}

/// New directories, each with a quota that racing writers fill.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuotaFills {
    pub share: f64,
    /// How many files a quota has room for.
    pub files: u64,
    pub writers: u32,
}

/// Creates and deletes under nested quotas that stay full.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuotaChurn {
    pub share: f64,
    /// How many files the quotas have room for.
    pub files: u64,
}

/// Leases whose holders neither renew nor release them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AbandonedLeases {
    pub share: f64,
    pub ttl_ms: u64,
}

/// Guarded transactions on new files, and a collector of all dead files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Store {
    pub share: f64,
}

/// Makes other volumes, directories and files the popular ones at regular times.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HotSet {
    pub moves_every_ms: u64,
    /// After this many moves, the hot set is back where it began.
    pub places: u16,
}

impl Workload {
    /// Whether it has any traffic beyond a mix with a fixed hot set.
    pub(crate) fn has_scenarios(&self) -> bool {
        self.hot_set.is_some() || self.scenario_shares().next().is_some()
    }

    /// The percentage of the operations that is left for the `[mix]`.
    pub(crate) fn mix_share(&self) -> f64 {
        (100.0 - self.scenario_shares().sum::<f64>()).max(0.0)
    }

    fn scenario_shares(&self) -> impl Iterator<Item = f64> {
        let single = [
            self.large_directories.as_ref().map(|section| section.share),
            self.rising_names.as_ref().map(|section| section.share),
            self.quota_fills.as_ref().map(|section| section.share),
            self.quota_churn.as_ref().map(|section| section.share),
            self.abandoned_leases.as_ref().map(|section| section.share),
            self.store.as_ref().map(|section| section.share),
        ];
        single.into_iter().flatten().chain(self.sequences.iter().map(|sequence| sequence.share))
    }

    pub(super) fn validate_scenarios(&self) -> Result<(), Invalid> {
        self.scenario_shares()
            .try_for_each(|share| within("a scenario's share", share, 0.0..=100.0))?;
        let total: f64 = self.scenario_shares().sum();
        require(
            total < 100.01,
            format!("the scenarios' shares add up to {total:.2}; lower them to 100 or less"),
        )?;
        self.large_directories.iter().try_for_each(LargeDirectories::validate)?;
        self.sequences.iter().try_for_each(Sequence::validate)?;
        if let Some(rising) = &self.rising_names {
            within("rising_names.directories", rising.directories, 1..=10_000)?;
            within("rising_names.keep_ms", rising.keep_ms.unwrap_or(0), 0..=HOUR_MS)?;
        }
        if let Some(fills) = &self.quota_fills {
            within("quota_fills.writers", fills.writers, 1..=1024)?;
            let most = u64::from(fills.writers) * MAX_FILES_PER_WRITER;
            within("with these writers, quota_fills.files", fills.files, 1..=most)?;
        }
        if let Some(churn) = &self.quota_churn {
            within("quota_churn.files", churn.files, 1..=100_000_000)?;
        }
        if let Some(leases) = &self.abandoned_leases {
            within("abandoned_leases.ttl_ms", leases.ttl_ms, 10..=MAX_WAIT_MS)?;
        }
        if let Some(hot_set) = self.hot_set {
            within("hot_set.moves_every_ms", hot_set.moves_every_ms, 1..=HOUR_MS)?;
            within("hot_set.places", hot_set.places, 2..=255)?;
        }
        Ok(())
    }
}

impl LargeDirectories {
    fn validate(&self) -> Result<(), Invalid> {
        within("the length of large_directories.files", self.files.len(), 1..=1000)?;
        let sizes = 1..=MAX_LARGE_DIRECTORY_FILES;
        for &files in &self.files {
            within("a number in large_directories.files", files, sizes.clone())?;
        }
        within("large_directories.files_per_subdirectory", self.files_per_subdirectory, sizes)?;
        within("large_directories.renames_per_second", self.renames_per_second, 0.001..=100_000.0)
    }
}

impl Sequence {
    /// Follows the steps, to check that each can succeed after those before it.
    fn validate(&self) -> Result<(), Invalid> {
        use SequenceStep::*;
        within("the length of sequences.steps", self.steps.len(), 1..=64)?;
        within("sequences.pause_ms", self.pause_ms, 0..=MAX_WAIT_MS / self.steps.len() as u64)?;
        let (mut exists, mut leased, mut has_old_path) = (false, false, false);
        for (number, &step) in (1..).zip(&self.steps) {
            let (possible, needs) = match step {
                Lookup | EnsureDirectory => (true, ""),
                Create => (!exists, "the earlier file to be deleted"),
                Lease => (exists && !leased, "a created file that is not leased"),
                Renew | Release => (leased, "a lease"),
                SetAttr | Rename | Move | Stat | Delete => (exists, "a created file"),
                StatOld => (has_old_path, "a rename, a move or a delete"),
            };
            let name = &self.name;
            require(
                possible,
                format!("step {number} of the sequence `{name}` needs {needs}; add that before it"),
            )?;
            exists = step == Create || exists && step != Delete;
            leased = step == Lease || leased && !matches!(step, Release | Delete);
            has_old_path |= matches!(step, Rename | Move | Delete);
        }
        Ok(())
    }
}
