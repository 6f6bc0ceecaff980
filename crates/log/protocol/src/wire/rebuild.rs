//! A proxy leader builds a sidecar's batch again, and logs its own copy.
//!
//! Replicas take much for granted: that no two records share a position, that an addressed record
//! reaches exactly its participants, and that only replicas vote or report their memory. A sidecar's
//! key lies on a frontend's host, and a record that crashes a replica does so again at every
//! restart. So a sidecar chooses only the requests. Their positions and recipients are chosen here.
//!
//! Invariant: a batch that a batcher built in the proxy's epoch comes out byte for byte the same, but for
//! the requests that the sidecar [may not send](crate::confinement).

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::iter::Peekable;

use super::addressed::{Addressed, Opened};
use super::builder::{BatchBuilder, MAX_COPIES_BYTES, can_address};
use super::frontend::{is_valid_logged_read, is_valid_write};
use super::record::{CommandDecoder, Entries, Entry};
use super::value::{Batch, Broadcast, Command, Placed};
use crate::confinement::Confinement;
use crate::{Membership, Route, ShardId, codec};

/// A batcher seals a batch once it is full, so only its last record can be large.
const MAX_BATCH_BYTES: usize = MAX_COPIES_BYTES + (4 << 20);

/// The requests that `rules` cover, in a batch that is built under their membership. It may be empty.
///
/// `None` if a batcher could not have built it, or only one that is in a later epoch. That batcher
/// sends the batch again, until the proxy has caught up.
pub fn rebuild(batch: &Batch, rules: &mut Confinement) -> Option<Batch> {
    let (slices, membership) = (&batch.by_shard, rules.membership);
    require(batch.size_bytes() <= MAX_BATCH_BYTES)?;
    require(slices.is_sorted_by(|one, next| one.shard < next.shard))?;
    require(slices.last().is_none_or(|last| last.shard < membership.next_shard))?;

    let mut builder = BatchBuilder::default();
    builder.follow(membership.format);
    for record in codec::decode_each(&batch.broadcast) {
        let record = record.ok()?;
        if is_covered(&record, rules)? {
            builder.push_broadcast(&record);
        }
    }
    let (mut decoder, mut last_offset) = (CommandDecoder::default(), None);
    for (shard, offset, entry) in InOrder::of(batch) {
        // Each shard's copy of an addressed record has the same offset.
        if last_offset.replace(offset) == Some(offset) {
            continue;
        }
        match entry {
            Entry::Command(record) => {
                let Placed { partition, command, .. } = decoder.decode(record)?;
                require(is_within_limits(&command, membership))?;
                if rules.covers(command.principal, &Route::One(partition), command.bytes) {
                    builder.push_command(shard, partition, command);
                }
            }
            Entry::Addressed(envelope) => {
                push_addressed(&mut builder, envelope.open(&batch.broadcast)?, rules)?
            }
        }
        require(builder.size_bytes() <= MAX_BATCH_BYTES)?;
    }
    require(last_offset.is_some() || !batch.broadcast.is_empty())?;
    Some(builder.seal(|shard| {
        let named = slices.binary_search_by_key(&shard, |slice| slice.shard).ok();
        let named = named.map(|index| slices[index].responder);
        named.or_else(|| membership.replicas_of(shard).next()).unwrap_or_default()
    }))
}

