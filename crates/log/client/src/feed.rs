//! Pulls pages of any state machine's changes, and merges them into log order.
//!
//! A watcher of one topic asks only the topic's home, for as long as the home has all the changes.
//! When the home says that it may not, the watcher asks every lane from the same position, and it
//! goes back to the home once it has passed the last position at which the topic was spread. Asking
//! every lane is always right, and the home checks every question, so neither switch can lose or
//! repeat a change.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use gridlog_protocol::wire::feed::{self, Entry, Miss, PARTITION_MAP_BYTES, Question, Scope};
use gridlog_protocol::{PartitionId, Position, codec};

use crate::{Client, Failure, Reader};

/// While nothing changes, the pause between questions doubles from the first of these to the last.
const SHORTEST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
const UNBOUNDED: Position = Position(u64::MAX);
/// What a change takes in memory beside its encoded bytes, both in a round and once it is decoded.
const CHANGE_OVERHEAD_BYTES: usize = 160;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WatchError {
    #[error(
        "the changes after position {after} are no longer kept: \
         start a new watch, and then list what it covers"
    )]
    Trimmed { after: Position },
    #[error("position {after} is beyond this cluster's log, which ends at {end}")]
    Future { after: Position, end: Position },
    #[error("that is not a path")]
    InvalidPath,
    /// The watch has lost nothing, and may be asked again.
    #[error(transparent)]
    Failed(#[from] Failure),
    #[error("the answer is not the change feed's; check the cluster's `machine` and release")]
    Unreadable,
}

/// A watcher's cursor in the change feed. The cluster keeps nothing for it.
#[derive(Debug)]
pub struct Feed<R = Client> {
    client: R,
    /// That of the next round.
    scope: Scope,
    filter: Vec<u8>,
    position: Position,
    /// A partition of each lane that had to be asked last time.
    lanes: Vec<PartitionId>,
    /// A round ends where its shortest page does, so far behind, the others ask for no more.
    until: Position,
    pause: Duration,
    /// The shortest pause between rounds, and the longest.
    pauses: (Duration, Duration),
    next_round: Instant,
    most_bytes: usize,
}

/// See [`Question::Changes`].
#[derive(Clone, Copy)]
struct Inquiry<'a> {
    scope: Scope,
    filter: &'a [u8],
    after: Option<Position>,
    until: Position,
}

/// What the pages of one round come to.
struct Round {
    scope: Scope,
    /// See [`Page::spread_until`](feed::Page::spread_until).
    spread_until: Position,
    /// After [`settle`](Self::settle) they are in order, each once, and none is beyond `through`.
    changes: Vec<(Position, Arc<[u8]>)>,
    /// What `changes` take in memory, and the most that they may take if they have several positions.
    bytes: usize,
    most_bytes: usize,
    through: Position,
    more: bool,
    /// A bit for each partition that some page has spoken for.
    heard: Vec<u8>,
    lanes: Vec<PartitionId>,
}

impl<R: Reader> Feed<R> {
    /// Begins `after` a position, or else now. See [`Question::Changes`].
    pub async fn open(
        client: R,
        mut scope: Scope,
        filter: Vec<u8>,
        after: Option<Position>,
    ) -> Result<Self, WatchError> {
        let first = scope.topic().unwrap_or_default();
        let deadline = client.now() + client.timeout();
        let position = loop {
            // It asks for no changes, but learns whether there is a page after that position.
            let inquiry = Inquiry { scope, filter: &filter, after, until: Position(0) };
            let answer = inquiry.make(&client, first).await?;
            match (feed::decode_page(&answer).map_err(|_| WatchError::Unreadable)?, after) {
                (Ok(page), _) => break page.through,
                (Err(Miss::Spread), _) if !scope.spans_lanes() => scope = Scope::Spread(first),
                (Err(miss), Some(after)) => return Err(explain(miss, after)),
                (Err(_), None) if client.now() < deadline => client.sleep(SHORTEST_PAUSE).await,
                (Err(_), None) => return Err(Failure::Unavailable.into()),
            }
        };
        let (lanes, pause, next_round) = (vec![first], SHORTEST_PAUSE, client.now());
        let (until, pauses, most_bytes) = (UNBOUNDED, (SHORTEST_PAUSE, LONGEST_PAUSE), usize::MAX);
        Ok(Feed {
            client,
            scope,
            filter,
            position,
            lanes,
            until,
            pause,
            pauses,
            next_round,
            most_bytes,
        })
    }

    /// From now on, a round keeps only its first changes that fit in this much memory, and at least
    /// those of one position. Without a limit it may keep a page of every lane.
    pub fn limit_memory(&mut self, bytes: usize) {
        self.most_bytes = bytes;
    }

    pub fn memory_limit(&self) -> usize {
        self.most_bytes
    }

    /// Sets the pause after a round that has changes, and the most to which it doubles without any.
    pub fn set_pauses(&mut self, pauses: (Duration, Duration)) {
        self.pauses = pauses;
    }

