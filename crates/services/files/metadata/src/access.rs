//! Which requests a client that is not an administrator may make.

use std::collections::BTreeSet;

use gridlog_machine::feed::{Question, Scope};
use gridlog_machine::{Route, codec};

use crate::Path;
use crate::api::{
    Collection, LeaseAction, Op, decode_command, decode_query, is_about_young_rows, partition_of,
    volume_of,
};

/// Whether a client that has `volumes`, or all if that is `None`, may send this encoded request.
///
/// It is decided from the request alone, before anything is logged, so it cannot change the result
/// of a command that is in the log.
pub fn permits(volumes: Option<&BTreeSet<String>>, route: &Route, request: &[u8]) -> bool {
    change_of_limits(request).is_none()
        && !is_about_young_rows(request)
        && volumes.is_none_or(|volumes| stays_within(volumes, route, request))
}

/// As [`permits`], from format 5 on. Forgetting dead files then needs all volumes, since a tenant that
/// forgot its own would keep their contents in the store, outside its quota.
pub fn permits_in_format_5(
    volumes: Option<&BTreeSet<String>>,
    route: &Route,
    request: &[u8],
) -> bool {
    let forgets = || {
        may_name_a_volume(request)
            && decode_command(request).is_ok_and(|(op, _)| matches!(op, Op::CollectForget { .. }))
    };
    permits(volumes, route, request) && (volumes.is_none() || !forgets())
}

/// Whether a command renews a lease.
pub fn is_renewal(command: &[u8]) -> bool {
    decode_command(command).is_ok_and(|(op, _)| {
        matches!(op.general(), Op::Lease { action: LeaseAction::Renew { .. }, .. })
    })
}

/// An operation on a volume itself begins with its path, so most requests need no more decoding.
#[inline]
fn may_name_a_volume(request: &[u8]) -> bool {
    codec::take::<(u32, &[u8])>(&mut &*request)
        .is_ok_and(|(_variant, path)| !path.iter().skip(1).any(|&byte| byte == b'/'))
}

/// Describes a request that changes a volume's limits, which only an administrator may send.
///
/// The trash and the dead files count, because no quota covers them.
/// Deleting a volume counts, because the volume could then be made again without its limits.
#[inline]
pub fn change_of_limits(request: &[u8]) -> Option<String> {
    if !may_name_a_volume(request) {
        return None;
    }
    let op = decode_command(request).ok()?.0.general();
    let limit = |limit: Option<u64>| limit.map_or("any".into(), |it| it.to_string());
    let change = match op {
        Op::Limit { path, names, bytes, .. } => {
            format!("limit {path} to {} names and {} bytes", limit(names), limit(bytes))
        }
        Op::Remove { path, .. } => format!("delete {path}"),
        Op::RemoveAll { path, .. } => format!("delete {path} and all in it"),
        Op::TrashSet { path, keep_s } => format!("keep the trash of {path} for {keep_s} s"),
        Op::CollectSet {
            path,
            collection:
                Some(
                    Collection::WithFloor { floor_s, .. }
                    | Collection::KeepingOverwrites { floor_s: Some(floor_s) },
                ),
        } => {
            format!("collect the dead files of {path} after {floor_s} s")
        }
        Op::CollectSet { path, collection: Some(_) } => format!("collect the dead files of {path}"),
        Op::CollectSet { path, collection: None } => format!("forget the dead files of {path}"),
        _ => return None,
    };
    Path::parse(op.path()).is_ok_and(|path| path.depth() == 1).then_some(change)
}

/// Whether an encoded operation or watch, sent on `route`, touches only `volumes`.
///
/// `/` is in no volume, so such a client cannot list it and learn the names of the others. An
/// operation may name any route, since any partition may hold a part of any volume. A false route
/// locks only the client's own paths, and the client is charged for each participant.
pub fn stays_within(volumes: &BTreeSet<String>, route: &Route, request: &[u8]) -> bool {
    let granted = |path| !volume_of(path).is_empty() && volumes.contains(volume_of(path));
    if let Some(Question::Changes { scope, filter, .. }) = Question::decode(request) {
        let Ok(path) = str::from_utf8(filter) else { return false };
        return Path::parse(path).is_ok() && granted(path) && asks_only_about(path, scope, route);
    }
    let Ok((op, options)) = decode_query(request) else { return false };
    let is_allowed = match op.general() {
        _ if options.makes_room => false,
        Op::Move { to, .. } | Op::Exchange { to, .. } => granted(to),
        Op::FindLease { among, .. } => among.is_some_and(|it| it.split('/').all(granted)),
        // The client library needs these. Where data goes is up to operators and the planner.
        Op::Split { .. }
        | Op::Escrow { .. }
        | Op::Routes { .. }
        | Op::Holders { .. }
        | Op::TrashHolders { .. }
        | Op::ListPart { .. }
        | Op::ListFullPart { .. } => true,
        _ => !op.is_about_layout(),
    };
    is_allowed && granted(op.path())
}

/// Whether a question of the change feed keeps to the topic of the volume that `path` is in. Any lane
/// may be asked about a volume that is spread, and it looks only at that topic's changes.
fn asks_only_about(path: &str, scope: Scope, route: &Route) -> bool {
    let home = partition_of(path);
    match (scope, route) {
        (Scope::One(topic), &Route::One(asked)) => topic == home && asked == home,
        (Scope::Spread(topic), Route::One(_)) => topic == home,
        _ => false,
    }
}
