//! The one definition of which nodes may fail together.
//!
//! A **fault set** is a host, or a zone with every node on its hosts. So a node is in the zone of
//! its host whatever its own label says. A host without a zone may be in any, and counts in all.
//!
//! Trimming, the healer, the guards of the operator's commands, `init` and `health` all use these sets.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv6Addr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Member, Membership, NodeId, Role};

/// A kind of thing that may be lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Domain {
    Node,
    Host,
    Zone,
}

/// Stands for a machine until it is next started, under whatever name it is called.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HostId(u64);

impl HostId {
    /// `description` is any text that tells the machine from all others.
    pub fn of(description: &str) -> HostId {
        HostId(xxh3_64(description.as_bytes()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FaultSet {
    pub domain: Domain,
    /// As the first of its nodes spells it.
    pub name: String,
    pub nodes: BTreeSet<NodeId>,
}

/// All the fault sets of one membership. Every node is in exactly one host.
#[derive(Clone, Debug, Default)]
pub struct FaultSets {
    /// The hosts, and then the zones.
    sets: Vec<FaultSet>,
    /// For each node, the indices of its sets, in order.
    of_node: BTreeMap<NodeId, Vec<usize>>,
    unzoned: BTreeSet<NodeId>,
    servers: BTreeSet<NodeId>,
    /// The acceptors and replicas.
    stores: BTreeSet<NodeId>,
}

/// What all the spellings of one host have in common.
pub fn host_key(host: &str) -> String {
    let in_brackets = host.strip_prefix('[').and_then(|it| it.strip_suffix(']'));
    match in_brackets.and_then(|it| it.parse::<Ipv6Addr>().ok()) {
        Some(address) => address.to_canonical().to_string(),
        None => host.trim_end_matches('.').to_lowercase(),
    }
}

/// What all the spellings of one zone have in common.
pub fn zone_key(zone: &str) -> String {
    zone.trim().to_lowercase().replace(['_', ' '], "-")
}

impl Membership {
    /// What all the names of the machine `host` have in common.
    pub fn machine_key(&self, host: &str) -> String {
        let key = host_key(host);
        let key = if key == "localhost" { "127.0.0.1".into() } else { key };
        self.aliases.get(&key).cloned().unwrap_or(key)
    }

    /// Counts `joined`, under all its names, as the machine `kept`.
    pub fn join_hosts(&mut self, kept: &str, joined: &str) {
        let (kept, joined) = (self.machine_key(kept), self.machine_key(joined));
        if kept != joined {
            let its_names = self.aliases.values_mut().filter(|it| **it == joined);
            its_names.for_each(|it| it.clone_from(&kept));
            self.aliases.insert(joined, kept);
        }
    }

    /// This reads every member, so a caller that asks many questions keeps the result.
    pub fn fault_sets(&self) -> FaultSets {
        let empty = |domain, name: &str| FaultSet { domain, name: name.into(), nodes: [].into() };
        let mut hosts = BTreeMap::new();
        for (&id, member) in &self.nodes {
            let host = hosts.entry(self.machine_key(member.host()));
            host.or_insert_with(|| empty(Domain::Host, member.host())).nodes.insert(id);
        }
        let is_server = |(&id, member): (_, &Member)| member.is_trusted().then_some(id);
        let servers = BTreeSet::from_iter(self.nodes.iter().filter_map(is_server));
        // A cluster on one machine is a rehearsal, in which each node is only in the zone of its label.
        let is_one_machine = hosts.values().any(|it| it.nodes.is_superset(&servers));
        let places: Vec<BTreeSet<_>> = match is_one_machine {
            true => self.nodes.keys().map(|&id| [id].into()).collect(),
            false => hosts.values().map(|it| it.nodes.clone()).collect(),
        };
        let (mut zones, mut unzoned) = (BTreeMap::new(), BTreeSet::new());
        for nodes in &places {
            let labels = nodes.iter().map(|id| &self.nodes[id].zone).filter(|it| !it.is_empty());
            let labels = BTreeSet::from_iter(labels);
            if labels.is_empty() {
                unzoned.extend(nodes);
            }
            for label in labels {
                let zone = zones.entry(zone_key(label));
                zone.or_insert_with(|| empty(Domain::Zone, label)).nodes.extend(nodes);
            }
        }
        if !is_one_machine {
            zones.values_mut().for_each(|zone| zone.nodes.extend(&unzoned));
        }

        let sets = Vec::from_iter(hosts.into_values().chain(zones.into_values()));
        let mut of_node = BTreeMap::<_, Vec<_>>::new();
        for (index, set) in sets.iter().enumerate() {
            set.nodes.iter().for_each(|&node| of_node.entry(node).or_default().push(index));
        }
        let stores = self.with_role(Role::Acceptor).chain(self.with_role(Role::Replica)).collect();
        FaultSets { sets, of_node, unzoned, servers, stores }
    }
}

impl FaultSet {
    pub fn has(&self, node: NodeId) -> bool {
        self.nodes.contains(&node)
    }
}

impl FaultSets {
    pub fn iter(&self) -> impl Iterator<Item = &FaultSet> {
        self.sets.iter()
    }

    pub fn of_kind(&self, domain: Domain) -> impl Iterator<Item = &FaultSet> {
        self.iter().filter(move |set| set.domain == domain)
    }

    /// The node's host, and then its zones. A former member is in none.
    pub fn with(&self, node: NodeId) -> impl Iterator<Item = &FaultSet> {
        self.of_node.get(&node).into_iter().flatten().map(|&index| &self.sets[index])
    }

    /// The nodes on hosts without a zone. Every zone has them, unless the cluster is on one machine.
    pub fn unzoned(&self) -> &BTreeSet<NodeId> {
        &self.unzoned
    }

    /// Whether `node` is known to be in `set`, and is not counted there only for want of a zone.
    pub fn is_surely_in(&self, set: &FaultSet, node: NodeId) -> bool {
        set.has(node) && (set.domain != Domain::Zone || !self.unzoned.contains(&node))
    }

    /// Whether `set` has every server, so that the cluster has nowhere else to put a copy.
    pub fn is_whole_cluster(&self, set: &FaultSet) -> bool {
        set.nodes.is_superset(&self.servers)
    }

    pub fn is_one_machine(&self) -> bool {
        self.of_kind(Domain::Host).any(|host| self.is_whole_cluster(host))
    }

    /// Whether `spare` may take the place that `old` has or had in `group`, which is a column or a
    /// shard's replicas. No fault set may gain a member of the group, unless it has none.
    pub fn may_replace(&self, spare: NodeId, old: NodeId, group: &[NodeId]) -> bool {
        let are_both_unzoned = [spare, old].iter().all(|it| self.unzoned.contains(it));
        self.with(spare).all(|set| {
            let loses_one = self.is_surely_in(set, old) || are_both_unzoned && set.has(old);
            let has_another = group.iter().any(|&it| it != old && set.has(it));
            loses_one || !has_another || self.is_whole_cluster(set)
        })
    }

    /// Whether `spare` may be the third of a shrunk `column`, which has left the place of `unseated`.
    ///
    /// A second seat in one place is a write quorum. The unseated acceptor may have moved, so that it is
    /// there now proves nothing. So no host gets a second seat, and a zone only if no third holds data.
    pub fn may_grow(&self, spare: NodeId, unseated: NodeId, column: &[NodeId]) -> bool {
        let has_data = |set: &&FaultSet| self.stores.iter().any(|&it| self.is_surely_in(set, it));
        let zones = self.of_kind(Domain::Zone).filter(has_data).count();
        let may_be_shared = |set: &FaultSet| {
            self.is_whole_cluster(set) || set.domain == Domain::Zone && zones <= column.len()
        };
        let mut shared = self.with(spare).filter(|set| column.iter().any(|&it| set.has(it)));
        self.may_replace(spare, unseated, column) && shared.all(may_be_shared)
    }

    /// How many of the `others` share a zone with `node`, and how many share its host.
    pub fn crowding(&self, node: NodeId, others: &[NodeId]) -> [usize; 2] {
        [Domain::Zone, Domain::Host].map(|domain| {
            let sets = self.with(node).filter(|set| set.domain == domain);
            sets.map(|set| others.iter().filter(|&&it| set.has(it)).count()).max().unwrap_or(0)
        })
    }
}
