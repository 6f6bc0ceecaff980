//! Prefetching of whole pages, a few at a time.
//!
//! A core takes in only one cache line every few nanoseconds, and stands still if it is asked for too many
//! at once. So pages are [queued](queue), and each arrives while an earlier one is being worked on.
//! `journal/waiting-for-memory.md` has the measurements.

use std::cell::RefCell;

use gridlog_machine::cache::{LINE_BYTES, fetch_line, fetch_line_once};

/// An address to prefetch. It is never read, and need not be valid.
pub type Line = *const u8;

const MOST_QUEUED: usize = 64;
/// How many spans are on their way before the first is used.
const LEAD: usize = 2;
/// A search for a span passes over at most so many that nobody has read.
const MOST_SKIPPED: usize = 8;

#[inline(always)]
pub fn line_of<T: ?Sized>(value: &T) -> Line {
    std::ptr::from_ref(value).cast()
}

#[inline(always)]
pub fn fetch_all<const N: usize>(lines: [Line; N]) {
    lines.into_iter().for_each(fetch_line);
}

/// Bytes that will all be read.
#[derive(Clone, Copy)]
pub struct Span {
    pub first: Line,
    /// The offset of the last byte.
    pub last: usize,
}

impl Span {
    /// Asking for these puts all of a span of up to 4 KiB in the TLB.
    #[inline(always)]
    pub fn ends(self) -> [Line; 2] {
        [self.first, self.first.wrapping_add(self.last)]
    }

    /// Four lines at a time. The last four overlap those before, and a small span asks for some twice.
    #[inline]
    pub fn fetch(self) {
        let four_from = |at: usize, step: usize| {
            (0..4).for_each(|line| fetch_line_once(self.first.wrapping_add(at + line * step)));
        };
        let mut at = 0;
        while at + 3 * LINE_BYTES < self.last {
            four_from(at, LINE_BYTES);
            at += 4 * LINE_BYTES;
        }
        let step = LINE_BYTES.min(self.last.div_ceil(3));
        four_from(self.last.saturating_sub(3 * step), step);
    }
}

struct Queue {
    spans: [Span; MOST_QUEUED],
    /// The first that has not been [reached](fetch_beyond).
    unread: usize,
    /// The first that has not been asked for.
    next: usize,
    count: usize,
}

thread_local! {
    /// A state machine cannot keep anything from prefetching, since it has only shared access then.
    static QUEUE: RefCell<Queue> = const {
        let spans = [Span { first: std::ptr::null(), last: 0 }; _];
        RefCell::new(Queue { spans, unread: 0, next: 0, count: 0 })
    };
}

/// Replaces this thread's queue with spans that will be read in this order, and asks for the first few.
#[inline]
pub fn queue(spans: impl Iterator<Item = Span>) {
    QUEUE.with_borrow_mut(|queue| {
        let places = queue.spans.iter_mut().zip(spans);
        queue.count = places.map(|(place, span)| *place = span).count();
        (queue.unread, queue.next) = (0, 0);
    });
    (0..LEAD).for_each(|_| fetch_next_queued());
}

/// To be called about once for each span that is read. Too few or too many calls cost only time.
#[inline(never)]
pub fn fetch_next_queued() {
    QUEUE.with_borrow_mut(|Queue { spans, next, count, .. }| {
        if let Some(span) = spans[..*count].get(*next) {
            span.fetch();
            *next += 1;
        }
    });
}

/// To be called before a span that may have been queued is read. Asks for the few that follow it.
///
/// Writes cannot count their spans: a vote, a repeat or a refusal reads none, and a `txn` reads some twice.
#[inline(never)]
pub fn fetch_beyond(first: Line) {
    QUEUE.with_borrow_mut(|Queue { spans, unread, next, count }| {
        let mut later = spans[*unread..*count].iter().take(MOST_SKIPPED);
        let Some(skipped) = later.position(|span| span.first == first) else { return };
        let reached = *unread + skipped;
        let (start, end) = (reached.max(*next), (reached + 1 + LEAD).min(*count));
        spans.get(start..end).unwrap_or_default().iter().for_each(|span| span.fetch());
        (*unread, *next) = (reached + 1, end.max(*next));
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lead_is_kept_if_spans_are_passed_over_or_read_twice() {
        let span =
            |number: usize| Span { first: std::ptr::without_provenance(number << 12), last: 0 };
        queue((0..10).map(span));
        let asked_for = [0, 0, 3, 77, 4, 9].map(|number| {
            fetch_beyond(span(number).first);
            QUEUE.with_borrow(|queue| queue.next)
        });
        assert_eq!(asked_for, [1 + LEAD, 1 + LEAD, 4 + LEAD, 4 + LEAD, 5 + LEAD, 10]);
    }
}
