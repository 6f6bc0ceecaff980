//! How often operations have left the fast path, which is one request to one partition.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use gridlog_metadata::api::Redirect;

const REDIRECTS: [Redirect; 13] = [
    Redirect::Misrouted,
    Redirect::NeedsHome,
    Redirect::NeedsHolders,
    Redirect::NeedsSplit,
    Redirect::SpansRanges,
    Redirect::Busy,
    Redirect::TableFull,
    Redirect::TooLarge,
    Redirect::KeepsTrash,
    Redirect::Moved,
    Redirect::Paused,
    Redirect::NeedsTrueCommand,
    Redirect::NeedsLockAt { depth: 1 },
];

/// Each operation counts at most once in each number, however many steps it takes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// The operations that got each kind of redirect, by its name, such as `misrouted`.
    pub redirected: BTreeMap<&'static str, u64>,
    /// The operations that were sent as transactions.
    pub transactions: u64,
    /// The operations that asked a home partition for routes.
    pub asked_for_routes: u64,
}

#[derive(Default)]
pub struct Counters([AtomicU64; REDIRECTS.len() + 2]);

#[derive(Clone, Copy)]
pub enum Event {
    Redirected(Redirect),
    Transaction,
    AskedForRoutes,
}

/// The events that one operation has been counted for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counted(u16);

impl Event {
    fn index(self) -> usize {
        match self {
            Event::Transaction => 0,
            Event::AskedForRoutes => 1,
            Event::Redirected(redirect) => {
                let is_same = |it| discriminant(it) == discriminant(&redirect);
                2 + REDIRECTS.iter().position(is_same).expect("every kind is listed")
            }
        }
    }
}

impl Counters {
    #[inline]
    pub fn count(&self, event: Event) {
        self.0[event.index()].fetch_add(1, Relaxed);
    }

    pub fn read(&self) -> Counts {
        let read = |event: Event| self.0[event.index()].load(Relaxed);
        Counts {
            redirected: REDIRECTS.map(|it| (it.into(), read(Event::Redirected(it)))).into(),
            transactions: read(Event::Transaction),
            asked_for_routes: read(Event::AskedForRoutes),
        }
    }
}

impl Counted {
    /// Returns whether the event is new.
    pub fn insert(&mut self, event: Event) -> bool {
        let before = self.0;
        self.0 |= 1 << event.index();
        self.0 != before
    }
}
