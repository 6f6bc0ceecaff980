//! Where the other nodes live.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Wake};

use foldhash::HashMap;
use gridlog_protocol::{Membership, NodeId};

use super::poller::Waker;
use crate::names::Names;

pub enum Lookup {
    At(SocketAddr),
    /// The first answer for its host name is on its way.
    Pending,
    Nowhere,
}

pub struct AddressBook {
    entries: HashMap<NodeId, Entry>,
    names: Names,
    answers: Arc<Answers>,
}

struct Entry {
    name: String,
    address: String,
    is_in_another_zone: bool,
}

/// Tells the endpoint that a pending lookup has ended.
struct Answers {
    has_any: AtomicBool,
    endpoint: Waker,
}

impl Wake for Answers {
    fn wake(self: Arc<Self>) {
        self.has_any.store(true, Ordering::Release);
        self.endpoint.wake();
    }
}

impl AddressBook {
    pub fn new(endpoint: Waker) -> AddressBook {
        let answers = Arc::new(Answers { has_any: AtomicBool::new(false), endpoint });
        AddressBook { entries: HashMap::default(), names: Names::system().clone(), answers }
    }

    pub fn update(&mut self, me: NodeId, membership: &Membership) {
        let own_zone = membership.nodes.get(&me).map(|member| &member.zone);
        let entries = membership.nodes.iter().map(|(&id, member)| {
            // A peer that is first dialled in a failover may find the name service down as well.
            if self.entries.get(&id).is_none_or(|known| known.address != member.address) {
                self.names.prefetch(&member.address);
            }
            (
                id,
                Entry {
                    name: member.name.clone(),
                    address: member.address.clone(),
                    is_in_another_zone: own_zone.is_some_and(|own| *own != member.zone),
                },
            )
        });
        self.entries = entries.collect();
    }

    pub fn name(&self, node: NodeId) -> Option<&str> {
        self.entries.get(&node).map(|entry| entry.name.as_str())
    }

    pub fn is_in_another_zone(&self, node: NodeId) -> bool {
        self.entries.get(&node).is_some_and(|entry| entry.is_in_another_zone)
    }

    /// Never blocks. A host with several addresses has them tried in turn, by `attempt`.
    pub fn look_up(&self, node: NodeId, attempt: u32) -> Lookup {
        let Some(entry) = self.entries.get(&node) else { return Lookup::Nowhere };
        match self.names.poll(&entry.address, &self.answers.clone().into()) {
            Poll::Pending => Lookup::Pending,
            Poll::Ready(Err(_)) => Lookup::Nowhere,
            Poll::Ready(Ok(found)) => Lookup::At(found[attempt as usize % found.len()]),
        }
    }

    /// Whether any pending lookup has ended since the last call.
    pub fn take_news(&self) -> bool {
        let has_any = &self.answers.has_any;
        has_any.load(Ordering::Relaxed) && has_any.swap(false, Ordering::Acquire)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use gridlog_protocol::testing::proxies;

    use super::*;
    use crate::endpoint::poller::Poller;
    use crate::names::tests::finish_and_age;

    /// Otherwise each change would cost the name service as many lookups as the members, squared.
    #[test]
    fn a_change_of_membership_looks_up_only_the_new_members() {
        let (record, lookups) = mpsc::channel();
        let names = Names::new(move |host| {
            record.send(host.to_owned()).unwrap();
            Ok(vec!["10.0.0.1:0".parse().unwrap()])
        });
        let mut book = AddressBook { names, ..AddressBook::new(Poller::new().unwrap().waker()) };
        for count in [1, 2] {
            book.update(NodeId(1), &proxies(count).membership);
            (1..=count).for_each(|id| finish_and_age(&book.names, &format!("p{id}")));
        }
        assert_eq!(Vec::from_iter(lookups.try_iter()), ["p1", "p2"]);
    }
}
