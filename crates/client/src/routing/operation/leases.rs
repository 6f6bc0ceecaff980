//! What a write does that follows a lease, and has not found the file at its path.
//!
//! It asks the volume's holders for the file, as of one position, so that no rename or transfer can
//! hide it. The home partition's part says who the holders were there, and to which volumes leases have
//! left. Those are searched in the same way. The write is then sent to the new path. If a home has forgotten
//! some of its departures, or may not name them, all the caller's volumes are searched last. The cache keeps [hints](LeaseHint) for the next write.
//!
//! Only `lease_lost` needs every answer. So a search that meets a dead shard gives way to the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gridlog_metadata::api::{
    Answer, Departure, HeldLease, LeaseAction, Op, Reply, decode_command, decode_reply,
    partition_of, volume_of,
};
use gridlog_protocol::{Participants, Position, codec};

use super::tasks::Task;
use super::{Operation, op_of};
use crate::routing::RouteCache;
use crate::routing::lease_hints::{LeaseHint, Sought};
use crate::{Call, decode_parts};

/// A hint names no more volumes than this, since it is written again after each search.
const MOST_HINTED_VOLUMES: usize = 256;

/// The only volumes that a caller may use, unless it may use all.
pub type Granted = Option<Arc<BTreeSet<String>>>;

#[derive(Debug, Default)]
pub(super) struct LeaseSearch {
    granted: Granted,
    /// For each volume, the latest departure to it that has been seen. A search of it began after that,
    /// so only a later one calls for another.
    arrivals: BTreeMap<String, Position>,
    found_at: Option<String>,
    /// What the caller asked for, and the volume of its path.
    origin: Option<(Sought, String)>,
    breadth: Breadth,
    /// How far it has come in the list of all volumes, if it goes by that.
    listed_through: Option<String>,
}

/// Which volumes a search must visit before it may give up.
#[derive(Debug, Default, PartialEq, Eq)]
enum Breadth {
    /// Those that departures lead to.
    #[default]
    Departures,
    /// All, once those have been.
    AllLater,
    All,
    /// The rest of the list that an earlier write began. That cannot prove a loss, so a new search follows.
    Resumed,
}

impl Operation {
    /// Keeps a write that follows a lease within these volumes.
    pub fn within(mut self, granted: Granted) -> Operation {
        self.lease_search.granted = granted;
        self
    }

    /// Where its latest search found the leased file.
    pub(crate) fn found_at(&self) -> Option<String> {
        self.lease_search.found_at.clone()
    }

    pub(super) fn on_moved(&mut self, cache: &RouteCache) {
        let op = op_of(&self.command);
        let (volume, search) = (volume_of(op.path()).to_owned(), &mut self.lease_search);
        (search.arrivals, search.breadth, search.listed_through) = Default::default();
        if let Some((_, first)) = &search.origin {
            let first = Some(first.clone()).filter(|it| *it != volume);
            return [volume].into_iter().chain(first).for_each(|it| self.search(it));
        }
        let sought = Sought::new(op.held_lease().map_or(0, |it| it.token), op.path());
        search.origin = Some((sought, volume.clone()));
        let granted = search.granted.clone();
        let is_granted = |volume: &str| granted.as_ref().is_none_or(|it| it.contains(volume));
        match cache.lease_hints().get(sought) {
            Some(LeaseHint::Found(path)) if is_granted(volume_of(&path)) => {
                self.leave_hint(cache, None);
                return self.aim_at(Some(&path));
            }
            Some(LeaseHint::Listed(after)) if granted.is_none() => {
                self.lease_search.breadth = Breadth::Resumed;
                return self.list_volumes(after);
            }
            Some(LeaseHint::Unsearched(volumes)) => {
                let others = volumes.into_iter().filter(|it| is_granted(it) && *it != volume);
                others.for_each(|it| self.search(it));
            }
            _ => {}
        }
        self.search(volume);
    }

    fn search(&mut self, volume: String) {
        self.search_tentatively([partition_of(&volume)].into(), volume);
    }

    /// Queues a search before those that wait for a dead shard.
    fn search_tentatively(&mut self, asked: Participants, volume: String) {
        let waits = |task: &Task| matches!(task, Task::FindLease { is_tentative: false, .. });
        let at = self.tasks.iter().position(waits).unwrap_or(self.tasks.len());
        self.tasks.insert(at, Task::FindLease { volume, asked, is_tentative: true });
    }

    /// Puts a search that needs a dead shard last. A live holder may have the file, so each is first
    /// asked alone. That can miss a file that is moving, and so does not replace the search.
    pub(super) fn postpone_search(&mut self, volume: String, asked: Participants) {
        if asked[0] == partition_of(&volume) {
            for &holder in &asked[1..] {
                self.search_tentatively([holder].into(), volume.clone());
            }
            self.tasks.push_back(Task::FindLease { volume, asked, is_tentative: false });
        }
    }

