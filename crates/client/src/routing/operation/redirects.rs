//! What an operation does about each reply that is not its outcome.

use gridlog_metadata::api::{Op, Options, Redirect, Reply, decode_command, partition_of};
use gridlog_protocol::{MAX_PARTICIPANTS, Participants, PartitionId, codec};

use super::tasks::Task;
use super::{Operation, Progress, op_of};
use crate::Failure;
use crate::routing::RouteCache;
use crate::routing::counts::Event;
use crate::routing::destination::{child_owner, held_paths_of, questions_for, split_directory};
use crate::routing::page::{Joined, Listing, Page, join};
use crate::routing::table::Table;

/// How many owners a page that spans ranges is first asked of. Each may send a whole page.
const FIRST_OWNERS_PER_PAGE: usize = 2;
/// How many times as many are asked after each attempt that leaves a gap.
const OWNERS_GROWTH: usize = 4;
/// After this many, every holder of the directory is asked, which works however its ranges move.
const SETBACKS_BEFORE_ALL_HOLDERS: u32 = 5;

impl Operation {
    pub(super) fn on_redirect(&mut self, cache: &RouteCache, redirect: Redirect) {
        self.note_redirect(cache, redirect);
        if self.is_for_caller(redirect) {
            return self.finish(Ok(codec::encode(&Reply::Redirect(redirect))));
        }
        match redirect {
            Redirect::Misrouted => self.on_misrouted(),
            Redirect::NeedsHome => self.on_needs_home(cache),
            Redirect::NeedsHolders => self.ask_for_holders(),
            Redirect::NeedsSplit => {
                self.ask_for_routes();
                self.tasks.push_back(Task::PlanSplits);
                if op_of(&self.command).destination().is_some() {
                    self.ask_for_holders();
                }
            }
            Redirect::KeepsTrash => self.on_keeps_trash(),
            // Only clients of release 0.3 send stand-ins.
            Redirect::NeedsTrueCommand => self.finish(Err(Failure::Invalid)),
            Redirect::NeedsLockAt { depth } => self.lock_at(depth),
            Redirect::Moved => self.on_moved(cache),
            Redirect::Paused => self.needs.transaction = true,
            Redirect::SpansRanges => self.on_spans_ranges(cache),
            Redirect::Busy => {
                self.excuse = Failure::Overloaded;
                self.tasks = [Task::pause_after(self.setbacks)].into();
            }
            Redirect::TableFull | Redirect::TooLarge => self.finish(Err(Failure::Overloaded)),
        }
    }

    pub(super) fn note_redirect(&mut self, cache: &RouteCache, redirect: Redirect) {
        self.count(cache, Event::Redirected(redirect));
        // The redirect was not stored, so a late copy of this attempt may still run.
        self.is_in_doubt |= self.needs.is_anchored;
        self.excuse = Failure::Unavailable;
        self.note_setback();
    }

    /// Whether the caller has asked for something about the layout that cannot be done.
    fn is_for_caller(&self, redirect: Redirect) -> bool {
        let op = op_of(&self.command);
        match redirect {
            Redirect::TableFull | Redirect::TooLarge => op.is_about_layout(),
            // Fresh routes have not helped, so the names are not in one range.
            Redirect::Misrouted => {
                matches!(op, Op::Transfer { .. } | Op::Survey { .. }) && self.own_routes.is_some()
            }
            _ => false,
        }
    }

    fn on_misrouted(&mut self) {
        // The directory is no longer split, so it needs no count.
        if matches!(op_of(&self.command), Op::QuotaGet { .. }) {
            self.needs.homes = false;
        }
        self.own_routes = None;
        self.tasks.push_back(Task::AwaitRoutes { waits: 0 });
    }

    fn on_needs_home(&mut self, cache: &RouteCache) {
        self.needs.homes = true;
        let (Op::QuotaGet { path } | Op::Limit { path, .. }) = op_of(&self.command).general()
        else {
            return;
        };
        // These two go straight to the home partition once the cache knows the directory.
        if split_directory(&cache.table(), path).is_none() {
            self.ask_for_routes();
        }
        self.tasks.push_back(Task::NoteCountNeeded);
    }

    pub(super) fn ask_for_routes(&mut self) {
        let questions = questions_for(op_of(&self.command)).into_iter();
        self.tasks.extend(questions.map(|(path, after)| Task::AskRoutes { path, after }));
    }

    fn ask_for_holders(&mut self) {
        self.needs.homes = true;
        self.tasks.extend(held_paths_of(op_of(&self.command)).into_iter().map(Task::AskHolders));
    }

    /// In a split volume, a `mkdir` with parents or an `undelete` first tries to lock only its own path.
    pub(super) fn narrow_locks(&mut self, cache: &RouteCache) {
        let path = match op_of(&self.command) {
            Op::MakeAll { path, .. } => path,
            // The depth takes the place of this limit.
            Op::Undelete { to, .. }
                if self.limits.most_carried_bytes == Options::default().most_carried_bytes =>
            {
                to
            }
            _ => return,
        };
        if !self.has_lock_depth && cache.may_be_split(partition_of(path)) {
            self.lock_at(path.matches('/').count().try_into().unwrap_or(u16::MAX));
        }
    }

