//! Measures what the roles keep on the heap under a steady load.
//!
//! It counts the bytes that are freed when a node's roles are dropped, so it covers every queue and
//! table that they have. The replicas' state and the disks are not among those.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_protocol::Role;

use super::growth::{Conditions, Size, under_load};
use crate::oracle::Violation;

/// The most that any node of each role holds, after a load on only `used_shards` has run for `span`.
/// `live_bytes` tells what the calling thread has allocated and not freed.
pub fn measure_heaps(
    size: Size,
    used_shards: u16,
    span: Duration,
    live_bytes: fn() -> isize,
) -> Result<BTreeMap<Role, isize>, Violation> {
    let (mut world, _) = under_load(size, Conditions::Fair, used_shards)?;
    world.run_until(world.env.now + span)?;
    let mut heaps = BTreeMap::new();
    for (id, node) in world.nodes {
        let host = node.into_host();
        let before = live_bytes();
        drop(host);
        let bytes = before - live_bytes();
        for &role in &world.env.scenario.first.nodes[&id].roles {
            let most = heaps.entry(role).or_default();
            *most = bytes.max(*most);
        }
    }
    Ok(heaps)
}
