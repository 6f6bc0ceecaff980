//! Deletes what only old slots need. A pruner may be stopped at any request, and may run beside an archiver.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_protocol::Slot;

use super::timeline::REQUESTS_AT_ONCE;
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
}

impl Timeline {
    /// Deletes what is needed only for slots that were stored more than `keep` before the newest that can
    /// be restored. Counting back from the present would erase the archive of a site that has died.
    pub async fn prune(&self, keep: Duration) -> Result<Pruned, Error> {
        let Some(newest) = self.newest().and_then(|slot| self.objects.plan(slot)) else {
            return Ok(Pruned::default());
        };
        let ends = newest.shards.iter().map(|(base, journal)| match journal.last() {
            Some(segment) => segment.stored_ms,
            None => base.stored_ms,
        });
        let newest_ms = ends.min().unwrap_or_default();
        let cut_ms = newest_ms.saturating_sub(keep.as_millis().try_into().unwrap_or(u64::MAX));
        let old = self.objects.segments.iter().filter(|it| it.stored_ms <= cut_ms);
        let cut = old.map(|it| it.last).max().unwrap_or_default();
        self.prune_before(cut, cut_ms.saturating_sub(UNFINISHED_BASE_MS)).await
    }

    /// Keeps the last slot up to `slot` that can be restored, and all later ones. It deletes the parts of
    /// unfinished bases that were stored before `abandoned_ms`.
    pub async fn prune_before(&self, slot: Slot, abandoned_ms: u64) -> Result<Pruned, Error> {
        assert_eq!(self.extent, Extent::Whole, "a part of a timeline cannot show what is needed");
        let windows = self.objects.windows();
        let Some(window) = windows.iter().rfind(|it| *it.start() <= slot) else {
            return Ok(Pruned::default());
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
        let parts = self.parts.iter().filter(|&(name, object)| {
            !needed.contains(name) && (freed.contains(name) || is_abandoned(object))
        });
        let segments = self.objects.segments.difference(&kept.segments);
        let manifest_in = |(folder, _): &(&String, _)| (format!("{folder}/{NAME}"), 0);

        // Each kind goes before those that it depends on, so an interruption leaves a sound archive.
        let mut pruned = Pruned::default();
        for kind in [
            Vec::from_iter(bases.iter().map(manifest_in)),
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

fn names_of_parts<'a>(manifests: &[(&String, &'a Manifest)]) -> BTreeSet<&'a String> {
    let shards = manifests.iter().flat_map(|(_, manifest)| &manifest.shards);
    shards.flat_map(ShardCopy::parts).map(|part| &part.name).collect()
}
