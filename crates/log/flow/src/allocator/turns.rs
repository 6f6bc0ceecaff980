//! Makes a tenant's batchers take turns, when there are so many that windows cannot bound its work.

use std::collections::VecDeque;
use std::time::Duration;

use super::BATCHER_MEMORY;
use crate::{Cost, Time};

/// Turns end once they have held nothing back for this long, so that a flood gains little by pulsing.
const CALM: Duration = Duration::from_secs(2);

/// A batcher may overdraw any window by one request, or a large request would never be sent. With
/// hundreds of batchers those requests alone make a long queue, and no smaller window shortens it.
/// So the resource closes the tenant's windows, and opens a few at a time.
///
/// A *turn* is one grant with an open window. The resource does not wait for it to be used, so a write
/// that needs turns at two resources cannot deadlock them. The batcher keeps a turn until it has used it.
#[derive(Debug)]
pub struct Turns<B> {
    /// The batchers that want a turn, in the order in which they first asked.
    line: VecDeque<Place<B>>,
    /// Each batcher's last turn, if its work may still be in the queue. The oldest is first.
    given: VecDeque<(Time, B, Cost)>,
    /// When the first in line last had a turn that there was no room for.
    last_exception: Option<Time>,
    last_needed: Time,
}

#[derive(Debug)]
struct Place<B> {
    batcher: B,
    cost: Cost,
    asked: Time,
}

impl<B: Copy + Eq> Turns<B> {
    pub fn new(now: Time) -> Turns<B> {
        Turns {
            line: VecDeque::new(),
            given: VecDeque::new(),
            last_exception: None,
            last_needed: now,
        }
    }

    pub fn are_needed(&self, now: Time) -> bool {
        now.since(self.last_needed) <= CALM
    }

    /// Whether the batcher may now send a request of this `cost`, which is `None` if it has nothing to send.
    /// The tenant may have its `share` in the queue, and turns from `unfinished` on may still be there.
    ///
    /// Batchers report at their own times, so to wait for the first in line would leave the resource
    /// idle. Any may use the first half of the share, and the front half of the line may use the rest.
    /// The first in line may also exceed the share, so none starves.
    pub fn take(
        &mut self,
        batcher: B,
        cost: Option<Cost>,
        share: Cost,
        unfinished: Time,
        now: Time,
    ) -> bool {
        self.line.retain(|it| match it.batcher == batcher {
            true => cost.is_some(),
            false => now.since(it.asked) <= BATCHER_MEMORY,
        });
        while self.given.pop_front_if(|it| it.0 < unfinished).is_some() {}
        let Some(cost) = cost else { return false };
        let (place, rank) = (
            Place { batcher, cost, asked: now },
            self.line.iter().position(|it| it.batcher == batcher),
        );
        let rank = rank.unwrap_or(self.line.len());
        match self.line.get_mut(rank) {
            Some(own) => *own = place,
            None => self.line.push_back(place),
        }
        let others = self.given.iter().filter(|it| it.1 != batcher);
        let queued = others.fold(Cost::ZERO, |sum, it| sum + it.2);
        let ahead = self.line.range(..rank).fold(queued, |sum, it| sum + it.cost);
        if ahead >= share {
            let is_exception = queued >= share;
            let may_go = match is_exception {
                true => rank == 0 && self.last_exception < Some(unfinished),
                false => rank <= self.line.len() / 2 || queued * 2 < share,
            };
            if !may_go {
                self.last_needed = now;
                return false;
            }
            self.last_exception = if is_exception { Some(now) } else { self.last_exception };
        }
        self.line.remove(rank);
        self.given.retain(|it| it.1 != batcher);
        self.given.push_back((now, batcher, cost));
        true
    }
}
