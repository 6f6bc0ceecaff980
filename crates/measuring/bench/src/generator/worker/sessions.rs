//! Sessions that take turns at a thread's writes. The writes in one packet then belong to many
//! sessions, as those do that a sidecar gathers from its frontends.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::{Client, Cluster, Identity, Options};
use gridlog_protocol::Seq;

use crate::traffic::Nanos;

const OPENING_AT_ONCE: usize = 256;

/// The sessions that have no write outstanding, the longest idle first.
#[derive(Default)]
pub struct Sessions {
    /// Each has the identity of its next write, and the time of its last.
    idle: VecDeque<(Identity, Nanos)>,
    /// Only writes keep a session alive, so one that has been idle for longer is given up.
    longest_idle: Nanos,
}

impl Sessions {
    pub async fn open(cluster: &Cluster, count: u32, now: Nanos) -> Result<Sessions> {
        if count == 0 {
            return Ok(Sessions::default());
        }
        let client = Client::new(cluster, Options::default());
        let opening = stream::iter(0..count).map(|_| client.open_session_with_ttl());
        let opened: Result<Vec<_>, _> =
            opening.buffer_unordered(OPENING_AT_ONCE).try_collect().await;
        let opened = opened.context("a session could not be opened; lower clients.sessions")?;
        let idle = opened.iter().map(|it| (Identity { client: it.client, seq: Seq(1) }, now));
        Ok(Sessions { idle: idle.collect(), longest_idle: (opened[0].ttl / 2).as_nanos() as Nanos })
    }

    /// The identity for a write, unless every session is busy or has been given up.
    #[inline]
    pub fn take(&mut self, now: Nanos) -> Option<Identity> {
        let mut in_turn = std::iter::from_fn(|| self.idle.pop_front());
        in_turn.find(|&(_, since)| now <= since + self.longest_idle).map(|(identity, _)| identity)
    }

    /// The write has had its outcome. Whatever that was, its number is not used again.
    #[inline]
    pub fn give_back(&mut self, Identity { client, seq }: Identity, now: Nanos) {
        self.idle.push_back((Identity { client, seq: Seq(seq.0 + 1) }, now));
    }
}

#[cfg(test)]
mod tests {
    use gridlog_protocol::ClientId;

    use super::*;

    #[test]
    fn sessions_take_turns_with_one_write_each_until_they_have_been_idle_too_long() {
        let write = |client, seq| Identity { client: ClientId(client), seq: Seq(seq) };
        let idle = [(write(7, 1), 0), (write(8, 1), 0)].into();
        let mut sessions = Sessions { idle, longest_idle: 100 };
        let taken = [(); 3].map(|()| sessions.take(10));
        assert_eq!(taken, [Some(write(7, 1)), Some(write(8, 1)), None]);
        sessions.give_back(write(8, 1), 20);
        sessions.give_back(write(7, 1), 50);
        assert_eq!([(); 2].map(|()| sessions.take(130)), [Some(write(7, 2)), None]);
    }
}
