//! A replica's lanes, and how their parts of a round add up.

use std::collections::BTreeMap;

use gridlog_execution::{CommonState, Image, Lane, LaneConfig, Output, lane_of};
use gridlog_protocol::message::Replies;
use gridlog_protocol::replica::{Outcome, Round};
use gridlog_protocol::status::Mark;
use gridlog_protocol::value::Value;
use gridlog_protocol::{NodeId, PartitionId, Slot, StateMachine};
use parking_lot::Mutex;

use crate::Setup;

/// Replies are merged into messages of up to about this size.
const MESSAGE_BYTES: usize = 512 << 10;

/// Each lane is locked by its own thread for a round at a time, and by a compaction for as long as
/// it takes to clone one partition. The locks are fair, so a busy lane cannot starve that.
pub(crate) struct Lanes<S> {
    setup: Setup,
    cells: Vec<Mutex<Cell<S>>>,
}

/// Aligned so that two threads never share a cache line.
#[repr(align(128))]
struct Cell<S> {
    lane: Lane<S>,
    output: Output,
    /// Measuring visits every partition, so it is done only at marks.
    size_bytes: Option<u64>,
}

/// What a compaction starts from.
pub(crate) struct Survey {
    /// Every lane has come at least this far.
    pub common: CommonState,
    pub all: Vec<PartitionId>,
    pub changed: Vec<PartitionId>,
}

impl<S: StateMachine> Lanes<S> {
    pub fn new(setup: &Setup) -> Self {
        let genesis = CommonState::genesis(&setup.first);
        let cells = (0..setup.lanes).map(|index| Mutex::new(Cell::new(setup, index, &genesis)));
        Lanes { setup: setup.clone(), cells: cells.collect() }
    }

    pub fn count(&self) -> usize {
        self.cells.len()
    }

    /// Drops every partition.
    pub fn reset(&self, common: &CommonState) {
        for (index, cell) in self.cells.iter().enumerate() {
            *cell.lock() = Cell::new(&self.setup, index, common);
        }
    }

    pub fn install(&self, image: Image<S>) {
        self.cells[lane_of(image.partition(), self.count())].lock().lane.install(image);
    }

    pub fn replay(&self, index: usize, slots: &[(Slot, Value)]) {
        let lane = &mut self.cells[index].lock().lane;
        let mut unheard = Output::default();
        slots.iter().for_each(|(slot, value)| lane.replay(*slot, value, &mut unheard));
    }

    /// Does one lane's part of a round.
    pub fn run(&self, index: usize, round: &Round) -> Outcome {
        let Cell { lane, output, size_bytes } = &mut *self.cells[index].lock();
        round.slots.iter().for_each(|(slot, value)| lane.apply(*slot, value, output));
        round.reads.iter().for_each(|(watermark, queries)| lane.read(*watermark, queries, output));
        let (fresh, marks) = (output.take_halves(), output.take_marks());
        if !marks.is_empty() {
            *size_bytes = None;
        }
        Outcome {
            replies: output.take_replies(),
            halves: if round.repeat_halves { lane.unconfirmed_halves() } else { fresh },
            marks,
            state_bytes: *size_bytes.get_or_insert_with(|| lane.size_bytes()),
            cramped: !lane.common().may_grow(self.setup.shard),
        }
    }

    /// Does a whole round on this thread.
    pub fn run_all(&self, round: &Round) -> Outcome {
        merge((0..self.count()).map(|index| self.run(index, round)).collect())
    }

    pub fn common(&self) -> CommonState {
        self.cells[0].lock().lane.common().clone()
    }

    pub fn survey(&self, since: Slot) -> Survey {
        let mut survey = Survey { common: self.common(), all: Vec::new(), changed: Vec::new() };
        for cell in &self.cells {
            let lane = &cell.lock().lane;
            if lane.common().slot() < survey.common.slot() {
                survey.common = lane.common().clone();
            }
            survey.all.extend(lane.changed_since(Slot::default()));
            survey.changed.extend(lane.changed_since(since));
        }
        survey
    }

    pub fn image(&self, partition: PartitionId) -> Image<S> {
        let image = self.cells[lane_of(partition, self.count())].lock().lane.image(partition);
        image.expect("a lane never forgets a partition")
    }
}

impl<S: StateMachine> Cell<S> {
    fn new(setup: &Setup, index: usize, common: &CommonState) -> Self {
        let &Setup { me, shard, session_ttl, lanes: count, .. } = setup;
        let lane = Lane::new(LaneConfig { me, shard, index, count, session_ttl }, common.clone());
        Cell { lane, output: Output::default(), size_bytes: None }
    }
}

/// Adds up the parts of all lanes, so that the messages of a round do not grow with their number.
pub(crate) fn merge(parts: Vec<Outcome>) -> Outcome {
    let lanes = parts.len();
    let mut whole = Outcome::default();
    let mut replies = BTreeMap::<NodeId, Vec<Replies>>::new();
    let mut marks = Vec::new();
    for part in parts {
        part.replies.into_iter().for_each(|(to, some)| replies.entry(to).or_default().push(some));
        marks.extend(part.marks);
        whole.halves.extend(part.halves);
        whole.state_bytes += part.state_bytes;
        whole.cramped = part.cramped;
    }
    for (unbatcher, replies) in replies {
        whole.replies.extend(join(replies).into_iter().map(|message| (unbatcher, message)));
    }
    marks.sort_by_key(|mark| mark.slot);
    // A lane that holds an image from the future takes no marks.
    let complete = marks.chunk_by(|a, b| a.slot == b.slot).filter(|parts| parts.len() == lanes);
    let sum = |parts: &[Mark]| parts.iter().fold(0, |sum, part| part.state.wrapping_add(sum));
    whole.marks = complete.map(|parts| Mark { state: sum(parts), ..parts[0] }).collect();
    whole
}

fn join(parts: Vec<Replies>) -> Vec<Replies> {
    let mut bytes = 0;
    let groups = parts.chunk_by(|previous, _| {
        bytes += previous.bytes.len();
        let fits = bytes < MESSAGE_BYTES;
        bytes = if fits { bytes } else { 0 };
        fits
    });
    let concatenate = |group: &[Replies]| Replies {
        runs: group.iter().map(|part| &part.runs[..]).collect::<Vec<_>>().concat(),
        bytes: match group {
            [only] => only.bytes.clone(),
            _ => group.iter().map(|part| &part.bytes[..]).collect::<Vec<_>>().concat().into(),
        },
    };
    groups.map(concatenate).collect()
}