    fn lock_at(&mut self, depth: u16) {
        let (op, options) = decode_command(&self.command).expect("this library has encoded it");
        let mut command = codec::encode(&op);
        options.locking_at(depth).append_to(&mut command);
        (self.command, self.has_lock_depth) = (command, true);
    }

    fn on_keeps_trash(&mut self) {
        let (op, options) = decode_command(&self.command).expect("a partition has decoded it");
        let mut command = codec::encode(&op);
        Options { may_trash: true, ..options }.append_to(&mut command);
        (self.command, self.needs.homes) = (command, true);
    }

    fn on_spans_ranges(&mut self, cache: &RouteCache) {
        let Some(Listing { path, after, .. }) = Listing::of(op_of(&self.command)) else { return };
        let (path, start) = (path.to_owned(), after.unwrap_or_default().to_owned());
        let first = self.tried.iter().map(|route| route.first());
        self.progress = Progress::Page(Page { owners: first.collect(), extent: None });
        let table = cache.table();
        let usual = split_directory(&table, &path).map_or(0, |it| it.hints.owners_per_page());
        if self.rerouting.is_page_narrow {
            return;
        }
        let owners = usual.max(FIRST_OWNERS_PER_PAGE);
        if !self.add_page_owners(&table, &start, owners) {
            self.ask_for_routes();
            self.tasks.push_back(Task::AddPageOwners { start, owners });
        }
    }

    pub(super) fn on_page_parts(&mut self, cache: &RouteCache, parts: &[u8]) {
        let listing @ Listing { path, .. } =
            Listing::of(op_of(&self.command)).expect("only a list has pages");
        let Progress::Page(page) = &mut self.progress else { unreachable!() };
        let was_counted = page.extent.take().is_some();
        match join(parts, listing) {
            Ok(Joined::Whole(outcome, owners)) => {
                if let Some(directory) = split_directory(&cache.table(), path) {
                    directory.hints.note_owners_per_page(owners);
                }
                self.answer(outcome);
            }
            Ok(Joined::Counted(extent)) => page.extent = Some(extent),
            Ok(Joined::Gap(start)) if !was_counted => self.on_gap(cache, path.to_owned(), start),
            // The directory has changed since it was counted, and the next counts will show how.
            Ok(Joined::Gap(_)) | Err(_) => self.note_setback(),
        }
    }

    /// The next attempt asks more owners, and all the former ones again.
    fn on_gap(&mut self, cache: &RouteCache, path: String, start: String) {
        self.note_setback();
        let Progress::Page(Page { owners: asked, .. }) = &self.progress else { unreachable!() };
        let (is_narrow, table) = (self.rerouting.is_page_narrow, cache.table());
        let owners = if is_narrow { asked.len() + 1 } else { asked.len() * OWNERS_GROWTH };
        if self.setbacks >= SETBACKS_BEFORE_ALL_HOLDERS && !is_narrow {
            self.tasks.push_back(Task::AskHolders(path));
        } else if asked.contains(&child_owner(&table, &path, &start)) {
            let after = Some(start.clone());
            self.tasks.push_back(Task::AskRoutes { path, after });
            self.tasks.push_back(Task::AddPageOwners { start, owners });
        } else {
            self.add_page_owners(&table, &start, owners);
        }
    }

    /// Adds the owners of the names from `start` on, until the page has `most`. Returns whether it
    /// added any.
    pub(super) fn add_page_owners(&mut self, table: &Table, start: &str, most: usize) -> bool {
        let Progress::Page(Page { owners, .. }) = &mut self.progress else { return false };
        let (path, before) = (op_of(&self.command).path(), owners.len());
        let later = split_directory(table, path).into_iter().flat_map(|it| it.owners_from(start));
        for owner in [child_owner(table, path, start)].into_iter().chain(later) {
            if owners.len() >= most.min(MAX_PARTICIPANTS) {
                break;
            }
            owners.add(owner);
        }
        owners.len() > before
    }

    /// Keeps the former holders too while there is room, since ranges often move back to them.
    pub(super) fn add_holders(&mut self, holders: &[PartitionId]) {
        /// Room for the anchor, owners and home partitions that a route has beside its holders.
        const OTHER_PARTICIPANTS: usize = 5;
        let list = match &mut self.progress {
            Progress::Page(page) => &mut page.owners,
            _ => &mut self.needs.holders,
        };
        let all = holders.iter().chain(list.iter().rev()).copied();
        let mut newest_first = Participants::distinct(all).to_vec();
        newest_first.truncate(MAX_PARTICIPANTS - OTHER_PARTICIPANTS);
        *list = newest_first.into_iter().rev().collect();
    }
}
