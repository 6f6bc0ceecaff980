//! Follows the change feed with the production cursor, and reports all that it sees to the oracle.

use std::time::{Duration, Instant};

use gridlog_client::{Failure, Feed, Reader, WatchError};
use gridlog_metadata::scope_of;
use gridlog_protocol::wire::feed::{self, Miss, Question, Scope};
use gridlog_protocol::{PartitionId, Position, codec};
use rand::Rng;
use rand::seq::IteratorRandom;
use xxhash_rust::xxh3::xxh3_64;

use super::Io;
use crate::env::{Env, PATIENCE};
use crate::machine::RequestId;
use crate::oracle::{Subject, Verdict, Violation, require};
use crate::scenario::pick;

/// It ends once, after the faults, it has caught up with all that any client had seen by then.
pub async fn run(io: Io) -> Verdict {
    io.idle(PATIENCE * 10).await;
    let (mut subject, mut resume_after) = (io.env(draw_subject).await, None);
    loop {
        let opened =
            Feed::open(Counting(io.clone()), subject.scope, subject.filter.into(), resume_after);
        let ending = match opened.await {
            Ok(feed) => follow(&io, feed, subject, resume_after).await?,
            Err(error) => Ending::Failed(error),
        };
        match ending {
            Ending::CaughtUp => return Ok(()),
            Ending::Dropped(position) => resume_after = Some(position),
            Ending::Failed(WatchError::Failed(it)) if it != Failure::Denied => {
                io.sleep(PATIENCE / 10).await
            }
            Ending::Failed(error) => {
                io.env(move |env| check_loss(error, env)).await?;
                (subject, resume_after) = (io.env(draw_subject).await, None);
            }
        }
    }
}

enum Ending {
    CaughtUp,
    /// The watcher has let go of its cursor, and remembers only this position.
    Dropped(Position),
    Failed(WatchError),
}

async fn follow(
    io: &Io,
    mut feed: Feed<Counting>,
    subject: Subject,
    resumed_after: Option<Position>,
) -> Result<Ending, Violation> {
    let start = feed.position();
    let watch =
        io.env(move |env| env.oracle.on_watch_opened(subject, resumed_after, start)).await?;
    io.count(if resumed_after.is_some() { "feed_resumed" } else { "feed_opened" }, 1);
    let (mut goal, is_tree) = (None, io.env(|env| env.scenario.tree.is_some()).await);
    let identify = |change: &[u8]| match is_tree {
        true => Some(xxh3_64(change)),
        false => codec::decode::<RequestId>(change).ok(),
    };
    while goal.is_none_or(|goal| feed.position() < goal) {
        // Half of the resumed watchers have room for only a change or two, as in a full gateway.
        let is_cramped = goal.is_none() && resumed_after.is_some_and(|it| it.0 % 2 == 0);
        feed.limit_memory(if is_cramped { 400 } else { usize::MAX });
        match feed.advance(identify).await {
            Ok(changes) => {
                let through = feed.position();
                io.count("feed_changes_seen", changes.len() as u64);
                io.env(move |env| env.oracle.on_watch_advanced(watch, changes, through)).await?;
            }
            Err(WatchError::Failed(it)) if it != Failure::Denied => {
                io.count("feed_rounds_failed", 1)
            }
            Err(error) => return Ok(Ending::Failed(error)),
        }
        if io.is_calm().await {
            goal = goal.or(Some(io.env(|env| env.oracle.history.seen()).await));
            continue;
        }
        match io.env(|env| env.rng.random_range(0..20)).await {
            0 => return Ok(Ending::Dropped(feed.position())),
            1 | 2 => io.idle(PATIENCE * 15).await,
            _ => {}
        }
    }
    Ok(Ending::CaughtUp)
}

/// Counts the kinds of answer that the cursor deals with out of sight.
struct Counting(Io);

impl Reader for Counting {
    async fn read(&self, partition: PartitionId, query: &[u8]) -> Result<Vec<u8>, Failure> {
        let answer = self.0.read(partition, query).await?;
        match feed::decode_page(&answer) {
            Ok(Ok(page)) if page.more && !page.entries.is_empty() => {
                self.0.count("feed_pages_cut", 1)
            }
            Ok(Err(Miss::KeptAfter(..))) => self.0.count("feed_replica_lacked", 1),
            Ok(Err(Miss::Spread)) => self.0.count("feed_turned_to_all_lanes", 1),
            _ => {}
        }
        if let (Some(Question::Changes { scope: Scope::One(_), .. }), Ok(Ok(page))) =
            (Question::decode(query), feed::decode_page(&answer))
        {
            self.0.count("feed_back_at_home", (page.spread_until > Position(0)).into());
        }
        let is_moving = |env: &mut Env| env.oracle.log.membership().placement.target.is_some();
        self.0.count("feed_pages_during_moves", self.0.env(is_moving).await.into());
        Ok(answer)
    }

    fn timeout(&self) -> Duration {
        self.0.timeout()
    }

    fn now(&self) -> Instant {
        self.0.now()
    }

    async fn sleep_until(&self, deadline: Instant) {
        self.0.sleep_until(deadline).await;
    }
}

fn draw_subject(env: &mut Env) -> Subject {
    if let Some(tree) = env.scenario.tree {
        let filter = tree.draw_watched_path(&mut env.rng);
        return Subject { scope: scope_of(filter), filter };
    }
    let partition = env.oracle.history.written().choose(&mut env.rng).unwrap_or(PartitionId(1));
    // The topic of partition 1 is the one that is spread most often.
    let topic = pick(&mut env.rng, [partition, PartitionId(1)]);
    let scope = pick(&mut env.rng, [Scope::All, Scope::One(topic)]);
    Subject { scope, filter: pick(&mut env.rng, ["/", "/", "/half"]) }
}

/// Changes may be gone only if the replicas have too little memory for all of them.
fn check_loss(error: WatchError, env: &mut Env) -> Verdict {
    let is_excused =
        matches!(error, WatchError::Trimmed { .. }) && env.scenario.feed_bytes.is_some();
    require!(ChangeFeed, is_excused, "a watcher was told: {error}");
    env.count("feed_trimmed", 1);
    Ok(())
}
