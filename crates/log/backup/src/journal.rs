//! Looks into the slots of a shard's journal, without replaying them.

use gridlog_protocol::wire::addressed::{Addressed, Opened};
use gridlog_protocol::wire::record::Entry;
use gridlog_protocol::wire::value::{Batch, Broadcast, Value};
use gridlog_protocol::{PartitionId, ShardId, codec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Continues the digest `sum` over more slots. It is the same in every replica of `shard`, so it leaves out the
/// other shards' records, which a replica may have or not, and memberships, whose addresses may be corrected.
pub fn digest(sum: u64, shard: ShardId, values: &[Value]) -> u64 {
    values.iter().fold(sum, |sum, value| {
        let batches = Vec::from_iter(value.batches().iter().map(|it| it.for_shard(shard)));
        xxh3_64_with_seed(&codec::encode(&(value.stamp, batches)), sum)
    })
}

/// Whether `value` has a record for any of the wanted partitions of `shard`.
pub fn writes_to(is_wanted: &impl Fn(PartitionId) -> bool, shard: ShardId, value: &Value) -> bool {
    value.unpacked(shard).iter().any(|batch| has_record_for(is_wanted, shard, batch))
}

/// Shows `visit` each client's command that `value` has for `shard`.
pub fn visit_commands(shard: ShardId, value: &Value, mut visit: impl FnMut(&[u8])) {
    for batch in value.unpacked(shard).iter() {
        for entry in batch.records_for(shard).flat_map(|records| Entry::each(&records.commands)) {
            match entry {
                Entry::Command(record) => visit(record.bytes),
                Entry::Addressed(envelope) => {
                    if let Some(Opened { record: Addressed::Transaction { command, .. }, .. }) =
                        envelope.open(&batch.broadcast)
                    {
                        visit(command.bytes);
                    }
                }
            }
        }
        for record in codec::decode_each(&batch.broadcast).map_while(Result::ok) {
            if let Broadcast::Moving { command, .. } = record {
                visit(command.bytes);
            }
        }
    }
}

fn has_record_for(is_wanted: &impl Fn(PartitionId) -> bool, shard: ShardId, batch: &Batch) -> bool {
    let mut entries = batch.records_for(shard).flat_map(|records| Entry::each(&records.commands));
    let mut broadcast = codec::decode_each(&batch.broadcast).map_while(Result::ok);
    entries.any(|entry| match entry {
        Entry::Command(record) => is_wanted(record.partition),
        Entry::Addressed(envelope) => envelope.recipients().any(is_wanted),
    }) || broadcast.any(|record| match record {
        Broadcast::Moving { partition, .. } => is_wanted(partition),
        Broadcast::TransactionInRelease01 { partitions, .. }
        | Broadcast::VoteInRelease01 { partitions, .. } => partitions.into_iter().any(is_wanted),
        Broadcast::Message(record) => match codec::decode(record) {
            Ok(Addressed::Message { to, .. }) => to.iter().copied().any(is_wanted),
            _ => false,
        },
        _ => false,
    })
}
