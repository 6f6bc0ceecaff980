//! Which requests a client that is not an administrator may make.

use std::collections::BTreeSet;

use gridlog_machine::Route;
use gridlog_machine::feed::{Question, Scope};

use crate::Path;
use crate::api::{Op, decode_command, partition_of, volume_of};

/// Whether a client that has `volumes`, or all if that is `None`, may send this encoded request.
///
/// It is decided from the request alone, before anything is logged, so it cannot change the result
/// of a command that is in the log.
pub fn permits(volumes: Option<&BTreeSet<String>>, route: &Route, request: &[u8]) -> bool {
    !changes_a_volumes_limits(request)
        && volumes.is_none_or(|volumes| stays_within(volumes, route, request))
}

/// The trash and the dead files count, because no quota covers them.
/// Deleting a volume counts, because the volume could then be made again without its limits.
fn changes_a_volumes_limits(request: &[u8]) -> bool {
    let op = decode_command(request).map(|(op, _)| op.general());
    let Ok(
        Op::Limit { path, .. }
        | Op::Remove { path, .. }
        | Op::RemoveAll { path, .. }
        | Op::TrashSet { path, .. }
        | Op::CollectSet { path, .. },
    ) = op
    else {
        return false;
    };
    Path::parse(path).is_ok_and(|path| path.depth() == 1)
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
    let Ok((op, options)) = decode_command(request) else { return false };
    let is_allowed = match op.general() {
        _ if options.makes_room => false,
        Op::Move { to, .. } | Op::Exchange { to, .. } => granted(to),
        Op::FindLease { among, .. } => among.is_some_and(|it| it.split('/').all(granted)),
        // The client library needs these. Where data goes is up to operators and the planner.
        Op::Split { .. }
        | Op::Routes { .. }
        | Op::Holders { .. }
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
