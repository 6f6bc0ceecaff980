//! Links between the members of one process. A message passes by value, with no encoding, TLS or socket.
//!
//! They promise no more than a socket does. Each sender has a queue of each class to each sibling. Its
//! bytes count towards the sender's budget for that class, and a message that does not fit is dropped.
//! Nothing leaves before the round's [`flush`](Endpoint::flush).

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use gridlog_protocol::wire::message::Envelope;
use gridlog_protocol::wire::trust::Trust;
use gridlog_protocol::{NodeId, codec};

use super::{Endpoint, Handler, Waker};
use crate::handshake::Class;

const CLASSES: [Class; 2] = [Class::Urgent, Class::Bulky];
/// A round takes about this much from each queue, so that one sibling cannot keep it from the others.
const BYTES_PER_ROUND: usize = 1 << 20;

/// Where the endpoints of one process find each other.
#[derive(Clone, Default)]
pub struct Siblings(Arc<Mutex<Vec<Resident>>>);

struct Resident {
    node: NodeId,
    name: Arc<str>,
    waker: Waker,
    changes: Sender<Change>,
}

enum Change {
    Joined(Sibling),
    Left(NodeId),
}

/// One endpoint's ends of its links. Dropping it tells the siblings.
pub struct SiblingLinks {
    me: NodeId,
    all: Siblings,
    changes: Receiver<Change>,
    siblings: Vec<Sibling>,
}

struct Sibling {
    node: NodeId,
    name: Arc<str>,
    waker: Waker,
    /// What this round has sent. These three are indexed by class.
    staged: [Vec<Parcel>; 2],
    outgoing: Arc<[Queue; 2]>,
    incoming: Arc<[Queue; 2]>,
}

struct Parcel {
    envelope: Envelope,
    bytes: usize,
}

#[derive(Default)]
struct Queue {
    parcels: Mutex<VecDeque<Parcel>>,
    /// Of those, and of the sender's staged ones.
    bytes: AtomicUsize,
}

impl Queue {
    /// Takes parcels until they come to `most_bytes`, and says whether any are left.
    fn take(&self, most_bytes: usize, taken: &mut Vec<Envelope>) -> bool {
        let (mut parcels, mut bytes) = (lock(&self.parcels), 0);
        while let Some(parcel) = parcels.pop_front_if(|_| bytes < most_bytes) {
            bytes += parcel.bytes;
            taken.push(parcel.envelope);
        }
        self.bytes.fetch_sub(bytes, Relaxed);
        !parcels.is_empty()
    }
}

impl Resident {
    fn tell(&self, change: Change) {
        _ = self.changes.send(change);
        self.waker.wake();
    }

    fn as_sibling(&self, outgoing: &Arc<[Queue; 2]>, incoming: &Arc<[Queue; 2]>) -> Sibling {
        Sibling {
            node: self.node,
            name: self.name.clone(),
            waker: self.waker.clone(),
            staged: Default::default(),
            outgoing: outgoing.clone(),
            incoming: incoming.clone(),
        }
    }
}

impl Sibling {
    /// Says whether it has sent more.
    fn deliver(&self, most_bytes: usize, handler: &mut impl Handler, count: &mut u64) -> bool {
        let (mut taken, mut has_more) = (Vec::new(), false);
        self.incoming.iter().for_each(|queue| has_more |= queue.take(most_bytes, &mut taken));
        *count += taken.len() as u64;
        for envelope in taken {
            let allowed = match handler.trust_in(self.node, Some(&self.name)) {
                Trust::Server => Some(envelope),
                // As much of it as would have been decoded.
                trust => trust.take(&mut &codec::encode(&envelope)[..]).ok().flatten(),
            };
            match allowed {
                Some(envelope) => handler.on_message(self.node, envelope),
                None => handler.on_message_denied(),
            }
        }
        has_more
    }
}

impl SiblingLinks {
    pub fn queued_bytes(&self, class: Class) -> usize {
        self.siblings.iter().map(|it| it.outgoing[class as usize].bytes.load(Relaxed)).sum()
    }

    pub fn flush(&mut self) {
        for sibling in
            self.siblings.iter_mut().filter(|it| it.staged.iter().any(|it| !it.is_empty()))
        {
            for class in CLASSES.map(|it| it as usize) {
                lock(&sibling.outgoing[class].parcels).extend(sibling.staged[class].drain(..));
            }
            sibling.waker.wake();
        }
    }

    /// Says whether there is more to receive.
    pub fn receive(&mut self, handler: &mut impl Handler, count: &mut u64) -> bool {
        for change in self.changes.try_iter() {
            match change {
                Change::Joined(sibling) => self.siblings.push(sibling),
                Change::Left(node) => {
                    // Its last messages may hand over its work.
                    for gone in self.siblings.extract_if(.., |it| it.node == node) {
                        gone.deliver(usize::MAX, handler, count);
                    }
                    handler.on_link_down(node);
                }
            }
        }
        let deliver =
            |has_more, it: &Sibling| it.deliver(BYTES_PER_ROUND, handler, count) | has_more;
        self.siblings.iter().fold(false, deliver)
    }
}

impl Drop for SiblingLinks {
    fn drop(&mut self) {
        let mut residents = lock(&self.all.0);
        residents.retain(|it| it.node != self.me);
        residents.iter().for_each(|it| it.tell(Change::Left(self.me)));
    }
}

impl Endpoint {
    /// From now on, messages to and from the others in `all` pass by value. `name` is this member's.
    pub fn join(&mut self, all: &Siblings, name: &str) {
        let ((sender, changes), me) = (mpsc::channel(), self.me.node);
        let own = Resident { node: me, name: name.into(), waker: self.waker(), changes: sender };
        let mut residents = lock(&all.0);
        assert!(residents.iter().all(|it| it.node != me), "a member runs once in a process");
        let introduce = |other: &Resident| {
            let (outgoing, incoming) = (Arc::default(), Arc::default());
            other.tell(Change::Joined(own.as_sibling(&incoming, &outgoing)));
            other.as_sibling(&outgoing, &incoming)
        };
        let siblings = residents.iter().map(introduce).collect();
        residents.push(own);
        self.sibling_links = Some(SiblingLinks { me, all: all.clone(), changes, siblings });
    }

    /// As [`send`](Self::send), but a sibling is given the message itself.
    #[inline]
    pub fn pass(&mut self, to: NodeId, envelope: Envelope) {
        let mut siblings = self.sibling_links.iter().flat_map(|links| &links.siblings);
        let Some(index) = siblings.position(|it| it.node == to) else {
            return self.send(to, &envelope);
        };
        let class = Class::of(&envelope.message);
        let held = self.sibling(index).outgoing[class as usize].bytes.load(Relaxed);
        if !self.admit_message(class, held, usize::MAX) {
            return;
        }
        let bytes = size_of::<Parcel>() + codec::encoded_bytes(&envelope);
        let sibling = self.sibling(index);
        sibling.outgoing[class as usize].bytes.fetch_add(bytes, Relaxed);
        sibling.staged[class as usize].push(Parcel { envelope, bytes });
        self.count_queued(class, bytes);
    }

    fn sibling(&mut self, index: usize) -> &mut Sibling {
        &mut self.sibling_links.as_mut().expect("it has a sibling").siblings[index]
    }
}

/// No update can be left half done, and a panic ends the process.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
