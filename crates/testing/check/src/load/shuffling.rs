//! A client that splits, moves and merges a team's volumes at random. It is not recorded, because no
//! answer may show what it does.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use gridlog_client::{Cluster, Error, Namespace};
use gridlog_metadata::api::{MAX_SPLIT_DIRECTORIES, Op};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::Tape;
use super::team::Team;
use crate::generator::Shuffler;

const TIMEOUT: Duration = Duration::from_secs(1);
const IDLE_PAUSE: Duration = Duration::from_millis(1);
/// After each request, the chance that it decides anew whether to gather ranges or to spread them.
const CHANGE_OF_MIND_CHANCE: f64 = 0.04;

/// What a load has done to the layout of its volumes. The cluster's planner may have done more.
#[derive(Clone, Copy, Debug, Default)]
pub struct LayoutChanges {
    pub splits: u64,
    pub transfers: u64,
    pub merges: u64,
    /// Transfers that were sent, and whose answers a fault kept away.
    pub transfers_in_doubt: u64,
}

pub async fn shuffle(cluster: Cluster, team: Arc<Team>, tape: Arc<Tape>, seed: u64) {
    let client = Namespace::from(cluster.client().with_timeout(TIMEOUT));
    let mut rng = StdRng::seed_from_u64(seed);
    let mut shuffler = Shuffler::new(rng.random(), MAX_SPLIT_DIRECTORIES);
    while !tape.is_stopping() {
        if rng.random_bool(CHANGE_OF_MIND_CHANCE) {
            shuffler.is_gathering = rng.random_ratio(1, 3);
        }
        let Some(op) = shuffler.next(&team.directories()) else {
            sleep(IDLE_PAUSE).await;
            continue;
        };
        let result = client.execute(op.get()).await;
        tape.layout_changes.lock().unwrap().count(op.get(), result.as_ref().err());
        match result {
            Ok(answer) => shuffler.learn(op.get(), &Ok(answer)),
            Err(Error::Rejected(_) | Error::Layout(_)) => {}
            Err(error) => _ = tape.failed(&op, error),
        }
    }
}

impl LayoutChanges {
    fn count(&mut self, op: Op<'_>, error: Option<&Error>) {
        match (op, error) {
            (Op::Split { .. }, None) => self.splits += 1,
            (Op::Transfer { .. }, None) => self.transfers += 1,
            (Op::Merge { .. }, None) => self.merges += 1,
            (Op::Transfer { .. }, Some(it)) if !it.is_definite() => self.transfers_in_doubt += 1,
            _ => {}
        }
    }
}

impl fmt::Display for LayoutChanges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let LayoutChanges { splits, transfers, merges, transfers_in_doubt } = self;
        write!(f, "the clients made {splits} splits, {merges} merges and {transfers} transfers")?;
        write!(f, ", and lost track of {transfers_in_doubt} more transfers")
    }
}
