//! Volumes that are spread over several partitions.
//!
//! After every record, these tests check all invariants and restore every partition from its
//! checkpoint. So each also shows that outcomes depend on nothing but the log.

mod churn;
mod collection;
pub mod comparison;
mod counts;
mod directory_wide;
mod escrow;
mod feed;
mod floors;
mod forged;
mod format_4;
mod full_shards;
mod imports;
mod large_votes;
mod leased_subtrees;
mod limits;
mod misuse;
mod pages;
mod pauses;
mod ranges;
mod renames;
mod revival;
mod scans;
mod trash;
mod txn;
mod uneven;

use gridlog_machine::parts::ChangeFeed;
use gridlog_machine::{PartitionId, Route, codec};
use gridlog_metadata::api::*;
use gridlog_metadata::{Change, Namespace, Written, decode_change};

use crate::service::*;

const A: PartitionId = PartitionId(1);
const B: PartitionId = PartitionId(2);
const C: PartitionId = PartitionId(3);
const DONE: Reply = Reply::Ok(Answer::Done);

/// Makes these paths as [`Service::with`] does, and splits `/v`. The names before `m` go to `A` and
/// the rest to `B`, so the home partition owns none.
fn spread(paths: &[&str]) -> Service {
    let mut service = Service::with(&[&["/v/"], paths].concat());
    service.log.is_checked = true;
    service.split("/v");
    service.transfer("/v", "", Some("m"), A);
    service.transfer("/v", "m", None, B);
    service
}

/// How many seeds a random test runs. The variable `SEEDS` asks for more than usual.
fn seeds(usual: u64) -> u64 {
    std::env::var("SEEDS").map_or(usual, |seeds| seeds.parse().unwrap())
}

fn home() -> PartitionId {
    partition_of("/v")
}

fn redirect(why: Redirect) -> Reply {
    Reply::Redirect(why)
}

fn limit_names(path: &str, names: u64) -> Op<'_> {
    Op::QuotaSet { path, names: Some(names), bytes: None }
}

impl Service {
    /// How many votes and messages it takes to carry out `op`, starting at its owners.
    fn cost_of(&mut self, op: Op<'_>) -> (usize, usize) {
        let (votes, deliveries, route) = (self.log.votes, self.log.deliveries, self.route(op));
        assert!(matches!(self.follow(op, route), Reply::Ok(_)), "{op:?}");
        (self.log.votes - votes, self.log.deliveries - deliveries)
    }

    /// Creates files with this prefix until a quota refuses one, and says how many it made.
    fn fill(&mut self, prefix: &str) -> usize {
        let mut outcomes = (0..1000).map(|n| self.run(create(&format!("{prefix}{n}"), 0)));
        outcomes.position(|outcome| outcome == Err(Error::QuotaExceeded)).unwrap()
    }

    /// Sends an operation to one partition, and follows no redirect.
    fn send_to(&mut self, id: PartitionId, op: Op<'_>) -> Reply {
        self.at.width = op.width();
        self.send(Route::One(id), op.is_read(), &codec::encode(&op))
    }

    /// What the feed would record of the write in which this partition has just taken part.
    fn event(&mut self, id: PartitionId, op: Op<'_>, outcome: &Outcome) -> (Change, Written) {
        let mut change = Vec::new();
        self.partition(id).describe_change(
            &codec::encode(&op),
            &codec::encode(outcome),
            &mut change,
        );
        decode_change(&change).unwrap()
    }

    fn assert_idle(&mut self) {
        self.deliver_all();
        assert!(self.partitions.values().all(Namespace::is_idle));
    }
}