    /// Lets the next round begin at once.
    pub fn skip_pause(&mut self) {
        self.next_round = self.client.now();
    }

    pub fn filter(&self) -> &[u8] {
        &self.filter
    }

    /// Moves on, for a watcher that has had the changes up to `position` in some other way.
    pub fn skip_to(&mut self, position: Position) {
        assert!(position >= self.position, "no change may be given twice");
        (self.position, self.until) = (position, UNBOUNDED);
    }

    /// Every change up to here has been returned.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The next changes, which may be none. It moves on only if it succeeds.
    ///
    /// A transaction gives one change for each different description of it. They have the same position,
    /// are sorted by their bytes, and always come together.
    pub async fn advance<T>(
        &mut self,
        decode: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<Vec<(Position, T)>, WatchError> {
        self.advance_shared(|change| decode(&change)).await
    }

    /// As [`advance`](Self::advance), for a caller that keeps the changes encoded.
    pub async fn advance_shared<T>(
        &mut self,
        decode: impl Fn(Arc<[u8]>) -> Option<T>,
    ) -> Result<Vec<(Position, T)>, WatchError> {
        self.client.sleep_until(self.next_round).await;
        let round = self.round().await?;
        let (scope, lanes) = round.next_scope_and_lanes();
        let Round { changes, through, more, .. } = round;
        let changes = changes.into_iter().map(|(at, change)| Some((at, decode(change)?)));
        let changes: Vec<_> = changes.collect::<Option<_>>().ok_or(WatchError::Unreadable)?;

        let stride = through.0 - self.position.0;
        self.until = if more && stride > 0 { Position(through.0 + 2 * stride) } else { UNBOUNDED };
        let (shortest, longest) = self.pauses;
        self.pause = if changes.is_empty() { longest.min(self.pause * 2) } else { shortest };
        self.next_round = self.client.now() + if more { Duration::ZERO } else { self.pause };
        (self.position, self.scope, self.lanes) = (through, scope, lanes);
        Ok(changes)
    }

    /// Asks until every partition has been spoken for. Replicas may have different lanes, and
    /// partitions move, so last time's lanes are only a good guess.
    async fn round(&self) -> Result<Round, WatchError> {
        let (filter, after, until) = (&self.filter[..], Some(self.position), self.until);
        let (mut round, mut lanes) = (Round::new(self.scope, self.most_bytes), self.lanes.clone());
        while !lanes.is_empty() {
            let inquiry = Inquiry { scope: round.scope, filter, after, until };
            if let Scope::One(topic) = round.scope {
                let answer = inquiry.make(&self.client, lanes[0]).await?;
                if feed::decode_page(&answer) == Ok(Err(Miss::Spread)) {
                    round = Round::new(Scope::Spread(topic), self.most_bytes);
                    continue;
                }
                round.add(lanes[0], &answer, self.position)?;
            } else {
                // Each page is added as it arrives, so that none is held while a slow lane answers.
                let shared = &Mutex::new(&mut round);
                try_join_all(lanes.iter().map(|&lane| async move {
                    let answer = inquiry.make(&self.client, lane).await?;
                    shared.lock().expect("a panic ends the round").add(lane, &answer, self.position)
                }))
                .await?;
            }
            lanes = round.first_unheard().into_iter().collect();
        }
        round.settle();
        Ok(round)
    }
}

impl Inquiry<'_> {
    /// Asks one replica after another, until one has the changes or none is left. The batcher shows
    /// that by passing the question to one that has answered it already.
    async fn make(self, client: &impl Reader, lane: PartitionId) -> Result<Vec<u8>, Failure> {
        let Inquiry { scope, filter, after, until } = self;
        let mut asked = Vec::new();
        loop {
            let question =
                Question::Changes { scope, filter, after, until, lacking: asked.clone() };
            let answer = client.read(lane, &question.encode()).await?;
            match feed::decode_page(&answer) {
                Ok(Err(Miss::KeptAfter(_, by))) if !asked.contains(&by) => asked.push(by),
                _ => return Ok(answer),
            }
        }
    }
}

impl Round {
    fn new(scope: Scope, most_bytes: usize) -> Round {
        Round {
            scope,
            spread_until: Position(0),
            changes: Vec::new(),
            bytes: 0,
            most_bytes,
            through: UNBOUNDED,
            more: false,
            heard: vec![0; if scope.spans_lanes() { PARTITION_MAP_BYTES } else { 0 }],
            lanes: Vec::new(),
        }
    }

    fn next_scope_and_lanes(&self) -> (Scope, Vec<PartitionId>) {
        match self.scope {
            Scope::Spread(home) if self.spread_until <= self.through => {
                (Scope::One(home), vec![home])
            }
            scope => (scope, self.lanes.clone()),
        }
    }

