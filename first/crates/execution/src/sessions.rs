//! Which clients may write. Only records that every shard sees change this, so all shards agree.

use std::collections::{HashMap, VecDeque};

use gridlog_protocol::frontend::Refusal;
use gridlog_protocol::value::Command;
use gridlog_protocol::{ClientId, Principal, Seq};
use serde::{Deserialize, Serialize};

use crate::Hasher;

/// No more sessions than this are open at once.
pub const MAX_SESSIONS: usize = 1 << 18;

/// Spreads out the removal of sessions that expired together.
const REVIEWS_PER_SLOT: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sessions {
    table: HashMap<ClientId, Session, Hasher>,
    /// Each session once, with the log time at which to see whether it has expired.
    reviews: VecDeque<(u64, ClientId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Session {
    principal: Principal,
    floor: Seq,
    /// The last millisecond of its life. It ends then, however much later it leaves the table.
    until_ms: u64,
}

impl Sessions {
    /// Returns false if the table is full.
    pub fn open(&mut self, client: ClientId, principal: Principal, until_ms: u64) -> bool {
        let has_room = self.table.len() < MAX_SESSIONS;
        if has_room {
            self.table.insert(client, Session { principal, floor: Seq(0), until_ms });
            self.reviews.push_back((until_ms, client));
        }
        has_room
    }

    /// Extends a session that is alive at `now_ms`, if `principal` owns it.
    pub fn renew(
        &mut self,
        client: ClientId,
        principal: Principal,
        floor: Seq,
        now_ms: u64,
        until_ms: u64,
    ) {
        if let Some(session) = self.table.get_mut(&client)
            && now_ms <= session.until_ms
            && session.principal == principal
        {
            session.floor = session.floor.max(floor);
            session.until_ms = until_ms;
        }
    }

    /// Decides whether `command` may go on to its partition, and if so, which results it frees.
    #[inline]
    pub fn judge(&self, command: &Command<'_>, now_ms: u64) -> Result<Seq, Refusal> {
        match self.alive(command.client, now_ms) {
            None => Err(Refusal::SessionExpired),
            Some(session) if session.principal != command.principal => Err(Refusal::Denied),
            Some(session) if command.seq < session.floor => Err(Refusal::SessionExpired),
            Some(session) => Ok(session.floor.max(command.floor.min(command.seq))),
        }
    }

    /// The session's floor, unless it has ended.
    pub fn floor(&self, client: ClientId, now_ms: u64) -> Option<Seq> {
        self.alive(client, now_ms).map(|session| session.floor)
    }

    pub fn remove_some_expired(&mut self, now_ms: u64) {
        for _ in 0..REVIEWS_PER_SLOT {
            let Some((_, client)) = self.reviews.pop_front_if(|(due_ms, _)| *due_ms < now_ms)
            else {
                return;
            };
            match self.alive(client, now_ms) {
                Some(session) => self.reviews.push_back((session.until_ms, client)),
                None => drop(self.table.remove(&client)),
            }
        }
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    #[inline]
    fn alive(&self, client: ClientId, now_ms: u64) -> Option<&Session> {
        self.table.get(&client).filter(|session| now_ms <= session.until_ms)
    }
}
