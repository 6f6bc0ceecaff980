//! The fair queue, which orders clients' sockets, the requests that a batcher holds, and the reads
//! that a lane has deferred.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::Cost;

/// One line of items for each key. The line that has been charged the least is served next.
///
/// This is start-time fair queueing (Goyal et al., 1996). An item is [charged](Self::charge) after it
/// has been served, so its cost need not be known beforehand. A line that has been empty starts level
/// with the one that was served last: it goes first, but it cannot save up turns.
///
/// Invariant: `order` has one entry for each line that has items, under that line's `charged`.
#[derive(Debug)]
pub struct FairQueue<K, T> {
    lines: BTreeMap<K, Line<T>>,
    order: BTreeSet<(Cost, K)>,
    /// What the line that was served last had been charged by then.
    virtual_time: Cost,
    len: usize,
    /// Empty lines are forgotten when there are this many lines in all.
    sweep_at: usize,
}

#[derive(Debug)]
struct Line<T> {
    charged: Cost,
    items: VecDeque<T>,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        let (lines, order) = Default::default();
        FairQueue { lines, order, virtual_time: Cost::ZERO, len: 0, sweep_at: 0 }
    }
}

impl<K: Ord + Copy, T> FairQueue<K, T> {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn len_of(&self, key: K) -> usize {
        self.lines.get(&key).map_or(0, |line| line.items.len())
    }

    /// How many lines have items.
    pub fn width(&self) -> usize {
        self.order.len()
    }

    /// The lines that have items, in the order of their turns.
    pub fn keys(&self) -> impl Iterator<Item = K> + '_ {
        self.order.iter().map(|&(_, key)| key)
    }

    pub fn front(&self, key: K) -> Option<&T> {
        self.lines.get(&key)?.items.front()
    }

    pub fn back_mut(&mut self, key: K) -> Option<&mut T> {
        self.lines.get_mut(&key)?.items.back_mut()
    }

    pub fn push(&mut self, key: K, item: T) {
        self.make_room(key).push_back(item);
    }

    /// Puts back an item that was served only in part.
    pub fn push_front(&mut self, key: K, item: T) {
        self.make_room(key).push_front(item);
    }

    /// Takes the next item of the first line that `is_ready`.
    pub fn pop(&mut self, mut is_ready: impl FnMut(K) -> bool) -> Option<(K, T)> {
        let key = self.keys().find(|&key| is_ready(key))?;
        self.pop_from(key).map(|item| (key, item))
    }

    /// Takes the next item of a line whose turn has come, because those before it are not ready.
    pub fn pop_from(&mut self, key: K) -> Option<T> {
        let item = self.remove_front_if(key, |_| true)?;
        self.virtual_time = self.virtual_time.max(self.lines[&key].charged);
        Some(item)
    }

    /// Takes the first item of a line out of turn, if it meets the condition.
    pub fn remove_front_if(&mut self, key: K, condition: impl FnOnce(&T) -> bool) -> Option<T> {
        let line = self.lines.get_mut(&key)?;
        let item = line.items.pop_front_if(|item| condition(item))?;
        self.len -= 1;
        if line.items.is_empty() {
            self.order.remove(&(line.charged, key));
        }
        Some(item)
    }

    /// Charges the line whose item has just been served.
    pub fn charge(&mut self, key: K, cost: Cost) {
        let Some(line) = self.lines.get_mut(&key) else { return };
        let before = line.charged;
        line.charged = before.max(self.virtual_time) + cost;
        if self.order.remove(&(before, key)) {
            self.order.insert((line.charged, key));
        }
    }

    fn make_room(&mut self, key: K) -> &mut VecDeque<T> {
        if self.lines.len() > self.sweep_at {
            self.sweep();
        }
        let new = || Line { charged: Cost::ZERO, items: VecDeque::new() };
        let line = self.lines.entry(key).or_insert_with(new);
        if line.items.is_empty() {
            line.charged = line.charged.max(self.virtual_time);
            self.order.insert((line.charged, key));
        }
        self.len += 1;
        &mut line.items
    }

    /// An empty line is kept only for its debt, and a debt matters only while others wait.
    fn sweep(&mut self) {
        let settled = if self.is_empty() { Cost::MAX } else { self.virtual_time };
        self.lines.retain(|_, line| !line.items.is_empty() || line.charged > settled);
        self.sweep_at = 2 * self.lines.len() + 16;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each item is its own cost in microseconds. Returns the keys in the order of service.
    fn serve(queue: &mut FairQueue<char, u64>, count: usize) -> String {
        let next = |_| {
            let (key, micros) = queue.pop(|_| true)?;
            queue.charge(key, Cost::from_micros(micros));
            Some(key)
        };
        (0..count).map_while(next).collect()
    }

    #[test]
    fn lines_get_equal_costs_and_not_equal_numbers_of_items() {
        let mut queue = FairQueue::default();
        (0..9).for_each(|_| [('a', 3), ('b', 1)].into_iter().for_each(|it| queue.push(it.0, it.1)));
        assert_eq!(serve(&mut queue, 8), "abbbabbb");
    }

    #[test]
    fn a_newcomer_goes_first_but_has_saved_up_nothing() {
        let mut queue = FairQueue::default();
        (0..200).for_each(|_| queue.push('a', 1));
        serve(&mut queue, 100);
        (0..100).for_each(|_| queue.push('b', 1));
        assert_eq!(serve(&mut queue, 6), "bababa");
    }

    #[test]
    fn a_line_keeps_its_debt_while_it_is_empty() {
        let mut queue = FairQueue::default();
        queue.push('a', 5);
        (0..9).for_each(|_| queue.push('b', 1));
        assert_eq!(serve(&mut queue, 1), "a");
        queue.push('a', 5);
        assert_eq!(serve(&mut queue, 7), "bbbbbab");
    }

    #[test]
    fn lines_that_have_emptied_are_forgotten() {
        let mut queue = FairQueue::default();
        for key in 0..10_000 {
            queue.push(key, ());
            queue.pop(|_| true);
            queue.charge(key, Cost::from_micros(1));
        }
        assert!(queue.lines.len() < 32);
    }
}