fn push_addressed(
    builder: &mut BatchBuilder,
    Opened { epoch, record, .. }: Opened<'_>,
    rules: &mut Confinement,
) -> Option<()> {
    let membership = rules.membership;
    let (participants, principal, bytes) = match &record {
        Addressed::Transaction { participants, command } => {
            require(participants.is_valid() && is_within_limits(command, membership))?;
            (participants, command.principal, command.bytes)
        }
        Addressed::Read { partitions, principal, reply_to, query } => {
            require(is_valid_logged_read(partitions, query) && reply_to.is_known_in(membership))?;
            (partitions, *principal, *query)
        }
        Addressed::Vote { .. }
        | Addressed::FirstVotes { .. }
        | Addressed::PartlyPrivateVote(_)
        | Addressed::Abort { .. }
        | Addressed::Message { .. } => return None,
    };
    require(epoch <= membership.epoch)?;
    // A record of an earlier epoch has no effect, and its first participant tells the client so.
    let recipients = if epoch == membership.epoch { participants } else { &participants[..1] };
    let copies = membership.placement.count_shards_seeing(recipients);
    require(can_address(bytes.len(), copies, membership.format))?;
    let route = Route::Many(participants.clone());
    let is_covered = match record {
        Addressed::Read { .. } => rules.covers_query(principal, &route, bytes),
        _ => rules.covers(principal, &route, bytes),
    };
    if is_covered {
        builder.push_addressed(recipients, &record, &membership.placement, epoch);
    }
    Some(())
}

/// `None` if no batcher writes such a record.
fn is_covered(record: &Broadcast<'_>, rules: &mut Confinement) -> Option<bool> {
    match *record {
        Broadcast::Moving { partition, command, .. } => {
            is_within_limits(&command, rules.membership)
                .then(|| rules.covers(command.principal, &Route::One(partition), command.bytes))
        }
        Broadcast::OpenSession { reply_to, principal, .. }
        | Broadcast::OpenProvisionalSession { reply_to, principal, .. }
        | Broadcast::ConfirmSession { reply_to, principal, .. }
        | Broadcast::CloseSession { reply_to, principal, .. } => {
            reply_to.is_known_in(rules.membership).then(|| rules.covers_sessions_of(principal))
        }
        Broadcast::Renew { principal, .. } | Broadcast::Reserve { principal, .. } => {
            Some(rules.covers_sessions_of(principal))
        }
        Broadcast::Watch(_) => Some(true),
        // The builder adds again those that it needs.
        Broadcast::Bodies(_) => Some(false),
        Broadcast::Memory(_)
        | Broadcast::Growth(_)
        | Broadcast::Message(_)
        | Broadcast::OnBehalf { .. }
        | Broadcast::Packed(_)
        | Broadcast::SessionCapacity { .. }
        | Broadcast::TransactionInRelease01 { .. }
        | Broadcast::VoteInRelease01 { .. }
        | Broadcast::MemoryInRelease01 { .. } => None,
    }
}

fn is_within_limits(command: &Command<'_>, membership: &Membership) -> bool {
    is_valid_write(command.seq, command.floor, command.width, command.bytes)
        && command.reply_to.is_known_in(membership)
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

/// The entries of all slices, merged by their offsets. A slice ends at its first garbled entry.
struct InOrder<'a> {
    slices: Vec<(ShardId, Peekable<Entries<'a>>)>,
    /// The offset of each slice's next entry, with the slice's index.
    next: BinaryHeap<Reverse<(u32, usize)>>,
}

impl<'a> InOrder<'a> {
    fn of(batch: &'a Batch) -> InOrder<'a> {
        let slices =
            batch.by_shard.iter().map(|it| (it.shard, Entry::each(&it.commands).peekable()));
        let mut merged = InOrder { slices: slices.collect(), next: BinaryHeap::new() };
        (0..merged.slices.len()).for_each(|index| merged.queue(index));
        merged
    }

    fn queue(&mut self, index: usize) {
        let offset = self.slices[index].1.peek().and_then(Entry::offset);
        self.next.extend(offset.map(|offset| Reverse((offset, index))));
    }
}

impl<'a> Iterator for InOrder<'a> {
    type Item = (ShardId, u32, Entry<'a>);

    fn next(&mut self) -> Option<Self::Item> {
        let Reverse((offset, index)) = self.next.pop()?;
        let (shard, entries) = &mut self.slices[index];
        let item = (*shard, offset, entries.next()?);
        self.queue(index);
        Some(item)
    }
}

#[cfg(test)]
mod tests;