    fn add(
        &mut self,
        asked: PartitionId,
        answer: &[u8],
        after: Position,
    ) -> Result<(), WatchError> {
        let page = feed::decode_page(answer).map_err(|_| WatchError::Unreadable)?;
        let page = page.map_err(|miss| explain(miss, after))?;
        let bits = page.partitions.get(usize::from(asked.0 / 8));
        let speaks_for_it = bits.is_none_or(|bits| bits >> (asked.0 % 8) & 1 == 1);
        if page.through < after || page.partitions.len() != self.heard.len() || !speaks_for_it {
            return Err(WatchError::Unreadable);
        }
        self.spread_until = self.spread_until.max(page.spread_until);
        // There is more to be had at once only if no lane is at its end sooner.
        let shortest = (self.through, self.more).min((page.through, page.more));
        (self.through, self.more) = shortest;
        let (before_bytes, mut last) = (self.bytes, after);
        for entry in codec::decode_each(page.entries) {
            let Entry { position, change } = entry.map_err(|_| WatchError::Unreadable)?;
            if position <= after {
                return Err(WatchError::Unreadable);
            }
            if position > self.through {
                break;
            }
            if self.bytes - before_bytes > self.most_bytes && position > last {
                (self.through, self.more) = (Position(position.0 - 1), true);
                break;
            }
            last = position;
            self.changes.push((position, change.into()));
            self.bytes += CHANGE_OVERHEAD_BYTES + change.len();
        }
        if self.bytes > self.most_bytes {
            self.settle();
        }
        let is_news = self.heard.iter().zip(page.partitions).any(|(old, new)| new & !old != 0);
        if is_news || self.heard.is_empty() {
            self.lanes.push(asked);
        }
        self.heard.iter_mut().zip(page.partitions).for_each(|(old, new)| *old |= new);
        Ok(())
    }

    /// Merges the pages, and drops the changes beyond the round's end. It ends the round sooner if that
    /// would hold too much.
    fn settle(&mut self) {
        // This sort finds the pages, which are in order already.
        self.changes.sort();
        self.changes.dedup();
        let mut kept = 0;
        self.bytes = 0;
        for together in self.changes.chunk_by(|one, other| one.0 == other.0) {
            let position = together[0].0;
            let bytes: usize = together.iter().map(|it| CHANGE_OVERHEAD_BYTES + it.1.len()).sum();
            if position > self.through {
                break;
            }
            if self.bytes + bytes > self.most_bytes && kept > 0 {
                (self.through, self.more) = (Position(position.0 - 1), true);
                break;
            }
            (self.bytes, kept) = (self.bytes + bytes, kept + together.len());
        }
        self.changes.truncate(kept);
    }

    fn first_unheard(&self) -> Option<PartitionId> {
        let index = self.heard.iter().position(|&bits| bits != u8::MAX)?;
        Some(PartitionId(index as u16 * 8 + self.heard[index].trailing_ones() as u16))
    }
}

fn explain(miss: Miss, after: Position) -> WatchError {
    match miss {
        Miss::NotRecording | Miss::KeptAfter(..) => WatchError::Trimmed { after },
        Miss::EndsAt(end) => WatchError::Future { after, end },
        Miss::Spread => WatchError::Unreadable,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The changes of a round over these lanes' pages, and where it ends.
    fn merged(pages: [&[(u64, &str)]; 2], most_bytes: usize) -> (Vec<(u64, String)>, u64) {
        let mut round = Round::new(Scope::All, most_bytes);
        for changes in pages {
            let mut entries = Vec::new();
            for &(at, change) in changes {
                codec::append(
                    &Entry { position: Position(at), change: change.as_bytes() },
                    &mut entries,
                );
            }
            let (entries, partitions) = (&entries[..], &[u8::MAX; PARTITION_MAP_BYTES][..]);
            let (through, spread_until) = (Position(9), Position(0));
            let page = feed::Page { through, more: false, entries, partitions, spread_until };
            round.add(PartitionId(0), &codec::encode(&Ok::<_, Miss>(page)), Position(0)).unwrap();
        }
        round.settle();
        let changes =
            round.changes.iter().map(|(at, it)| (at.0, str::from_utf8(it).unwrap().into()));
        (changes.collect(), round.through.0)
    }

    #[test]
    fn each_description_of_a_transaction_comes_once_and_with_all_the_others() {
        let one = &[(1, "b"), (1, "c"), (1, "d"), (5, "x"), (5, "z")][..];
        let other = &[(1, "a"), (1, "c"), (5, "y")][..];
        let all = [(1, "a"), (1, "b"), (1, "c"), (1, "d"), (5, "x"), (5, "y"), (5, "z")];
        let all = all.map(|(at, it)| (at, String::from(it)));
        for pages in [[one, other], [other, one]] {
            for room in 0..=all.len() {
                let expected =
                    if room < all.len() { (all[..4].into(), 4) } else { (all.to_vec(), 9) };
                assert_eq!(merged(pages, room * (CHANGE_OVERHEAD_BYTES + 1)), expected, "{room}");
            }
        }
    }
}
