//! Stands in for the timer that a state machine lacks: it tells partitions to free expired trash.

use std::collections::BTreeSet;

use gridlog_metadata::api::Op;
use gridlog_protocol::{PartitionId, Route, codec};

use crate::{Writer, observe, requests};

/// A partition with a trash is among the `homes`, since its trash is a split directory. One that
/// cannot be reached is asked again in the next round.
pub async fn start_reapers(env: &impl Writer, homes: &BTreeSet<PartitionId>) {
    let start = async |&home: &PartitionId| {
        requests::read(env, home, Op::NeedsReaping).await.ok()?;
        env.write(Route::many([home]), &codec::encode(&Op::Reap)).await.ok()
    };
    observe::each(homes.iter().copied(), start).await;
}
