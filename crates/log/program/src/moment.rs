//! How a command names one moment of a cluster's past: a plain backup, or an archive and `--at`.

use anyhow::bail;
use chrono::{DateTime, SecondsFormat};
use gridlog_backup::archive::{Timeline, Trust, When};
use gridlog_backup::{Error, Manifest, Place};
use gridlog_cluster::Config;
use gridlog_protocol::Slot;

pub use crate::commands::backup::{progress, scratch_folder};
use crate::common::eprintln;

/// Which moment of an archive is meant.
#[derive(clap::Args)]
pub struct Moment {
    /// The place is an archive, and this is the moment: a time such as 2027-01-09T03:00:00Z, or
    /// slot:N, or latest
    #[arg(long, value_name = "WHEN", value_parser = when)]
    pub at: Option<When>,
    /// Which timeline is meant, if `archive status` shows several
    #[arg(long, value_name = "NAME", requires = "at")]
    pub timeline: Option<String>,
    /// Accept a moment whose base only one replica vouches for, although its shard had several
    #[arg(long, requires = "at")]
    pub unproven: bool,
}

impl Moment {
    /// Describes the plain backup in `place`, or else this moment of the archive there. With `must_have_ended`,
    /// `latest` is refused while the old cluster serves.
    pub async fn find(&self, place: &Place, must_have_ended: bool) -> anyhow::Result<Manifest> {
        self.find_beside(place, must_have_ended, None).await
    }

    /// As [`find`](Self::find). If `own` is the old cluster's configuration, that cluster is asked with it.
    pub(crate) async fn find_beside(
        &self,
        place: &Place,
        must_have_ended: bool,
        own: Option<Config>,
    ) -> anyhow::Result<Manifest> {
        let Some(when) = self.at else {
            return match Manifest::read(place).await {
                Err(Error::NoManifest(_)) if Timeline::names_in(place).await.is_ok() => bail!(
                    "{place} is an archive, so give --at. For `restore --data`, give it to `init --restore`"
                ),
                manifest => Ok(manifest?),
            };
        };
        let trust = if self.unproven { Trust::Unproven } else { Trust::Proven };
        let (timeline, slot) =
            Timeline::find((place, self.timeline.as_deref()), when, trust).await?;
        timeline.faults.iter().for_each(|fault| eprintln!("warning: {fault}"));
        let manifest = timeline.manifest(slot?).await?;
        if when == When::Latest && must_have_ended {
            timeline.check_ended(&manifest, own).await?;
        }
        if let Some(lost) = timeline.left_out().filter(|_| when == When::Latest) {
            let lost = lost.as_secs();
            eprintln!(
                "warning: one shard's journal ends {lost} s before another's, so those seconds are left out"
            );
        }
        for (shard, proven) in manifest.unproven_ends() {
            match proven {
                Some(slot) => {
                    eprintln!("Shard {shard}: only one replica vouches for the slots after {slot}.")
                }
                None => eprintln!("Shard {shard}: only one replica vouches for its state."),
            }
        }
        Ok(manifest)
    }
}

fn when(text: &str) -> Result<When, &'static str> {
    let slot = || Some(When::Slot(Slot(text.strip_prefix("slot:")?.parse().ok()?)));
    let time = || DateTime::parse_from_rfc3339(text).ok()?.timestamp_millis().try_into().ok();
    let when = (text == "latest").then_some(When::Latest).or_else(slot);
    when.or_else(|| time().map(When::Time))
        .ok_or("give a time with its zone, such as 2027-01-09T03:00:00Z, or slot:N, or latest")
}

/// In the form that --at takes.
pub fn time(since_1970_ms: u64) -> String {
    let time = DateTime::from_timestamp_millis(since_1970_ms as i64).unwrap_or_default();
    time.to_rfc3339_opts(SecondsFormat::Millis, true)
}
