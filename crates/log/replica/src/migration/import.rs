//! The destination's side of a migration: fetches missing state, one chunk at a time.

use bytes::Bytes;
use gridlog_protocol::timeouts;
use gridlog_protocol::wire::migration::{Label, Migration, Wanted};
use gridlog_protocol::{Context, NodeId, Note, ShardId, Slot, Ticket, Time};

use super::fetch::Fetch;
use super::{Task, send};
use crate::job::Job;
use crate::role::{JobContext, Replica, State};

#[derive(Default)]
pub(crate) struct Importer {
    stage: Stage,
    /// The replica that the last chunk came from.
    source: NodeId,
    /// Whose turn it is to be asked.
    sources_tried: usize,
    /// How often a source has stalled since there was last nothing to import.
    stalls: u32,
    /// The last order, if it brought nothing. Sources may still be building its chunk.
    unfilled: Option<(Ticket, Wanted)>,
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
            Stage::Idle if !has_pending && !is_adrift => {
                (importer.stalls, importer.unfilled) = (0, None);
            }
            Stage::Idle | Stage::Working => {}
            Stage::Fetching(fetch) => {
                let rounds = importer.stalls / fetch.sources.len() as u32;
                let has_stalled = !fetch.poll(timeouts::source_start(rounds, cx), cx);
                // The sources may have left, and the partitions may now be had from a peer.
                if fetch.epoch < cx.membership.epoch && (has_stalled || !fetch.has_begun()) {
                    importer.give_up(cx);
                } else if has_stalled {
                    importer.stalls += 1;
                    importer.sources_tried += 1;
                    fetch.turn_to(cx.me.0 as usize + importer.sources_tried, cx);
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

    pub fn on_answer(&mut self, from: NodeId, answer: Migration, cx: &mut Context) {
        let Stage::Fetching(fetch) = &mut self.stage else { return };
        match answer {
            Migration::Unable { order } if order == fetch.order && from == fetch.source => {
                self.give_up(cx);
            }
            Migration::Piece { order, label, offset, bytes } if order == fetch.order => {
                let whole = fetch.on_piece(from, (label, offset, bytes), cx);
                // The next chunk is asked of the source that is delivering this one.
                if let Some(index) = fetch.sources.iter().position(|&it| it == fetch.source) {
                    let count = fetch.sources.len();
                    self.sources_tried = index + count - cx.me.0 as usize % count;
                }
                if let Some((Label { through, .. }, bytes)) = whole {
                    let wanted = fetch.wanted.clone();
                    self.source = from;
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

    /// A chunk that has begun to arrive is kept, since the link may come back.
    pub fn on_link_down(&mut self, peer: NodeId, cx: &mut Context) {
        if matches!(&self.stage, Stage::Fetching(it) if it.source == peer && !it.has_begun()) {
            self.give_up(cx);
        }
    }

    fn work(&mut self, task: Task, cx: &mut JobContext) {
        self.stage = Stage::Working;
        cx.assign(Job::Migration(task));
    }

    fn order(&mut self, from: impl IntoIterator<Item = ShardId>, wanted: Wanted, cx: &mut Context) {
        let replicas = from.into_iter().flat_map(|shard| cx.membership.replicas_of(shard));
        let sources: Vec<_> = replicas.filter(|&node| node != cx.me).collect();
        if sources.is_empty() {
            return self.give_up(cx);
        }
        let unfilled = self.unfilled.take().filter(|(_, earlier)| *earlier == wanted);
        let order = unfilled.map_or_else(|| cx.ticket(), |(order, _)| order);
        let mut fetch = Fetch::new(order, wanted, sources, cx);
        fetch.turn_to(cx.me.0 as usize + self.sources_tried, cx);
        self.stage = Stage::Fetching(fetch);
    }

    fn give_up(&mut self, cx: &mut Context) {
        if let Stage::Fetching(fetch) = std::mem::take(&mut self.stage) {
            self.unfilled = Some((fetch.order, fetch.wanted));
        }
        self.sources_tried += 1;
        self.next_order = cx.now + timeouts::migration_retry_pause(cx);
        cx.due(self.next_order);
    }
}
