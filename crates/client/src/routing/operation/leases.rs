//! What a write does that follows a lease, and has not found the file at its path.
//!
//! It asks the volume's holders for the file, as of one position, so that no rename or transfer can
//! hide it. The home partition's part says who the holders were there, and to which volumes leases have
//! left. Those are searched in the same way. The write is then sent to the new path.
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
use crate::{Call, decode_parts};

/// The only volumes that a caller may use, unless it may use all.
pub type Granted = Option<Arc<BTreeSet<String>>>;

#[derive(Debug, Default)]
pub(super) struct LeaseSearch {
    granted: Granted,
    /// For each volume, the latest departure to it that has been seen. A search of it began after that,
    /// so only a later one calls for another.
    arrivals: BTreeMap<String, Position>,
    found_at: Option<String>,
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

    pub(super) fn on_moved(&mut self) {
        self.lease_search.arrivals.clear();
        self.search(volume_of(op_of(&self.command).path()).into());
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

    pub(super) fn on_lease_parts(&mut self, volume: String, asked: &Participants, parts: &[u8]) {
        let (mut needed, mut elsewhere) = (Participants::from([asked[0]]), Vec::new());
        for part in decode_parts(parts).into_iter().flatten() {
            match decode_reply(part) {
                Ok(Reply::Ok(Answer::Located { path: Some(path), .. })) => {
                    self.tasks.clear();
                    return self.aim_at(Some(&path));
                }
                Ok(Reply::Ok(Answer::Located { holders, departures, .. })) => {
                    holders.into_iter().for_each(|it| needed.add(it));
                    elsewhere.extend(departures);
                }
                _ => {}
            }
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
        if self.tasks.is_empty() {
            self.aim_at(None);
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
