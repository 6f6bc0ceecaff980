//! The copies of one value that have been sent to acceptors which have yet to vote.
//!
//! On a thin link a second copy would only queue behind the first, and delay all that follows. So
//! where [that may happen](Context::may_pile_up), a repeat waits until the last copy has left the
//! link, and the acceptor has had time to vote.

use std::collections::BTreeMap;

use crate::peers::Pool;
use crate::{Context, Mark, NodeId, Time, timeouts};

pub(super) struct Copies {
    bytes: usize,
    latest: BTreeMap<NodeId, Copy>,
}

struct Copy {
    place: Place,
    /// Whether a repeat is waiting for it.
    is_owed: bool,
    /// Whether the link has broken since the first copy was sent.
    has_broken: bool,
}

#[derive(Clone, Copy)]
enum Place {
    OnLink(Mark),
    /// It had arrived, or was lost, by this time.
    Gone(Time),
}

impl Copies {
    pub fn of_size(bytes: usize) -> Copies {
        Copies { bytes, latest: BTreeMap::new() }
    }

    pub fn on_sent(&mut self, acceptor: NodeId, cx: &mut Context) {
        let has_broken = self.latest.get(&acceptor).is_some_and(|copy| copy.has_broken);
        let copy = Copy { place: Place::OnLink(cx.mark()), is_owed: false, has_broken };
        self.latest.insert(acceptor, copy);
    }

    pub fn on_vote(&mut self, acceptor: NodeId) {
        self.latest.remove(&acceptor);
    }

    pub fn on_link_down(&mut self, acceptor: NodeId) {
        self.latest.entry(acceptor).and_modify(|copy| copy.has_broken = true);
    }

    /// Says whether a copy for `acceptor` must wait. If so, [`Self::due`] names it later.
    pub fn defer(&mut self, acceptor: NodeId, cx: &Context) -> bool {
        let copy = self.latest.get_mut(&acceptor).filter(|_| cx.may_pile_up(acceptor, self.bytes));
        copy.map(|copy| copy.is_owed = true).is_some()
    }

    /// The acceptors whose deferred copies may now be sent.
    pub fn due(&mut self, acceptors: &Pool, cx: &mut Context) -> Vec<NodeId> {
        let mut due = Vec::new();
        for (&acceptor, copy) in self.latest.iter_mut().filter(|(_, copy)| copy.is_owed) {
            if matches!(copy.place, Place::OnLink(mark) if cx.has_passed(acceptor, mark)) {
                copy.place = Place::Gone(cx.now);
            }
            let wait = timeouts::voting_margin(cx) + acceptors.backlog(acceptor) * 2;
            if matches!(copy.place, Place::Gone(at) if cx.due(at + wait)) {
                due.push(acceptor);
            }
        }
        due
    }

    /// Whether a copy is still crossing a link that is slow, and has not broken.
    pub fn are_in_transit(&self, cx: &mut Context) -> bool {
        self.latest.iter().any(|(&acceptor, copy)| {
            !copy.has_broken
                && cx.may_pile_up(acceptor, self.bytes)
                && matches!(copy.place, Place::OnLink(mark) if cx.is_held_up(acceptor, mark))
        })
    }
}
