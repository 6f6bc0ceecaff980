//! What an import does beside what every write does.
//!
//! An import is atomic: one command if it has one owner, and otherwise one transaction. If the cache
//! has the owners wrong, the home partition names them.
//!
//! A volume runs one such transaction at a time, and refuses most of a burst. So an import that may have one
//! owner first asks for routes, or for that owner's escrow, in small requests. It is then sent alone again.
//!
//! Every participant keeps the whole command, so a batcher refuses a large import for very many owners.
//! That import fails as [`Failure::ImportTooWide`].
//!
//! If its caller has numbered it, another call or a late copy of an attempt could still run it, once its
//! ranges have moved. So it is first *withdrawn*: an empty import is sent to the home partition under the
//! same number. Only one command runs under a number, and every call gets the stored answer to that one.
//! An import with entries passes one or stops at an error, so the answer shows which command ran.

use gridlog_metadata::api::{self, Answer, Imported, Op, Redirect, Reply, partition_of};
use gridlog_protocol::{MAX_PARTICIPANTS, Participants, Route, codec};

use super::tasks::Task;
use super::{Operation, Progress, op_of};
use crate::Failure;
use crate::routing::RouteCache;
use crate::routing::destination::Needs;
use crate::routing::import::{EscrowRequest, path_of_entry};

/// An import that would need more requests, one after the other, is quicker as a transaction.
const MOST_ESCROW_REQUESTS: usize = 8;

impl Operation {
    pub(super) fn is_import(&self) -> bool {
        matches!(op_of(&self.command), Op::Import { .. })
    }

    pub(super) fn mark_atomic(&mut self) {
        let is_anchored = self.needs.is_anchored;
        self.command = codec::encode(&op_of(&self.command));
        api::Options { is_anchored, is_atomic: true, ..Default::default() }
            .append_to(&mut self.command);
    }

    /// Whether it is an import that passes a limit which a test has lowered.
    pub(super) fn has_too_many_participants(&self, cache: &RouteCache) -> bool {
        let most = self.limits.most_import_participants;
        most < MAX_PARTICIPANTS && self.is_import() && self.route(cache).partitions().len() > most
    }

    /// No transaction can hold this command with these participants.
    pub(super) fn on_too_wide(&mut self) {
        if self.needs.holders.is_empty() {
            // The cache may have named more owners than there are.
            self.ask_home_for_owners();
        } else if self.needs.is_anchored {
            self.withdraw();
        } else {
            self.finish(Err(Failure::ImportTooWide));
        }
    }

    fn withdraw(&mut self) {
        let path = op_of(&self.command).path();
        self.command = codec::encode(&Op::Import { path, count: 0, items: &[] });
        self.needs = Needs { is_anchored: true, ..Needs::default() };
        self.progress = Progress::Withdrawal;
    }

    /// The next attempt goes to the home partition alone, which names the owners that it lacks.
    pub(super) fn ask_home_for_owners(&mut self) {
        self.needs.holders = [partition_of(op_of(&self.command).path())].into();
        self.needs.homes = false;
    }

    pub(super) fn on_import_reply(&mut self, cache: &RouteCache, reply: Reply) {
        match reply {
            Reply::NeedsParticipants { participants, misrouted } => {
                self.on_needs_participants(cache, participants, misrouted);
            }
            // Which entry is misrouted does not show, and only the home partition can tell.
            Reply::Redirect(Redirect::Misrouted) => {
                self.needs.homes |= !self.may_go_alone_again();
                self.note_redirect(cache, Redirect::Misrouted);
                self.ask_for_routes();
                self.tasks.push_back(Task::RerouteImport);
            }
            Reply::Redirect(Redirect::NeedsHome) => self.on_lack_of_escrow(cache),
            Reply::Redirect(redirect) => self.on_redirect(cache, redirect),
            Reply::Ok(Answer::Imported(it)) if it == Imported::default() && self.has_entries() => {
                // It has been withdrawn, so no attempt of any call has run or can run.
                self.is_in_doubt = false;
                self.finish(Err(Failure::ImportTooWide));
            }
            Reply::Ok(answer) => self.answer(Ok(answer)),
            Reply::Err(error) => self.answer(Err(error)),
            // Before an upgrade, the home partition stored only the reply to an import's first part.
            _ => self.finish(Err(Failure::SessionExpired)),
        }
    }

    /// Whether the last attempt was the first, and was no transaction. A numbered import always needs the home.
    fn may_go_alone_again(&self) -> bool {
        self.setbacks == 0 && !self.needs.is_anchored && matches!(self.tried, Some(Route::One(_)))
    }

    fn on_lack_of_escrow(&mut self, cache: &RouteCache) {
        self.note_redirect(cache, Redirect::NeedsHome);
        let (Some(Route::One(owner)), Progress::None, false) =
            (&self.tried, &self.progress, self.needs.is_anchored)
        else {
            return self.import_with_home();
        };
        let requests = EscrowRequest::all_for(&cache.table(), op_of(&self.command));
        if !(1..=MOST_ESCROW_REQUESTS).contains(&requests.len()) {
            return self.import_with_home();
        }
        let ask = |request| Task::AskEscrow { request, owner: *owner };
        self.tasks.extend(requests.into_iter().map(ask));
        self.progress = Progress::AskedForEscrow;
    }

    /// The next attempt is a transaction, which gets the room that it needs or stops at the right entry.
    pub(super) fn import_with_home(&mut self) {
        self.tasks.retain(|task| !matches!(task, Task::AskEscrow { .. }));
        self.needs.homes = true;
    }

    /// Whether the import that the caller asked for has any.
    fn has_entries(&self) -> bool {
        matches!(self.progress, Progress::Withdrawal)
            || matches!(op_of(&self.command), Op::Import { count: 1.., .. })
    }

    /// The routes that it asks for are for later imports, and for [grouping](RouteCache::group_by_owner).
    fn on_needs_participants(
        &mut self,
        cache: &RouteCache,
        all: Participants,
        misrouted: Option<u32>,
    ) {
        let why = if misrouted.is_some() { Redirect::Misrouted } else { Redirect::NeedsHolders };
        let may_have_one_owner =
            all.len() == 2 && misrouted == Some(0) && self.may_go_alone_again();
        self.note_redirect(cache, why);
        if !may_have_one_owner {
            self.needs.holders = all;
        }
        let path = misrouted.and_then(|index| path_of_entry(op_of(&self.command), index));
        self.tasks.extend(path.map(|path| Task::AskRoutes { path, after: None }));
    }
}
