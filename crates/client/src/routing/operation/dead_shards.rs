//! Keeps a dead shard from stopping an operation that does not need it.
//!
//! A dead partition gives no redirect, and a page usually asks more owners than it needs. So requests
//! that rest on the cache are sent *tentatively*: the session hands them back if a batcher refuses them
//! because a shard is down. The operation then checks its route with the home partition, and a page
//! begins again with one more owner at a time. After that it waits for the shard as any request does.

use gridlog_protocol::Time;

use super::tasks::Task;
use super::{Operation, Progress, Step, op_of};
use crate::routing::{RouteCache, destination};
use crate::{Call, Failure};

#[derive(Debug, Default)]
pub(super) struct Rerouting {
    is_enabled: bool,
    has_rechecked: bool,
    pub is_page_narrow: bool,
}

impl Operation {
    /// Whether it may ask for [`Step::Try`]. That suits a caller who wants refusals to be retried.
    pub fn rerouting(mut self, is_enabled: bool) -> Operation {
        self.rerouting.is_enabled = is_enabled;
        self
    }

    /// Whether the request that is in flight, or is about to be, is tentative.
    pub(super) fn is_tentative(&self) -> bool {
        let Rerouting { is_enabled, has_rechecked, is_page_narrow } = self.rerouting;
        let leaves_homes = |route| destination::leaves_homes(route, &op_of(&self.command).route());
        is_enabled
            && match (self.tasks.front(), &self.progress) {
                (Some(&Task::FindLease { is_tentative, .. }), _) => is_tentative,
                // The home partition may be on the dead shard too.
                (Some(task), _) => has_rechecked && matches!(task, Task::AskRoutes { .. }),
                (None, Progress::Page(_)) => !is_page_narrow || !has_rechecked,
                (None, Progress::Usage(_)) => true,
                (None, _) if self.is_first_count() => true,
                (None, _) => !has_rechecked && self.tried.as_ref().is_some_and(leaves_homes),
            }
    }

    pub(super) fn kind_of_step<'a>(&self) -> fn(Call<'a>) -> Step<'a> {
        if self.is_tentative() { Step::Try } else { Step::Send }
    }

    pub(super) fn on_dead_shard(&mut self) {
        let was_attempt = self.tasks.is_empty();
        self.tasks.clear();
        self.excuse = Failure::Unavailable;
        self.note_setback();
        if !was_attempt {
            return;
        }
        self.own_routes = None;
        if matches!(self.progress, Progress::Page(_)) {
            self.progress = Progress::None;
            if !std::mem::replace(&mut self.rerouting.is_page_narrow, true) {
                return;
            }
        }
        self.tasks.push_back(Task::Recheck);
    }

    /// Otherwise it tries again by the cache, which another operation's check may have corrected.
    pub(super) fn recheck(&mut self, cache: &RouteCache, now: Time) {
        if cache.may_recheck(now) {
            self.rerouting.has_rechecked = true;
            self.ask_for_routes();
            if self.is_import() {
                self.ask_home_for_owners();
            }
        }
    }
}
