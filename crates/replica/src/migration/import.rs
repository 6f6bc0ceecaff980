//! The destination's side of a migration: fetches missing state, one chunk at a time.

use bytes::Bytes;
use gridlog_protocol::timeouts::{self, MIGRATION_REQUEST};
use gridlog_protocol::wire::migration::{Label, Migration, Wanted};
use gridlog_protocol::{Context, NodeId, Note, ShardId, Slot, Ticket, Time};

use super::{Task, send};
use crate::job::Job;
use crate::role::{JobContext, Replica, State};

#[derive(Default)]
pub(crate) struct Importer {
    stage: Stage,
    /// The replica that was asked last.
    source: NodeId,
    sources_tried: usize,
    next_order: Time,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// The executor is working out which partitions are needed, or installing a chunk.
    Working,
    Fetching(Fetch),
    Fetched {
        wanted: Wanted,
        through: Slot,
        bytes: Bytes,
    },
}

struct Fetch {
    source: NodeId,
    order: Ticket,
    wanted: Wanted,
    label: Option<Label>,
    bytes: Vec<u8>,
    last_heard: Time,
    next_request: Time,
}

impl Replica {
    pub(crate) fn poll_imports(&mut self, cx: &mut JobContext) {
        let is_adrift = self.is_adrift(cx);
        let has_pending = self.pending_imports.has_pending && matches!(self.state, State::Loaded);
        let applied = self.progress.applied;
        let importer = &mut self.importer;
        match &mut importer.stage {
            Stage::Idle if is_adrift && cx.due(importer.next_order) => {
                let shards = cx.membership.placement.shards();
                importer.order(shards, Wanted::GlobalState(self.shard), cx);
            }
            // Only in the current epoch: partitions that were pending earlier may have moved again.
            Stage::Idle if has_pending && self.epoch >= cx.membership.epoch => {
                if applied >= self.whole_at && cx.due(importer.next_order) {
                    importer.work(Task::Review, cx);
                }
            }
            Stage::Idle | Stage::Working => {}
            Stage::Fetching(fetch) => {
                if !fetch.poll(cx) {
                    importer.give_up(cx);
                }
            }
            Stage::Fetched { wanted: Wanted::GlobalState(_), through, bytes } => {
                if !is_adrift || *through <= self.learner.delivered() {
                    importer.give_up(cx);
                } else if self.progress.is_idle() && self.from_peer.is_empty() {
                    cx.assign(Job::Migration(Task::StartFrom(std::mem::take(bytes))));
                    importer.stage = Stage::Idle;
                    // If the chunk proves to be bad, the next must come from another replica.
                    importer.sources_tried += 1;
                    cx.note(Note::VacantStarts);
                    self.state = State::Overtaken;
                    self.load(cx);
                }
            }
            Stage::Fetched { .. } if !has_pending || is_adrift => importer.give_up(cx),
            // Wait for the lanes to reach the chunk's slot, so that no partition is ahead of the
            // rest.
            Stage::Fetched { through, .. } if applied < *through => {}
            Stage::Fetched { bytes, .. } => {
                let task = Task::Import(std::mem::take(bytes));
                importer.work(task, cx);
            }
        }
    }

    /// Whether the replica must start from another replica's global state. The log is not retained
    /// for a vacant shard, and the shard's other replicas may be just as far behind.
    fn is_adrift(&self, cx: &Context) -> bool {
        self.learner.is_trimmed_past()
            && self.catch_up.is_none()
            && !self.is_loading()
            && self.state_hashes.is_sound()
            && cx.membership.placement.is_vacant(self.shard)
    }
}

impl Importer {
    pub fn on_needs(&mut self, needs: Option<(ShardId, Wanted)>, cx: &mut Context) {
        match needs {
            Some((shard, wanted)) => self.order([shard], wanted, cx),
            None => self.give_up(cx),
        }
    }

    pub fn on_answer(&mut self, answer: Migration, cx: &mut Context) {
        let Stage::Fetching(fetch) = &mut self.stage else { return };
        match answer {
            Migration::Exporting { order } if order == fetch.order => fetch.last_heard = cx.now,
            Migration::Unable { order } if order == fetch.order => self.give_up(cx),
            Migration::Piece { order, label, offset, bytes }
                if order == fetch.order && offset == fetch.bytes.len() as u64 =>
            {
                if *fetch.label.get_or_insert(label) != label {
                    return self.give_up(cx);
                }
                fetch.bytes.reserve_exact((label.bytes - offset) as usize);
                fetch.bytes.extend_from_slice(&bytes);
                fetch.last_heard = cx.now;
                fetch.request(cx);
                if fetch.bytes.len() as u64 >= label.bytes {
                    let (wanted, bytes) = (fetch.wanted.clone(), std::mem::take(&mut fetch.bytes));
                    let through = label.through;
                    self.stage = Stage::Fetched { wanted, through, bytes: bytes.into() };
                }
            }
            _ => {}
        }
    }

    pub fn on_imported(&mut self, cx: &mut Context) {
        cx.note(Note::MigrationChunksImported);
        self.stage = Stage::Idle;
    }

    pub fn on_undecodable(&mut self, why: &str, cx: &mut Context) {
        let name = cx.membership.name_of(self.source);
        tracing::warn!("the partitions that {name} sent cannot be decoded; asking another: {why}");
        send(self.source, Migration::Undecodable, cx);
        self.give_up(cx);
    }

    pub fn on_link_down(&mut self, peer: NodeId, cx: &mut Context) {
        if matches!(&self.stage, Stage::Fetching(fetch) if fetch.source == peer) {
            self.give_up(cx);
        }
    }

    fn work(&mut self, task: Task, cx: &mut JobContext) {
        self.stage = Stage::Working;
        cx.assign(Job::Migration(task));
    }

    fn order(&mut self, from: impl IntoIterator<Item = ShardId>, wanted: Wanted, cx: &mut Context) {
        let replicas = from.into_iter().flat_map(|shard| cx.membership.replicas_of(shard));
        let suppliers: Vec<_> = replicas.filter(|&node| node != cx.me).collect();
        let Some(turn) = (cx.me.0 as usize + self.sources_tried).checked_rem(suppliers.len())
        else {
            return self.give_up(cx);
        };
        self.source = suppliers[turn];
        let mut fetch = Fetch {
            source: self.source,
            order: cx.ticket(),
            wanted,
            label: None,
            bytes: Vec::new(),
            last_heard: cx.now,
            next_request: cx.now,
        };
        fetch.request(cx);
        self.stage = Stage::Fetching(fetch);
    }

    fn give_up(&mut self, cx: &mut Context) {
        self.stage = Stage::Idle;
        self.sources_tried += 1;
        self.next_order = cx.now + timeouts::migration_retry_pause(cx);
        cx.due(self.next_order);
    }
}

impl Fetch {
    /// Repeats a request that is overdue. Returns false once the source is presumed dead.
    fn poll(&mut self, cx: &mut Context) -> bool {
        if cx.due(self.next_request) {
            self.request(cx);
        }
        cx.now.since(self.last_heard) < timeouts::migration_source_silence(cx)
    }

    fn request(&mut self, cx: &mut Context) {
        let order = self.order;
        let request = match self.label {
            None => Migration::Order { order, wanted: self.wanted.clone() },
            Some(_) => Migration::Pull { order, offset: self.bytes.len() as u64 },
        };
        send(self.source, request, cx);
        self.next_request = cx.now + MIGRATION_REQUEST.period(cx.patience());
        cx.due(self.next_request);
    }
}
