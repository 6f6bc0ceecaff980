//! Which requests a client with a list of volumes may make.

use std::collections::BTreeSet;

use gridlog_protocol::{Route, codec};

use crate::api::{Op, volume_of};

/// Whether an encoded operation, sent on `route`, touches only `volumes`.
///
/// `/` is in no volume, so such a client cannot list it and learn the names of the others. The
/// route must be the true one, since a false one could hold up another volume's partition.
pub fn stays_within(volumes: &BTreeSet<String>, route: Route, request: &[u8]) -> bool {
    let Ok(op) = codec::decode::<Op<'_>>(request) else { return false };
    let granted = |path| !volume_of(path).is_empty() && volumes.contains(volume_of(path));
    let lands_within = match op {
        Op::Rename { to, .. } => granted(to),
        _ => true,
    };
    granted(op.path()) && lands_within && op.route() == route
}
