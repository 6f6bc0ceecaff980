//! Records a change under those of its topics that somebody watches.

use gridlog_protocol::wire::feed::Entry;
use gridlog_protocol::{LogFormat, PartitionId, StateMachine};

use super::Key;
use crate::output::Sink;
use crate::partition::{Arrival, Partition};

impl<S: StateMachine> Partition<S> {
    /// Records a command that has just run, at its commit point. Its result must be in
    /// `sink.scratch`. A command that is not a transaction has this partition as its only participant.
    #[inline]
    pub fn record(
        &mut self,
        arrival: &Arrival,
        participants: &[PartitionId],
        command: &[u8],
        sink: &mut Sink<'_>,
    ) {
        if !arrival.watched {
            return;
        }
        let (mut change, topics) = (None, (S::PARTS.feed.topics)(&self.machine, self.id, command));
        for &topic in topics.iter() {
            let is_watched = sink.out.watches.as_ref().is_none_or(|watches| watches.covers(topic));
            if !is_watched || recorder(topic, participants) != self.id {
                continue;
            }
            let change =
                change.get_or_insert_with(|| describe(&self.machine, command, sink.scratch));
            if !change.is_empty() {
                let entry = Entry { position: arrival.at.commit, change };
                let subtopic = match arrival.at.format >= LogFormat::V5 {
                    true => (S::PARTS.feed.subtopic_of_command)(command, topic).into(),
                    false => 0,
                };
                self.ledger.changes.list_mut(Key { topic, subtopic }).push(entry);
                sink.out.recorded_bytes += change.len() as u64;
            }
        }
    }
}

/// The one participant that records a change under `topic`. It is the topic's home if possible,
/// since a watcher may look nowhere else.
fn recorder(topic: PartitionId, participants: &[PartitionId]) -> PartitionId {
    if participants.contains(&topic) { topic } else { participants[0] }
}

fn describe<S: StateMachine>(machine: &S, command: &[u8], result: &[u8]) -> Vec<u8> {
    /// Most changes are a little shorter than their commands, but an import's is far shorter.
    const MOST_RESERVED_BYTES: usize = 256;
    let mut change = Vec::with_capacity(command.len().min(MOST_RESERVED_BYTES));
    (S::PARTS.feed.describe_change)(machine, command, result, &mut change);
    change
}
