//! Fills in a [`View`] with samples, and with where the entries lie. A cluster in which nothing is
//! large or busy is asked for neither. Whatever cannot be read is left out.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use gridlog_client::Reader;
use gridlog_metadata::api::{Answer, Op, Quota, Sizes};
use gridlog_protocol::PartitionId;

use crate::cuts::Point;
use crate::interval::{Interval, Names, ancestors, join, split_last, tree_order};
use crate::limits::MAX_CUT_DEPTH;
use crate::requests::{self, Error};
use crate::table::Span;
use crate::view::{Part, Request, View, Volume};
use crate::{Limits, Observer, decide};

const READS_AT_ONCE: usize = 16;
/// About how many points describe the contents of a partition.
const POINTS: u64 = 256;
/// A directory's quota matters if one in this many of a partition's samples adds a name below it.
const QUOTA_SAMPLES_DIVISOR: usize = 50;
/// With less room than this many names, or this fraction of the bytes, holders would keep running out of escrow.
const LEAST_FREE_NAMES: u64 = 4096;
const FREE_BYTES_DIVISOR: u64 = 100;
/// A sample stands for about 200 writes of one second, and a quota that will be full in ten counts as full.
const NAMES_TO_COME_PER_SAMPLE: u64 = 2000;

pub async fn add_requests(env: &impl Observer, view: &mut View, partitions: Vec<PartitionId>) {
    let sampled = each(partitions, async |&id| {
        let samples = env.samples(view.shard_of(id)?.1.replica, id).await;
        Some(samples.iter().map(Request::of).collect())
    });
    view.requests = sampled.await;
}

/// Reads the quotas that a cut of a busy partition could pass through. That of a directory which is spread
/// already is left out: it would take a count, and the [samples](crate::decide) show what it costs.
pub async fn add_full_quotas(env: &impl Reader, view: &mut View, limits: &Limits) {
    let mut asked = Vec::new();
    for id in decide::too_busy(view, limits) {
        let requests = view.requests.get(&id).map_or(&[][..], |it| it);
        let mut added = BTreeMap::<&str, (usize, i64)>::new();
        for Request { path, added_names, .. } in requests.iter().filter(|it| it.added_names != 0) {
            for directory in path.iter().flat_map(|path| ancestors(path)) {
                let (made, net) = added.entry(directory).or_default();
                (*made, *net) =
                    (*made + usize::from(*added_names > 0), *net + i64::from(*added_names));
            }
        }
        added.retain(|_, (made, _)| *made * QUOTA_SAMPLES_DIVISOR > requests.len());
        let coming = |net: i64| net.max(0) as u64 * NAMES_TO_COME_PER_SAMPLE;
        let added = added.into_iter().take(QUOTA_SAMPLES_DIVISOR);
        asked.extend(added.map(|(path, (_, net))| (path.to_owned(), id, coming(net))));
    }
    let full = each(asked, async |&(ref path, id, coming)| {
        let Ok(Answer::Quota(quota)) = requests::read(env, id, Op::QuotaGet { path }).await else {
            return None;
        };
        is_nearly_full(Quota { used_names: quota.used_names + coming, ..quota }).then_some(())
    });
    view.full_quotas = full.await.into_keys().map(|(path, ..)| path).collect();
}

fn is_nearly_full(Quota { names, bytes, used_names, used_bytes }: Quota) -> bool {
    names.is_some_and(|most| most.saturating_sub(used_names) < LEAST_FREE_NAMES)
        || bytes.is_some_and(|most| most.saturating_sub(used_bytes) < most / FREE_BYTES_DIVISOR)
}

/// Finds where the entries lie in the largest volume of each of `partitions`.
pub async fn add_contents(env: &impl Reader, view: &mut View, partitions: Vec<PartitionId>) {
    let measured = each(partitions, async |&id| {
        let (path, Volume { table, parts }) = view.largest_in(id)?;
        let mut spans = table.spans(&Interval::below(path));
        if table.directories.is_empty() {
            spans.push(Span { directory: path.clone(), names: Names::ALL, owner: table.home });
        }
        spans.retain(|span| span.owner == id);
        let stride = (parts[&id].entries / POINTS).max(1);
        let mut points = take_small(&mut spans, &parts[&id], stride);
        points.append(&mut measure(env, spans, stride).await.ok()?);
        Some(points)
    });
    view.contents = measured.await;
}

/// Takes out the spans of the split directories that have few entries of their own, and makes points
/// of them. A table can have tens of thousands, and to ask about each would hold up the round.
fn take_small(spans: &mut Vec<Span>, part: &Part, stride: u64) -> Vec<Point> {
    let bytes_per_entry = (part.bytes / part.entries.max(1)).max(1);
    let entries = |bytes: &u64| (bytes / bytes_per_entry) as i64;
    let mut own = BTreeMap::<&str, i64>::new();
    for (directory, bytes) in &part.bytes_below {
        *own.entry(directory).or_default() += entries(bytes);
        *own.entry(split_last(directory).0).or_default() -= entries(bytes);
    }
    let is_small = |it: &mut Span| own.get(&*it.directory).is_some_and(|&it| it < stride as i64);
    let mut small: Vec<_> = spans.extract_if(.., is_small).collect();
    small.dedup_by(|later, first| later.directory == first.directory);
    small.sort_by(|left, right| tree_order(&left.directory, &right.directory));
    let mut points = Vec::<Point>::new();
    for Span { directory, names, .. } in small.iter().filter(|it| own[&*it.directory] > 0) {
        let weight = own[&**directory] as f64;
        match points.last_mut().filter(|last| last.weight < stride as f64) {
            Some(last) => last.weight += weight,
            None => points.push(Point { path: join(directory, &names.start), weight }),
        }
    }
    points
}

/// Points that each stand for about `stride` entries.
async fn measure(
    env: &impl Reader,
    mut spans: Vec<Span>,
    stride: u64,
) -> Result<Vec<Point>, Error> {
    let mut points = Vec::new();
    while let Some(span) = spans.pop() {
        let sizes = requests::sizes(env, &span, stride).await;
        let Span { directory, names: Names { end, .. }, owner } = span;
        let Sizes { groups, next } = match sizes {
            Ok(sizes) => sizes,
            // It has been renamed or deleted meanwhile.
            Err(Error::Rejected(_)) => continue,
            Err(error) => return Err(error),
        };
        for group in groups {
            let path = join(&directory, &group.first);
            if group.is_one_large_directory && ancestors(&path).count() < MAX_CUT_DEPTH {
                spans.push(Span { directory: path, names: Names::ALL, owner });
            } else {
                points.push(Point { path, weight: group.entries as f64 });
            }
        }
        spans.extend(next.map(|start| Span { directory, names: Names { start, end }, owner }));
    }
    Ok(points)
}

/// Reads a value for each key, several at once, and leaves out those that have none.
pub async fn each<K: Ord, V>(
    keys: impl IntoIterator<Item = K>,
    read: impl AsyncFn(&K) -> Option<V>,
) -> BTreeMap<K, V> {
    let read = &read;
    let reads = stream::iter(keys).map(|key| async move { read(&key).await.map(|it| (key, it)) });
    reads.buffer_unordered(READS_AT_ONCE).filter_map(std::future::ready).collect().await
}
