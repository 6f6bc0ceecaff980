//! Deletes what only old slots need. A pruner may be stopped at any request, and may run beside an archiver.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_protocol::{Epoch, Slot};

use super::plan::Objects;
use super::timeline::{REQUESTS_AT_ONCE, parse_name_of_base};
use super::{Extent, Timeline};
use crate::manifest::{NAME, ShardCopy};
use crate::place::Object;
use crate::{Error, Manifest};

/// Parts without a manifest may be of a base that is still being copied, so they are kept this long.
const UNFINISHED_BASE_MS: u64 = 24 * 3_600_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Pruned {
    pub objects: usize,
    pub bytes: u64,
    /// About when the oldest slot that stays was written, in milliseconds since 1970.
    pub oldest_ms: Option<u64>,
}

impl Timeline {
    /// Deletes what is needed only for slots that are more than `keep` older than the newest that can be
    /// restored. Counting back from the present would erase the archive of a site that has died.
    ///
    /// A slot is old only if the leaders' clocks and the store's both say so, and all earlier slots are old.
    /// So one wrong time, or an object that was stored late, erases nothing.
    pub async fn prune(&self, keep: Duration) -> Result<Pruned, Error> {
        let (Some(newest), Some(end)) = (self.newest(), self.newest_segment()) else {
            return Ok(Pruned::default());
        };
        let keep_ms = keep.as_millis().try_into().unwrap_or(u64::MAX);
        // A time after the end's is wrong, and must not stop all pruning for good.
        let meets = |(earliest, latest): (u64, u64), end_ms: u64| {
            keep_ms > 0 && earliest <= end_ms && latest > end_ms.saturating_sub(keep_ms)
        };
        let young = self.objects.segments.iter().filter(|it| {
            meets((it.earliest_ms, it.latest_ms), end.latest_ms)
                || meets((it.stored_ms, it.stored_ms), end.stored_ms)
        });
        let cut = young.map(|it| Slot(it.first.0 - 1)).min().unwrap_or(newest);
        let abandoned_ms = end.stored_ms.saturating_sub(keep_ms.saturating_add(UNFINISHED_BASE_MS));
        self.prune_before(cut, abandoned_ms).await
    }

    /// Keeps the last slot up to `slot` that can be restored, and all later ones. It deletes the parts of
    /// unfinished bases that were stored before `abandoned_ms`.
    pub async fn prune_before(&self, slot: Slot, abandoned_ms: u64) -> Result<Pruned, Error> {
        assert_eq!(self.extent, Extent::Whole, "a part of a timeline cannot show what is needed");
        let windows = self.objects.windows();
        let Some(window) = windows.iter().rfind(|it| *it.start() <= slot) else {
            let oldest_ms = self.windows().iter().find_map(|it| Some(it.times_ms?.0));
            return Ok(Pruned { oldest_ms, ..Pruned::default() });
        };
        let kept = self.objects.kept_from(slot.min(*window.end()));

        let is_kept = |folder: &String, manifest: &Manifest| match manifest.shards.is_empty() {
            true => kept.epochs.contains_key(&manifest.membership().epoch),
            false => kept.bases.iter().any(|base| base.folder == *folder),
        };
        let (staying, going): (Vec<_>, Vec<_>) =
            self.manifests.iter().partition(|(folder, manifest)| is_kept(folder, manifest));
        let (bases, epochs): (Vec<_>, Vec<_>) =
            going.iter().partition(|it| !it.1.shards.is_empty());
        let (needed, freed) = (names_of_parts(&staying), names_of_parts(&bases));
        let is_abandoned = |it: &Object| it.stored_ms < abandoned_ms;
        let faulty = Vec::from_iter(self.faulty.iter().filter(|it| is_superseded(it, &kept)));
        let is_of_faulty = |name: &str| {
            let ids = faulty.iter().filter_map(|it| parse_name_of_base(it.rsplit('/').next()?));
            ids.map(|it| format!("{}/parts/{}/", self.name, it.2)).any(|it| name.starts_with(&it))
        };
        let parts = self.parts.iter().filter(|&(name, object)| {
            !needed.contains(name)
                && (freed.contains(name) || is_of_faulty(name) || is_abandoned(object))
        });
        let segments = self.objects.segments.difference(&kept.segments);
        let manifest_in = |(folder, _): &(&String, _)| (format!("{folder}/{NAME}"), 0);

        // Each kind goes before those that it depends on, so an interruption leaves a sound archive.
        let oldest_ms = kept.timed_windows().iter().find_map(|it| Some(it.times_ms?.0));
        let mut pruned = Pruned { oldest_ms, ..Pruned::default() };
        for kind in [
            Vec::from_iter(bases.iter().map(manifest_in)),
            faulty.iter().map(|folder| (format!("{folder}/{NAME}"), 0)).collect(),
            parts.map(|(name, object)| (name.clone(), object.bytes)).collect(),
            segments.map(|it| (it.part_of(&self.name).name, it.bytes)).collect(),
            epochs.iter().map(manifest_in).collect(),
        ] {
            let deletes = stream::iter(&kind).map(|(name, _)| self.place.delete(name));
            deletes.buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
            pruned.objects += kind.len();
            pruned.bytes += kind.iter().map(|(_, bytes)| bytes).sum::<u64>();
        }
        Ok(pruned)
    }
}

/// Whether the manifest in `folder`, which cannot be used, is from before all that is `kept`.
fn is_superseded(folder: &str, kept: &Objects) -> bool {
    match Vec::from_iter(folder.split('/'))[..] {
        [_, "bases", name] => parse_name_of_base(name).is_some_and(|(shard, slot, _)| {
            let own = kept.bases.iter().filter(|it| it.shard == shard).map(|it| it.slot).min();
            own.or(kept.bases.iter().map(|it| it.slot).min()).is_some_and(|oldest| slot < oldest)
        }),
        [_, "epochs", name] => {
            let epoch = name.split_once('-').and_then(|it| it.0.parse().ok()).map(Epoch);
            epoch.is_some() && epoch.as_ref() < kept.epochs.keys().next()
        }
        _ => false,
    }
}

fn names_of_parts<'a>(manifests: &[(&String, &'a Manifest)]) -> BTreeSet<&'a String> {
    let shards = manifests.iter().flat_map(|(_, manifest)| &manifest.shards);
    shards.flat_map(ShardCopy::parts).map(|part| &part.name).collect()
}
