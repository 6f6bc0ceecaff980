//! The results that a partition keeps, so that a repeated command is answered and not run again.

use std::collections::{HashMap, VecDeque};

use gridlog_protocol::frontend::Refusal;
use gridlog_protocol::{ClientId, Seq};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Hasher;

/// A client with this many results waiting in one partition must collect some before it goes on.
pub const MAX_KEPT_RESULTS: usize = 1 << 14;

/// With its sequence number, a result this short fills one cache line and needs no allocation.
type Kept = (Seq, SmallVec<[u8; 48]>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Results {
    clients: HashMap<ClientId, Window, Hasher>,
}

/// One client's results in one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Window {
    /// Results below this are gone, so commands below it must never run.
    floor: Seq,
    /// Sorted.
    kept: VecDeque<Kept>,
}

/// What to do with a command.
pub(crate) enum Verdict<'a> {
    Run,
    Repeat(&'a [u8]),
    Refuse(Refusal),
}

impl Results {
    #[inline]
    pub fn of(&mut self, client: ClientId) -> &mut Window {
        let fresh = || Window { floor: Seq(0), kept: VecDeque::with_capacity(1) };
        self.clients.entry(client).or_insert_with(fresh)
    }

    /// Drops what no command can reach any more, because its session would refuse it first. So
    /// replicas may sweep at different times and still answer alike.
    pub fn sweep(&mut self, session_floor: impl Fn(ClientId) -> Option<Seq>) {
        self.clients.retain(|&client, window| {
            session_floor(client).is_some_and(|floor| {
                window.raise(floor);
                window.floor > floor || !window.kept.is_empty()
            })
        });
        self.clients.shrink_to(self.clients.len() * 4);
    }

    /// Counts one result a client, which is what most have.
    pub fn size_bytes(&self) -> u64 {
        (self.clients.len() * (size_of::<(ClientId, Window)>() + size_of::<Kept>())) as u64
    }
}

impl Window {
    /// Looks up the command numbered `seq`, after raising the floor to `floor`.
    #[inline]
    pub fn admit(&mut self, seq: Seq, floor: Seq) -> Verdict<'_> {
        self.raise(floor);
        if seq < self.floor {
            return Verdict::Refuse(Refusal::SessionExpired);
        }
        match self.find(seq) {
            Ok(index) => Verdict::Repeat(&self.kept[index].1),
            // The oldest command always runs: until it has, the client cannot raise its floor.
            Err(_) if self.kept.len() < MAX_KEPT_RESULTS || seq == self.floor => Verdict::Run,
            Err(_) => Verdict::Refuse(Refusal::Again),
        }
    }

    #[inline]
    pub fn keep(&mut self, seq: Seq, result: &[u8]) -> &[u8] {
        let index = self.find(seq).expect_err("a command runs once");
        self.kept.insert(index, (seq, SmallVec::from_slice(result)));
        &self.kept[index].1
    }

    #[inline]
    fn raise(&mut self, floor: Seq) {
        if floor > self.floor {
            self.floor = floor;
            while self.kept.pop_front_if(|(seq, _)| *seq < floor).is_some() {}
        }
    }

    #[inline]
    fn find(&self, seq: Seq) -> Result<usize, usize> {
        match self.kept.back() {
            Some(&(last, _)) if last >= seq => self.kept.binary_search_by_key(&seq, |kept| kept.0),
            _ => Err(self.kept.len()),
        }
    }
}
