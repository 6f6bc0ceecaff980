//! Which partitions an operation is sent to, by a routing table.

use gridlog_metadata::Path;
use gridlog_metadata::api::{Op, ROOT_PARTITION, partition_of, volume_of};
use gridlog_protocol::{Participants, PartitionId, Route};

use super::import::{owners_of, path_of_entry};
use super::table::{Directory, Table};

/// What an operation needs beside the owners of its paths. Redirects add to it.
#[derive(Clone, Debug, Default)]
pub struct Needs {
    /// Every attempt goes to the anchor first, which stores the result.
    pub is_anchored: bool,
    /// The anchor, unless that is the home partition.
    pub anchor: Option<PartitionId>,
    /// It is a transaction, even if it has one participant.
    pub transaction: bool,
    /// It is a transaction that includes the home partition of each of its paths.
    pub homes: bool,
    /// The further participants of a directory-wide transaction. For an import, all its
    /// participants, once the home partition has named them.
    pub holders: Participants,
}

/// A read has a [`Route::One`], unless it is a `quota_get` that needs a count.
#[inline]
pub fn route(table: &Table, op: Op<'_>, needs: &Needs) -> Route {
    if let Op::Import { path, items, .. } = op {
        return route_of_import(table, path, items, needs);
    }
    if let Op::Txn { .. } = op {
        return route_of_txn(table, op, needs);
    }
    let owner = first_owner(table, op);
    let other = match op {
        Op::QuotaGet { path } if needs.homes => return Route::many([partition_of(path)]),
        Op::CollectList { path, .. } if needs.homes => return Route::One(partition_of(path)),
        Op::Rename { to, .. } | Op::Move { to, .. } | Op::Exchange { to, .. } => {
            entry_owner(table, to)
        }
        Op::Undelete { to, .. } => partition_of(to),
        Op::Revive { row, .. } => row.queue,
        // It asks for holders only if it must make the volume.
        Op::MakeAll { .. } if !needs.holders.is_empty() => ROOT_PARTITION,
        Op::Transfer { to, .. } => to,
        Op::QuotaSet { path, .. } | Op::Limit { path, .. } if needs.homes => {
            entry_owner(table, path)
        }
        // The entry of a volume is also in the partition that lists the volumes.
        _ if op.is_copied_to_catalogue() && is_volume(op.path()) => {
            *op.route().partitions().last().expect("a route is never empty")
        }
        _ => owner,
    };
    let changes_table = matches!(op, Op::Split { .. } | Op::Transfer { .. } | Op::Merge { .. });
    let is_transaction = needs.transaction || needs.homes || changes_table;
    if owner == other && !is_transaction && !needs.is_anchored {
        return Route::One(owner);
    }
    let home = (needs.is_anchored || changes_table).then(|| partition_of(op.path()));
    // A first participant that has an entry of a split directory refuses its delete without waiting.
    let holder = needs.holders.iter().copied().find(|&it| it != owner);
    let first =
        needs.anchor.or(home).or(holder.filter(|_| matches!(op.general(), Op::Remove { .. })));
    let mut participants = Participants::distinct(first.into_iter().chain([owner, other]));
    if needs.homes {
        let homes = paths_of(op).map(partition_of);
        homes.chain(needs.holders.iter().copied()).for_each(|it| participants.add(it));
    }
    match *participants {
        [only] if !is_transaction => Route::One(only),
        _ => Route::Many(participants),
    }
}

/// The home partition comes first in a transaction, and so stores the result.
fn route_of_import(table: &Table, volume: &str, items: &[u8], needs: &Needs) -> Route {
    let home = partition_of(volume);
    let owners = match split_directory(table, volume) {
        _ if !needs.holders.is_empty() => needs.holders.to_vec(),
        Some(_) => owners_of(table, volume, items),
        None => Vec::new(),
    };
    match *owners {
        [] if !needs.homes => Route::One(home),
        [only] if !needs.homes && (only == home || !needs.is_anchored) => Route::One(only),
        _ => Route::many([home].into_iter().chain(owners)),
    }
}

fn route_of_txn(table: &Table, op: Op<'_>, needs: &Needs) -> Route {
    let home = partition_of(op.path());
    let first = (needs.is_anchored || needs.homes).then_some(home);
    // The home partition refuses a step in another volume.
    let inside = paths_of(op).filter(|path| volume_of(path) == volume_of(op.path()));
    let owners = inside.map(|path| entry_owner(table, path));
    let mut all = Participants::distinct(
        first.into_iter().chain(owners).chain(needs.holders.iter().copied()),
    );
    if all.len() > 1 && !all.contains(&home) && grows_a_split_directory(table, op) {
        all.add(home);
    }
    match *all {
        [] => Route::One(home),
        [only] if !needs.homes && !needs.transaction => Route::One(only),
        _ => Route::Many(all),
    }
}

