//! Volumes that are spread over several partitions.
//!
//! After every record, these tests check all invariants and restore every partition from its
//! checkpoint. So each also shows that outcomes depend on nothing but the log.

mod comparison;
mod renames;

use gridlog_machine::{PartitionId, Route, codec};
use gridlog_metadata::Namespace;
use gridlog_metadata::api::*;

use crate::service::Service;

const A: PartitionId = PartitionId(1);
const B: PartitionId = PartitionId(2);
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

impl Service {
    /// Sends an operation to one partition, and follows no redirect.
    fn send_to(&mut self, id: PartitionId, op: Op<'_>) -> Reply {
        self.at.width = op.width();
        self.send(Route::One(id), op.is_read(), &codec::encode(&op))
    }

    fn assert_idle(&mut self) {
        self.deliver_all();
        assert!(self.partitions.values().all(Namespace::is_idle));
    }
}
