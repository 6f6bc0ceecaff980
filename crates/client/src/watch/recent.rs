//! A volume's latest changes, and each watcher's place in them. It has no locks, tasks or clock.

use std::collections::VecDeque;
use std::sync::Arc;

use gridlog_protocol::Position;

/// What a change takes in memory beside its encoded bytes.
const CHANGE_OVERHEAD_BYTES: usize = 160;
/// A watcher is given at most this many changes at a time, and is no longer matched once it has this
/// many unread.
pub const MOST_MATCHES: usize = 256;

pub type Encoded = (Position, Arc<[u8]>);

/// Invariant: `changes` has every change after the position `after`, up to `through`.
#[derive(Debug)]
pub struct Recent {
    after: Position,
    through: Position,
    changes: VecDeque<Encoded>,
    /// Changes are numbered from 0. This is the number of the oldest that is kept.
    first_number: usize,
    bytes: usize,
}

/// The changes that may concern one watcher, by position and number.
///
/// Invariant: unless it is `None`, it has all such changes after the watcher's position. A watcher
/// that is new or slow has `None`, and looks at every change until it has caught up.
#[derive(Debug, Default)]
pub struct Matches(Option<VecDeque<(Position, usize)>>);

/// What a watcher should look at next. No other change up to `through` concerns it.
pub struct Candidates {
    pub changes: Vec<Encoded>,
    pub through: Position,
}

fn bytes_of((_, change): &Encoded) -> usize {
    CHANGE_OVERHEAD_BYTES + change.len()
}

impl Recent {
    pub fn after(position: Position) -> Recent {
        let changes = VecDeque::new();
        Recent { after: position, through: position, changes, first_number: 0, bytes: 0 }
    }

    pub fn next_number(&self) -> usize {
        self.first_number + self.changes.len()
    }

    /// Adds all the changes up to `through`, and drops older ones to stay within `most_bytes`.
    pub fn extend(&mut self, changes: Vec<Encoded>, through: Position, most_bytes: usize) {
        self.bytes += changes.iter().map(bytes_of).sum::<usize>();
        while self.bytes > most_bytes
            && let Some(oldest) = self.changes.pop_front()
        {
            self.bytes -= bytes_of(&oldest);
            (self.after, self.first_number) = (oldest.0, self.first_number + 1);
        }
        self.changes.extend(changes);
        self.through = through;
    }

    /// Gives `None` if a change that the watcher may need has been dropped. Until the watcher comes
    /// with a later position, it is given the same again.
    pub fn candidates(
        &self,
        position: Position,
        Matches(matches): &mut Matches,
        most_bytes: usize,
    ) -> Option<Candidates> {
        if let Some(matches) = matches {
            while matches.pop_front_if(|it| it.0 <= position).is_some() {}
            let is_kept = matches.front().is_none_or(|it| it.1 >= self.first_number);
            let changes = matches.iter().map(|it| &self.changes[it.1 - self.first_number]);
            return is_kept.then(|| self.first_of(changes, position, most_bytes));
        }
        if position < self.after {
            return None;
        }
        let start = self.changes.partition_point(|it| it.0 <= position);
        *matches = (start == self.changes.len()).then(VecDeque::new);
        Some(self.first_of(self.changes.range(start..), position, most_bytes))
    }

    fn first_of<'a>(
        &self,
        all: impl Iterator<Item = &'a Encoded>,
        position: Position,
        most_bytes: usize,
    ) -> Candidates {
        let (mut changes, mut bytes) = (Vec::new(), 0);
        for change in all {
            bytes += bytes_of(change);
            if changes.len() == MOST_MATCHES || bytes > most_bytes && !changes.is_empty() {
                return Candidates { changes, through: Position(change.0.0 - 1) };
            }
            changes.push(change.clone());
        }
        Candidates { changes, through: self.through.max(position) }
    }
}

impl Matches {
    pub fn push(&mut self, position: Position, number: usize) {
        match &mut self.0 {
            Some(all) if all.len() < MOST_MATCHES => all.push_back((position, number)),
            _ => self.0 = None,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Every even position has a change, and every sixth concerns the watcher. When it is refused, it
    /// reads by itself, which may take it beyond what is kept here.
    #[test]
    fn a_watcher_of_any_pace_is_given_each_of_its_changes_once_or_is_told_to_read_by_itself() {
        let (mut refusals, mut matched) = (0, 0);
        for seed in 0..300 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let (mut recent, mut matches) = (Recent::after(Position(50)), Matches::default());
            let (mut position, mut seen, pace) = (0, Vec::new(), rng.random_range(0.1..0.9));
            for _ in 0..200 {
                if !rng.random_bool(pace) {
                    let through = recent.through.0 + rng.random_range(0..400);
                    let new = (recent.through.0 + 1..=through).filter(|it| it % 2 == 0);
                    let changes = Vec::from_iter(new.map(|at| (Position(at), Arc::from([]))));
                    let numbered = changes.iter().zip(recent.next_number()..);
                    numbered
                        .filter(|it| it.0.0.0 % 6 == 0)
                        .for_each(|it| matches.push(it.0.0, it.1));
                    recent.extend(changes, Position(through), seed as usize * 1000);
                    continue;
                }
                matched += u32::from(matches.0.is_some());
                match recent.candidates(
                    Position(position),
                    &mut matches,
                    rng.random_range(0..99_000),
                ) {
                    Some(Candidates { changes, through }) => {
                        seen.extend(changes.iter().map(|it| it.0.0));
                        position = through.0;
                    }
                    None => {
                        let through = position + rng.random_range(0..2000);
                        seen.extend(position + 1..=through);
                        (position, refusals) = (through, refusals + 1);
                    }
                }
            }
            seen.retain(|it| it % 6 == 0);
            assert!(seen.into_iter().eq((6..=position).step_by(6)), "seed {seed}");
        }
        assert!(refusals > 500 && matched > 500, "{refusals} {matched}");
    }
}
