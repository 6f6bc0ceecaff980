//! Takes a listing of dead files from each partition's queue to the next, until one has a page.

use gridlog_metadata::api::{Answer, DeadPage, Op, Receipt};
use gridlog_protocol::{PartitionId, codec};

use super::{Operation, Progress, op_of};

impl Operation {
    /// The home partition has named the queues that are left.
    pub(super) fn on_queues(&mut self, queues: Vec<PartitionId>) {
        (self.progress, self.needs.homes) = (Progress::Queues(queues.into_iter()), false);
        self.on_end_of_queue();
    }

    pub(super) fn is_listing_dead_files(&self) -> bool {
        matches!(op_of(&self.command), Op::CollectList { .. })
    }

    pub(super) fn on_end_of_queue(&mut self) {
        let (Progress::Queues(left), Op::CollectList { path, min_age_s, limit, .. }) =
            (&mut self.progress, op_of(&self.command))
        else {
            return self.needs.homes = true;
        };
        match left.next().map(Receipt::start_of) {
            None => self.answer(Ok(Answer::Dead(DeadPage::default()))),
            after => {
                self.command = codec::encode(&Op::CollectList { path, after, min_age_s, limit })
            }
        }
    }
}
