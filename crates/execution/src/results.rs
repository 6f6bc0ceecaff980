//! The results that a partition keeps, so that a repeated command is answered and not run again.

use std::collections::{HashMap, VecDeque};

use gridlog_protocol::cache::{fetch_line, fetch_span};
use gridlog_protocol::frontend::{NO_FLOOR, REMEMBERED_WRITES, Refusal};
use gridlog_protocol::{ClientId, Seq};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Hasher;

/// A client with this many results waiting in one partition must collect some before it goes on.
pub const MAX_KEPT_RESULTS: usize = 1 << 14;

/// A window never gives back room for this few results.
const SPARE_RESULTS: usize = 8;

/// With its sequence number, a result this short fills half a cache line and needs no allocation.
type Kept = (Seq, SmallVec<[u8; 16]>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Results {
    clients: HashMap<ClientId, Window, Hasher>,
}

/// One client's results in one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Window {
    /// Results below this may be gone, so commands below it must never run.
    floor: Seq,
    /// Sorted.
    kept: VecDeque<Kept>,
    newest: Option<Box<Newest>>,
}

/// The last commands that came with no floor, in the order in which they ran.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Newest(VecDeque<Seq>);

/// What to do with a command.
pub(crate) enum Verdict<'a> {
    Run,
    Repeat(&'a [u8]),
    Refuse(Refusal),
}

impl Results {
    #[inline]
    pub fn of(&mut self, client: ClientId) -> &mut Window {
        let fresh = || Window { floor: Seq(0), kept: VecDeque::with_capacity(1), newest: None };
        self.clients.entry(client).or_insert_with(fresh)
    }

    /// Asks for the results that the client's next command will drop, and the place for its own.
    #[inline]
    pub fn prefetch(&self, client: ClientId) {
        if let Some(Window { kept, .. }) = self.clients.get(&client) {
            let (front, back) = kept.as_slices();
            let last = if back.is_empty() { front } else { back }.as_ptr_range().end;
            fetch_line(front.as_ptr());
            fetch_span(last.wrapping_sub(1), 2 * size_of::<Kept>());
        }
    }

    /// Drops what no command can reach any more, because its session would refuse it first. So
    /// replicas may sweep at different times and still answer alike.
    pub fn sweep(&mut self, session_floor: impl Fn(ClientId) -> Option<Seq>) {
        self.clients.retain(|&client, window| {
            session_floor(client).is_some_and(|floor| {
                window.raise(floor);
                window.shrink();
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
        match self.find(seq) {
            Ok(index) => Verdict::Repeat(&self.kept[index].1),
            Err(_) if seq < self.floor => Verdict::Refuse(Refusal::SessionExpired),
            // The oldest command always runs: until it has, the client cannot raise its floor.
            Err(_) if self.kept.len() < MAX_KEPT_RESULTS || seq == self.floor => Verdict::Run,
            Err(_) => Verdict::Refuse(Refusal::Again),
        }
    }

    /// Keeps the result of a command that came with `floor`.
    #[inline]
    pub fn keep(&mut self, seq: Seq, floor: Seq, result: &[u8]) -> &[u8] {
        let mut index = self.find(seq).expect_err("a command runs once");
        self.kept.insert(index, (seq, SmallVec::from_slice(result)));
        if floor == NO_FLOOR {
            self.count(seq);
            index = self.find(seq).expect("the newest is kept");
        }
        &self.kept[index].1
    }

    /// Forgets each result once it is among neither the newest nor the highest. The newest are the
    /// promise. Keeping the highest holds the floor down, so that one stray high number does not
    /// shut out all the lower ones that are yet to come.
    #[cold]
    fn count(&mut self, seq: Seq) {
        let Newest(newest) = &mut **self.newest.get_or_insert_default();
        let aged = if newest.len() < REMEMBERED_WRITES { None } else { newest.pop_front() };
        newest.push_back(seq);
        let Some(last_low) = self.kept.len().checked_sub(REMEMBERED_WRITES + 1) else { return };
        let outranked = self.kept[last_low].0;
        if aged != Some(outranked) && !newest.contains(&outranked) {
            self.forget(outranked);
        }
        if let Some(aged) = aged.filter(|&aged| aged <= outranked) {
            self.forget(aged);
        }
    }

    /// Some higher result must be kept.
    fn forget(&mut self, seq: Seq) {
        if let Ok(index) = self.find(seq) {
            self.kept.remove(index);
            self.floor = self.floor.max(Seq(seq.0 + 1));
        }
    }

    #[inline]
    fn raise(&mut self, floor: Seq) {
        if floor > self.floor {
            self.floor = floor;
            while self.kept.pop_front_if(|(seq, _)| *seq < floor).is_some() {}
        }
    }

    /// A stall makes every client's window long at once, and a busy one is never dropped.
    fn shrink(&mut self) {
        if self.kept.capacity() > SPARE_RESULTS.max(4 * self.kept.len()) {
            self.kept.shrink_to(2 * self.kept.len());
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
