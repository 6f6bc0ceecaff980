//! The acceptor's part in keeping the [`DiskHistory`].

use super::Acceptor;
use crate::Context;
use crate::disk::Record;
use crate::disk_history::DiskHistory;
use crate::grid::Standing;

impl Acceptor {
    /// Adds what a candidate leader knows to this acceptor's history. A promise that is recorded
    /// after this is acknowledged only once both are on disk.
    pub(super) fn learn_history(&mut self, history: &DiskHistory, cx: &Context) {
        if self.history.merge(history) {
            self.ledger.record(Record::History(self.history.clone()));
            self.distrust_second_format(cx);
        }
    }

    /// A disk that was formatted after this acceptor had run has lost whatever the acceptor had
    /// promised and voted. The stored history or membership keeps saying so, across restarts, until it
    /// catches up.
    pub(super) fn distrust_second_format(&mut self, cx: &Context) {
        let has_run = self.history.contradicts(cx.me, self.format) || self.is_blank_heir(cx);
        if self.standing.relies_on_disk() && has_run {
            tracing::error!(
                "this acceptor had run before its disk was formatted, so the disk counts as empty"
            );
            self.standing = Standing::Lost;
        }
    }

    /// Whether the disk is formatted, and lacks the copy of votes for which this acceptor was seated.
    /// Such an acceptor votes with no election, so it may be in no history.
    fn is_blank_heir(&self, cx: &Context) -> bool {
        let seat = cx.membership.grid.seated.get(&cx.me);
        self.format.is_some() && seat.is_some_and(|&(_, copier)| copier != self.copier(cx))
    }
}
