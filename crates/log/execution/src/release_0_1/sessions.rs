//! The rules by which release 0.1 opened and renewed sessions.
//!
//! A replay must refuse exactly the sessions that the old replicas refused. If it granted more, they
//! would take the places of later ones whose writes were acknowledged.

use std::collections::{BTreeSet, VecDeque};

use gridlog_protocol::wire::record::Record;
use gridlog_protocol::wire::value::{Broadcast, Value};
use gridlog_protocol::{ClientId, Principal, Seq, ShardId, codec};
use serde::{Deserialize, Serialize};

use crate::session::{Sessions, Term};

/// The size of the table, which all tenants shared without limits.
pub const MAX_SESSIONS: usize = 1 << 18;
const REVIEWS_PER_SLOT: usize = 256;

/// The extra session state that those rules need. It is part of the global state for as long as a
/// journal of release 0.1 is being replayed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SessionRules {
    /// Each session that the old table held, with the log time at which to see whether it has
    /// expired. It is first in, first out, and so not sorted.
    reviews: VecDeque<(u64, ClientId)>,
    /// The sessions whose expiry times were computed in this replay, from a TTL that may be wrong.
    timed_here: BTreeSet<ClientId>,
    /// How many commands arrived for those sessions after they had expired.
    pub late_commands: u64,
}

impl SessionRules {
    pub fn new(reviews: VecDeque<(u64, ClientId)>) -> SessionRules {
        SessionRules { reviews, ..SessionRules::default() }
    }

    /// Returns false if the table is full.
    pub fn open(
        &mut self,
        sessions: &mut Sessions,
        client: ClientId,
        tenant: Principal,
        term: Term,
    ) -> bool {
        let has_room = self.reviews.len() < MAX_SESSIONS;
        if has_room {
            sessions.adopt(client, tenant, Seq(0), term);
            self.reviews.push_back((term.until_ms, client));
            self.timed_here.insert(client);
        }
        has_room
    }

    /// Follows a renewal that has taken effect. In that release one could also shorten a session.
    pub fn on_renewed(&mut self, sessions: &mut Sessions, client: ClientId, until_ms: u64) {
        sessions.set_end(client, until_ms);
        self.timed_here.insert(client);
    }

    /// Does what that release did at the start of a slot, and counts the slot's late commands.
    pub fn enter(&mut self, sessions: &Sessions, value: &Value, shard: ShardId, now_ms: u64) {
        for _ in 0..REVIEWS_PER_SLOT {
            let is_due = |(due_ms, _): &mut (u64, ClientId)| *due_ms < now_ms;
            let Some((_, client)) = self.reviews.pop_front_if(is_due) else { break };
            self.reviews.extend(sessions.end_ms(client, now_ms).map(|end_ms| (end_ms, client)));
        }
        let is_late = |client: &ClientId| {
            sessions.end_ms(*client, now_ms).is_none() && self.timed_here.contains(client)
        };
        self.late_commands += writers(value, shard).filter(is_late).count() as u64;
    }
}

/// The session of each command that `shard` sees in a slot.
fn writers(value: &Value, shard: ShardId) -> impl Iterator<Item = ClientId> {
    value.batches().iter().flat_map(move |batch| {
        let broadcast = codec::decode_each(&batch.broadcast).filter_map(|record| match record {
            Ok(
                Broadcast::TransactionInRelease01 { command, .. }
                | Broadcast::Moving { command, .. },
            ) => Some(command),
            _ => None,
        });
        let own =
            batch.records_for(shard).flat_map(|it| Record::commands(Record::each(&it.commands)));
        broadcast.chain(own.map(|placed| placed.command)).map(|command| command.client)
    })
}