/// Whether a `txn` will probably add to a split directory. With several owners it then needs the home
/// partition's grant, and an attempt without the home would waste two trips through the log.
fn grows_a_split_directory(table: &Table, op: Op<'_>) -> bool {
    let enters_one = |from: &str, to: &str| {
        let (Ok(from), Ok(to)) = (Path::parse(from), Path::parse(to)) else { return false };
        let shared = from.names().zip(to.names()).take_while(|(one, other)| one == other);
        table.walk(to).split_depth > shared.count()
    };
    let (mut enters, mut net_names) = (false, 0);
    for step in op.steps() {
        match step.general() {
            Op::Make { .. } => net_names += 1,
            Op::Remove { .. } | Op::RemoveAll { .. } => net_names -= 1,
            Op::Move { from, to, .. } => enters |= enters_one(from, to),
            _ => {}
        }
    }
    enters || net_names > 0
}

pub fn paths_of(op: Op<'_>) -> impl Iterator<Item = &str> {
    op.steps().flat_map(|step| [step.path()].into_iter().chain(step.destination()))
}

/// The paths whose holders `op` may need.
pub fn held_paths_of(op: Op<'_>) -> Vec<String> {
    match op {
        Op::Undelete { to, .. } => vec![format!("/{}", volume_of(to))],
        Op::Txn { .. } => {
            let is_narrow = |step: &Op<'_>| {
                matches!(
                    step.general(),
                    Op::Check { .. } | Op::Make { .. } | Op::Update { .. } | Op::Lease { .. }
                )
            };
            op.steps().filter(|step| !is_narrow(step)).flat_map(paths_of).map(Into::into).collect()
        }
        _ => paths_of(op).map(Into::into).collect(),
    }
}

/// The questions whose answers say where `op` must go: a path, and a name that its children follow.
pub fn questions_for(op: Op<'_>) -> Vec<(String, Option<String>)> {
    let ask = |path: &str, after: Option<&str>| (path.to_owned(), after.map(str::to_owned));
    match op {
        Op::List { path, after, .. } | Op::ListFull { path, after, .. } => vec![ask(path, after)],
        Op::Transfer { path, start, .. } | Op::Survey { path, start, .. } => {
            vec![ask(path, Some(start))]
        }
        Op::Scan { scan, .. } => {
            let (directory, name) = scan.first_place();
            vec![ask(&directory, Some(name))]
        }
        Op::Import { path, .. } => {
            vec![(path_of_entry(op, 0).unwrap_or_else(|| path.into()), None)]
        }
        _ => paths_of(op).map(|path| ask(path, None)).collect(),
    }
}

pub fn split_directory<'a>(table: &'a Table, path: &str) -> Option<&'a Directory> {
    table.walk(Path::parse(path).ok()?).directory
}

/// The owner of the entry `name` in `directory`.
pub fn child_owner(table: &Table, directory: &str, name: &str) -> PartitionId {
    owner_within(table, directory, |split| split.owner_of(name))
}

#[inline]
fn first_owner(table: &Table, op: Op<'_>) -> PartitionId {
    match op {
        // A boundary has no NUL, so the least string that follows `after` is in the same range.
        Op::List { path, after, .. } | Op::ListFull { path, after, .. } => {
            child_owner(table, path, after.unwrap_or_default())
        }
        Op::Transfer { path, start, .. } | Op::Survey { path, start, .. } => {
            child_owner(table, path, start)
        }
        Op::Scan { scan, .. } => {
            let (directory, name) = scan.first_place();
            child_owner(table, &directory, name)
        }
        // The home partition keeps the limits of a split directory.
        Op::QuotaGet { path } | Op::QuotaSet { path, .. } | Op::Limit { path, .. } => {
            owner_within(table, path, |_| None)
        }
        Op::Routes { .. } | Op::Holders { .. } | Op::Table { .. } | Op::Holdings { .. } => {
            partition_of(op.path())
        }
        _ => op.queue().unwrap_or_else(|| entry_owner(table, op.path())),
    }
}

/// An invalid path goes to its home partition, which refuses it.
#[inline]
fn entry_owner(table: &Table, path: &str) -> PartitionId {
    let owner = Path::parse_followed(path).ok().and_then(|path| table.walk(path).owner);
    owner.unwrap_or_else(|| partition_of(path))
}

/// The owner of something inside `directory`, which `if_split` chooses if the directory is split.
#[inline]
fn owner_within(
    table: &Table,
    directory: &str,
    if_split: impl FnOnce(&Directory) -> Option<PartitionId>,
) -> PartitionId {
    let walk = Path::parse(directory).ok().map(|path| table.walk(path));
    let owner = walk.and_then(|walk| walk.directory.map_or(walk.owner, if_split));
    owner.unwrap_or_else(|| partition_of(directory))
}

/// Whether `route` has a partition that `homes`, the route in volumes that are not split, has not.
#[inline]
pub fn leaves_homes(route: &Route, homes: &Route) -> bool {
    route.partitions().iter().any(|partition| !homes.partitions().contains(partition))
}

fn is_volume(path: &str) -> bool {
    path.len() == 1 + volume_of(path).len()
}