    pub(super) fn ask_for_lease(&mut self, path: &str, partitions: Participants) -> Call<'_> {
        let op = op_of(&self.command);
        let lease = op.held_lease().unwrap_or(HeldLease { token: HeldLease::LOST_TOKEN, id: None });
        let granted = self.lease_search.granted.as_deref();
        let among = granted.map(|all| Vec::from_iter(all.iter().map(String::as_str)).join("/"));
        self.request = codec::encode(&Op::FindLease { path, lease, among: among.as_deref() });
        Call::ReadMany { partitions, query: &self.request }
    }

    pub(super) fn on_lease_parts(
        &mut self,
        cache: &RouteCache,
        volume: String,
        asked: &Participants,
        parts: &[u8],
    ) {
        let (mut needed, mut elsewhere) = (Participants::from([asked[0]]), Vec::new());
        for part in decode_parts(parts).into_iter().flatten() {
            match decode_reply(part) {
                Ok(Reply::Ok(Answer::Located { path: Some(path), .. })) => {
                    self.tasks.clear();
                    self.leave_hint(cache, Some(LeaseHint::Found(path.clone())));
                    return self.aim_at(Some(&path));
                }
                Ok(Reply::Ok(Answer::Located { holders, departures, .. })) => {
                    holders.into_iter().for_each(|it| needed.add(it));
                    elsewhere.extend(departures);
                }
                _ => {}
            }
        }
        let forgotten = Departure::forgotten(&volume);
        if elsewhere.contains(&forgotten) && self.lease_search.breadth == Breadth::Departures {
            self.lease_search.breadth = Breadth::AllLater;
        }
        elsewhere.retain(|it| *it != forgotten);
        let LeaseSearch { listed_through, arrivals, .. } = &mut self.lease_search;
        if let Some(last) = listed_through.as_mut().filter(|_| !arrivals.contains_key(&volume)) {
            last.clone_from(&volume);
        }
        if needed.iter().any(|holder| !asked.contains(holder)) {
            self.tasks.push_front(Task::FindLease { volume, asked: needed, is_tentative: true });
        }
        for Departure { volume, at } in elsewhere {
            if self.lease_search.arrivals.get(&volume) < Some(&at) {
                self.lease_search.arrivals.insert(volume.clone(), at);
                self.search(volume);
            }
        }
        self.go_on_searching(cache);
    }

    /// Takes one page of the list of all volumes.
    pub(super) fn on_volumes(&mut self, cache: &RouteCache, volumes: Vec<String>, has_more: bool) {
        let after = volumes.last().cloned().filter(|_| has_more);
        self.search_the_rest(volumes);
        self.tasks.extend(after.map(|after| Task::ListVolumes { after }));
        self.go_on_searching(cache);
    }

    fn list_volumes(&mut self, after: String) {
        self.lease_search.listed_through = Some(after.clone());
        self.tasks.push_back(Task::ListVolumes { after });
    }

    fn search_the_rest(&mut self, mut volumes: Vec<String>) {
        volumes.retain(|it| !self.lease_search.arrivals.contains_key(it));
        volumes.into_iter().for_each(|it| self.search(it));
    }

    fn go_on_searching(&mut self, cache: &RouteCache) {
        if self.tasks.is_empty() && self.lease_search.breadth == Breadth::AllLater {
            self.lease_search.breadth = Breadth::All;
            match self.lease_search.granted.clone() {
                Some(granted) => self.search_the_rest(granted.iter().cloned().collect()),
                None => self.list_volumes(String::new()),
            }
        }
        if self.tasks.is_empty() {
            self.leave_hint(cache, None);
            let is_resumed = self.lease_search.breadth == Breadth::Resumed;
            return if is_resumed { self.on_moved(cache) } else { self.aim_at(None) };
        }
        if let Some(last) = self.lease_search.listed_through.clone() {
            return self.leave_hint(cache, Some(LeaseHint::Listed(last)));
        }
        let left = self.tasks.iter().filter_map(|task| match task {
            Task::FindLease { volume, .. } => Some(volume.clone()),
            _ => None,
        });
        let left = Vec::from_iter(left.take(MOST_HINTED_VOLUMES));
        self.leave_hint(cache, (!left.is_empty()).then_some(LeaseHint::Unsearched(left)));
    }

    pub(super) fn leave_hint(&self, cache: &RouteCache, hint: Option<LeaseHint>) {
        if let Some((sought, _)) = self.lease_search.origin {
            cache.lease_hints().set(sought, hint);
        }
    }

    /// Without a path, the next attempt is one that answers `lease_lost`. A numbered write needs that
    /// answer stored, or a late copy of an earlier attempt could still run.
    fn aim_at(&mut self, path: Option<&str>) {
        self.lease_search.found_at = path.map(Into::into);
        let (op, options) = decode_command(&self.command).expect("a partition has decoded it");
        // A numbered write keeps its anchor, even if it goes to another volume.
        if self.needs.is_anchored {
            self.needs.anchor.get_or_insert(partition_of(op.path()));
        }
        let mut command = codec::encode(&match (op, path) {
            (Op::UpdateHeld { fields, guard, .. }, Some(path)) => {
                Op::UpdateHeld { path, fields, guard }
            }
            (Op::LeaseHeld { if_id, action, .. }, Some(path)) => {
                Op::LeaseHeld { path, if_id, action }
            }
            _ => {
                let action = LeaseAction::Release { token: HeldLease::LOST_TOKEN };
                Op::LeaseHeld { path: op.path(), if_id: None, action }
            }
        });
        options.append_to(&mut command);
        (self.command, self.own_routes) = (command, None);
    }
}
