//! Decides which repairs a membership needs. It is a pure function of that and the roll call.
//!
//! These limits keep repairs from making things worse. None is needed for agreement, since every
//! repair is vetted and carried out like an operator's change.

use std::collections::BTreeMap;

use super::roll_call::{CALLS_PER_ABSENCE, RollCall};
use crate::membership::Repair;
use crate::{Membership, NodeId, Role};

/// At most one shard in this many is rebuilt at a time, or [`LEAST_REBUILDS`] if that is more.
const SHARDS_PER_REBUILD: usize = 10;
const LEAST_REBUILDS: usize = 2;
/// Machines of one model differ a little in their memory, so a spare may lack one part in this many.
const MEMORY_TOLERANCE_PARTS: u64 = 50;

/// A repair, or the reason why one that is needed cannot be made.
pub type Proposal = Result<Repair, String>;

pub struct Plan<'a> {
    pub now: &'a Membership,
    pub roll: &'a RollCall,
    /// How many roll calls an acceptor must miss to lose its seat.
    pub calls_to_unseat: u64,
    /// How many a replica must miss to be replaced, if the log can be trimmed without it.
    pub calls_to_rebuild: u64,
}

impl Plan<'_> {
    /// The most urgent first.
    pub fn proposals(&self) -> Vec<Proposal> {
        if self.are_most_zones_down() {
            let obstacle = Err("most zones are down, so no absent node is replaced".into());
            return self.grow().into_iter().chain([obstacle]).collect();
        }
        let shards = self.now.replicas_by_shard().into_values();
        let (sound, short): (Vec<_>, Vec<_>) =
            shards.partition(|it| self.now.saved_by_enough(it, |node| !self.roll.is_absent(node)));
        let mut all = Vec::new();
        all.extend(short.iter().filter_map(|it| self.rebuild(it, CALLS_PER_ABSENCE)));
        all.extend(self.mend_grid());
        all.extend(self.grow());
        all.extend(self.removals().map(Ok));
        all.extend(sound.iter().filter_map(|it| self.rebuild(it, self.calls_to_rebuild)));
        all
    }

    /// A zone is down if over half of its hosts are absent. So wide a fault is likelier to be the
    /// network's than the machines', and repairs would only use up the spares.
    fn are_most_zones_down(&self) -> bool {
        let mut zones = BTreeMap::<_, BTreeMap<_, bool>>::new();
        for (&id, member) in self.now.nodes.iter().filter(|(id, _)| self.roll.is_called(**id)) {
            let hosts = zones.entry(member.failure_domain()).or_default();
            *hosts.entry(member.host()).or_insert(true) &= self.roll.is_absent(id);
        }
        are_most(zones.values().map(|hosts| are_most(hosts.values().copied())))
    }

    /// A shard is copied to one successor at a time. Neither a replaced replica nor its successor gets
    /// another, so that whatever ends each successor cannot use up the spares. The shard's other
    /// replicas do, since the replaced one may not be removable until they have been rebuilt.
    fn rebuild(&self, replicas: &[NodeId], calls: u64) -> Option<Proposal> {
        let pairs = || self.now.replacements().filter(|(old, _)| replicas.contains(old));
        let is_rebuilding = |&(_, new): &_| !self.is_serving(new) && !self.roll.is_absent(new);
        if pairs().any(|pair| is_rebuilding(&pair)) {
            return None;
        }
        let is_gone = |it| self.roll.missed(it) >= calls;
        let is_paired = |it| pairs().any(|(old, new)| it == old || it == new);
        let mut gone = replicas.iter().copied().filter(|&it| is_gone(it) && !is_paired(it));
        let Some(name) = gone.clone().next().map(|it| self.now.name_of(it)) else {
            let (old, new) =
                pairs().find(|&(old, new)| is_gone(old) && self.roll.is_absent(new))?;
            let [old, new] = [old, new].map(|it| self.now.name_of(it));
            return Some(Err(format!("{old} is not rebuilt: its successor {new} is absent too")));
        };
        let obstacle = |why: &str| Some(Err(format!("{name} is not rebuilt: {why}")));
        let words = || replicas.iter().filter_map(|&node| self.roll.word(node));
        if words().any(|word| word.has_diverged) {
            return obstacle("the shard's replicas differ");
        }
        // If a command ends every replica that runs it, each successor would end too.
        let serving = words().filter(|word| word.is_serving);
        let Some(limit_bytes) = serving.map(|word| word.state_limit_bytes).min() else {
            return obstacle("no replica of its shard serves");
        };
        let most = LEAST_REBUILDS.max(self.now.shards().len() / SHARDS_PER_REBUILD);
        if self.now.replacements().filter(is_rebuilding).count() >= most {
            return obstacle(&format!("{most} other shards are being rebuilt"));
        }
        // A shard goes by the smallest of its replicas' limits.
        let least_bytes = limit_bytes - limit_bytes / MEMORY_TOLERANCE_PARTS;
        let has_room =
            |it| self.roll.word(it).is_some_and(|it| it.state_limit_bytes >= least_bytes);
        let repair = gone.find_map(|old| {
            let blanks = self.now.nodes.iter().filter(|(_, it)| it.is_blank()).map(|(&id, _)| id);
            let fit = blanks.filter(|&it| has_room(it) && self.now.may_replace(it, old, replicas));
            let spare = fit.min_by_key(|&it| !self.now.fails_with(it, &[old]))?;
            Some(Ok(Repair::Rebuild { old, spare }))
        });
        repair.or_else(|| obstacle("no spare with enough memory answers in a suitable zone"))
    }

    /// An old replica goes once its successor serves. A successor that has died goes once the old
    /// one serves again.
    fn removals(&self) -> impl Iterator<Item = Repair> {
        self.now.replacements().filter_map(|(old, new)| {
            let is_needless =
                self.roll.missed(new) >= self.calls_to_rebuild && self.is_serving(old);
            self.is_serving(new).then_some(old).or(is_needless.then_some(new)).map(Repair::Remove)
        })
    }

    /// Passing a seat keeps all the grid's copies, so it comes before shrinking.
    fn mend_grid(&self) -> Vec<Proposal> {
        let mut all = Vec::new();
        for column in &self.now.grid.columns {
            for old in column.iter().copied().filter(|&it| self.is_overdue(it)) {
                let fit = self.spares().filter(|&it| self.now.may_replace(it, old, column));
                let spare = fit.min_by_key(|&it| self.seats_on_host_of(it, &[]));
                all.push(spare.map(|spare| Repair::PassSeat { old, spare }).ok_or_else(|| {
                    let name = self.now.name_of(old);
                    format!(
                        "no spare acceptor answers in a zone that could take the seat of {name}"
                    )
                }));
            }
        }
        if !all.is_empty() && (self.now.grid.rows(), self.now.grid.write_quorum) == (3, 2) {
            all.push(self.shrink());
        }
        all
    }

    /// In a column of three voters, the one in an absent acceptor's zone leaves.
    fn shrink(&self) -> Proposal {
        let absent = Vec::from_iter(self.now.grid.acceptors().filter(|&it| self.is_overdue(it)));
        let leaver = |column: &Vec<NodeId>| {
            let worth = |&it: &NodeId| (self.is_voter(it), !self.now.fails_with(it, &absent));
            let leaver = column.iter().copied().min_by_key(worth)?;
            column.iter().all(|&it| it == leaver || self.is_voter(it)).then_some(leaver)
        };
        let leaving: Option<_> = self.now.grid.columns.iter().map(leaver).collect();
        let obstacle = "the grid cannot shrink until every column has two voters";
        leaving.map(Repair::Shrink).ok_or_else(|| obstacle.into())
    }

    fn grow(&self) -> Option<Proposal> {
        if !self.now.is_shrunk() {
            return None;
        }
        let obstacle = |why| Some(Err(format!("the grid has shrunk to two rows, and {why}")));
        if !self.now.grid.acceptors().all(|seat| self.is_voter(seat)) {
            return obstacle("cannot grow until all its acceptors vote");
        }
        let (unseated, mut chosen) = (&self.now.healing.unseated, Vec::new());
        for (column, &former) in self.now.grid.columns.iter().zip(unseated) {
            let is_fit = |&it: &NodeId| !self.now.fails_with(it, column) && !chosen.contains(&it);
            let cost = |&it: &NodeId| {
                (it != former, unseated.contains(&it), self.seats_on_host_of(it, &chosen))
            };
            match self.spares().filter(is_fit).min_by_key(cost) {
                Some(spare) => chosen.push(spare),
                None => return obstacle("grows when a third zone has an acceptor for each column"),
            }
        }
        Some(Ok(Repair::Grow(chosen)))
    }

    fn spares(&self) -> impl Iterator<Item = NodeId> {
        let answering =
            self.now.with_role(Role::Acceptor).filter(|&it| self.roll.word(it).is_some());
        answering.filter(|&it| self.now.grid.column_of(it).is_none())
    }

    fn seats_on_host_of(&self, node: NodeId, also_seated: &[NodeId]) -> usize {
        let host = |node: NodeId| self.now.nodes[&node].host();
        let seated = self.now.grid.acceptors().chain(also_seated.iter().copied());
        seated.filter(|&seat| host(seat) == host(node)).count()
    }

    fn is_overdue(&self, acceptor: NodeId) -> bool {
        self.roll.missed(acceptor) >= self.calls_to_unseat
    }

    fn is_voter(&self, node: NodeId) -> bool {
        self.roll.word(node).is_some_and(|word| word.is_voter)
    }

    fn is_serving(&self, node: NodeId) -> bool {
        self.roll.word(node).is_some_and(|word| word.is_serving)
    }
}

fn are_most(flags: impl ExactSizeIterator<Item = bool>) -> bool {
    flags.len() < 2 * flags.filter(|&flag| flag).count()
}
