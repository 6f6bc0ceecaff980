//! Reads that wait for a round, grouped by who is to answer them.
//!
//! Any replica of a shard would give the same answer, but for one thing: each keeps as much of the
//! change feed as it has room for. So a watcher may ask for a second opinion.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::outbox::Outbox;
use super::shards::Shards;
use crate::wire::feed::Question;
use crate::wire::value::Query;
use crate::{Context, NodeId, ShardId};

#[derive(Default)]
pub(super) struct Waiting {
    by_shard: Outbox,
    by_replica: BTreeMap<NodeId, Vec<u8>>,
    by_replica_bytes: usize,
}

pub(super) enum Addressee {
    AnyOf(ShardId),
    Only(NodeId),
}

impl Waiting {
    #[inline]
    pub fn size_bytes(&self) -> usize {
        self.by_shard.size_bytes() + self.by_replica_bytes
    }

    #[inline]
    pub fn push(&mut self, shard: ShardId, query: &Query, shards: &mut Shards, cx: &Context) {
        if let Some(Question::Changes { lacking, .. }) = Question::decode(query.bytes)
            && !lacking.is_empty()
            && let Some(replica) = shards.pick_but(shard, &lacking, cx)
        {
            let queries = self.by_replica.entry(replica).or_default();
            let before = queries.len();
            query.append(queries);
            self.by_replica_bytes += queries.len() - before;
        } else {
            self.by_shard.push(shard, query);
        }
    }

    pub fn take(&mut self) -> Vec<(Addressee, Bytes)> {
        self.by_replica_bytes = 0;
        let usual = self.by_shard.take().into_iter();
        let named = std::mem::take(&mut self.by_replica).into_iter();
        (usual.map(|(shard, queries)| (Addressee::AnyOf(shard), queries)))
            .chain(named.map(|(replica, queries)| (Addressee::Only(replica), queries.into())))
            .collect()
    }
}
