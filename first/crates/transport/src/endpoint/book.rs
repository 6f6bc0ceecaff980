//! Where the other nodes live.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use gridlog_protocol::{Membership, NodeId};

use super::resolver::{Resolved, Resolver};

/// A host name is looked up again when it is dialled and the last answer is older than this.
const FRESH: Duration = Duration::from_secs(1);

pub enum Lookup {
    At(SocketAddr),
    /// The first answer for its host name is on its way.
    Pending,
    Nowhere,
}

pub struct AddressBook {
    entries: HashMap<NodeId, Entry>,
    resolver: Resolver,
}

struct Entry {
    name: String,
    address: String,
    resolved: Vec<SocketAddr>,
    resolved_at: Option<Instant>,
    asking: bool,
}

impl AddressBook {
    pub fn new(resolver: Resolver) -> AddressBook {
        AddressBook { entries: HashMap::default(), resolver }
    }

    pub fn update(&mut self, membership: &Membership) {
        let unchanged = |id: &NodeId, entry: &mut Entry| {
            membership.nodes.get(id).is_some_and(|member| member.address == entry.address)
        };
        self.entries.retain(unchanged);
        for (&id, member) in &membership.nodes {
            self.entries.entry(id).or_insert_with(|| Entry {
                name: member.name.clone(),
                address: member.address.clone(),
                resolved: Vec::new(),
                resolved_at: None,
                asking: false,
            });
        }
    }

    pub fn name(&self, node: NodeId) -> Option<&str> {
        self.entries.get(&node).map(|entry| entry.name.as_str())
    }

    /// Never blocks. A host with several addresses has them tried in turn, by `attempt`.
    pub fn look_up(&mut self, node: NodeId, attempt: u32, now: Instant) -> Lookup {
        let Some(entry) = self.entries.get_mut(&node) else { return Lookup::Nowhere };
        if let Ok(literal) = entry.address.parse() {
            return Lookup::At(literal);
        }
        if !entry.asking && entry.resolved_at.is_none_or(|then| now > then + FRESH) {
            entry.asking = true;
            self.resolver.ask(node, &entry.address);
        }
        match entry.resolved.len() {
            0 if entry.resolved_at.is_none() => Lookup::Pending,
            0 => Lookup::Nowhere,
            count => Lookup::At(entry.resolved[attempt as usize % count]),
        }
    }

    /// Takes in the resolver's answers, and says whether there were any.
    pub fn collect(&mut self, now: Instant) -> bool {
        let mut any = false;
        while let Some(Resolved { node, address, outcome }) = self.resolver.answer() {
            any = true;
            let entry = self.entries.get_mut(&node).filter(|entry| entry.address == address);
            let Some(entry) = entry else { continue };
            match outcome {
                Ok(resolved) => entry.resolved = resolved,
                // An outage of the name service leaves the last answer standing.
                Err(error) => tracing::warn!(%address, %error, "cannot look up a node's host name"),
            }
            (entry.resolved_at, entry.asking) = (Some(now), false);
        }
        any
    }
}
