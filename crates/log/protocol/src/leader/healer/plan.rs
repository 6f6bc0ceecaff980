//! Decides which repairs a membership needs. It is a pure function of that and the roll call.
//!
//! These limits keep repairs from making things worse. None is needed for agreement, since every
//! repair is vetted and carried out like an operator's change.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::roll_call::{CALLS_PER_ABSENCE, RollCall, STEADY_CALLS};
use crate::membership::{Domain, FaultSet, FaultSets, Flag, Repair};
use crate::{Membership, NodeId, Role};

/// At most one shard in this many is rebuilt at a time, or [`LEAST_REBUILDS`] if that is more.
const SHARDS_PER_REBUILD: usize = 10;
const LEAST_REBUILDS: usize = 2;
/// Machines of one model differ a little in their memory, so a spare may lack one part in this many.
const MEMORY_TOLERANCE_PARTS: u64 = 50;
/// Something in a shard may end every node that copies it. That may cost a replica this many spares.
const MOST_LOST_SUCCESSORS: u32 = 3;

/// A repair, or the reason why one that is needed cannot be made.
pub type Proposal = Result<Repair, String>;

pub struct Plan<'a> {
    pub now: &'a Membership,
    pub sets: FaultSets,
    pub roll: &'a RollCall,
    /// How many attempts to seat this spare have failed in this epoch.
    pub failures: &'a dyn Fn(NodeId) -> u32,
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
        let in_use = self.now.placement.shards();
        let is_copy = |node| !self.roll.is_absent(node) && !self.roll.is_lagging(node);
        let (sound, short): (Vec<_>, Vec<_>) = (self.now.copy_rules().into_iter())
            .partition(|(shard, rule)| rule.saved_by_enough(is_copy) || !in_use.contains(shard));
        let mut all = Vec::new();
        // Any other change would keep the dead seat, and a second acceptor's crash could then stop the log.
        all.extend(self.mend_grid());
        all.extend(short.iter().filter_map(|(_, it)| self.rebuild(&it.replicas, true)));
        all.extend(self.grow());
        all.extend(self.now.replacements().filter_map(|(old, new)| self.removal(old, new)));
        all.extend(sound.iter().filter_map(|(_, it)| self.rebuild(&it.replicas, false)));
        all
    }

    /// A zone is down if over half of its hosts are absent. So wide a fault is likelier to be the
    /// network's than the machines', and repairs would only use up the spares.
    fn are_most_zones_down(&self) -> bool {
        let is_absent = |host: &FaultSet| {
            let called = Vec::from_iter(host.nodes.iter().filter(|&&it| self.roll.is_called(it)));
            Some((**called.first()?, called.iter().all(|&&it| self.roll.is_absent(it))))
        };
        let hosts = Vec::from_iter(self.sets.of_kind(Domain::Host).filter_map(is_absent));
        let zones = self.sets.of_kind(Domain::Zone).filter_map(|zone| {
            let here = hosts.iter().filter(|&&(node, _)| self.sets.is_surely_in(zone, node));
            let here = Vec::from_iter(here.map(|&(_, is_absent)| is_absent));
            (!here.is_empty()).then(|| are_most(&here))
        });
        let unzoned = hosts.iter().filter(|(node, _)| self.sets.unzoned().contains(node));
        are_most(&Vec::from_iter(zones.chain(unzoned.map(|&(_, is_absent)| is_absent))))
    }

    /// A shard is copied to one successor at a time. Neither a replaced replica nor its successor gets
    /// another while both are members. The shard's other replicas do, since the replaced one may not
    /// be removable until they have been rebuilt.
    ///
    /// Unless the shard `is_short` of copies, a replica that has yet to be started is left to the
    /// operator who added it, and a slow successor is waited for.
    fn rebuild(&self, replicas: &[NodeId], is_short: bool) -> Option<Proposal> {
        let pairs = || self.now.replacements().filter(|(old, _)| replicas.contains(old));
        let is_rebuilding = |&(_, new): &_| {
            let is_passed_over = is_short && self.is_slow(new);
            !(self.is_serving(new)
                || self.roll.is_absent(new)
                || self.is_stuck(new)
                || self.keeps_crashing(new)
                || is_passed_over)
        };
        if pairs().any(|pair| is_rebuilding(&pair)) {
            return None;
        }
        let is_gone = |it| match is_short {
            true => self.roll.is_absent(it),
            false => self.roll.missed(it) >= self.calls_to_rebuild && !self.is_unstarted(it),
        };
        let is_paired = |it| pairs().any(|(old, new)| it == old || it == new);
        let mut gone = replicas.iter().copied().filter(|&it| is_gone(it) && !is_paired(it));
        let Some(name) = gone.clone().next().map(|it| self.now.name_of(it)) else {
            let (old, new) =
                pairs().find(|&(old, new)| is_gone(old) && self.roll.is_absent(new))?;
            let [old, new] = [old, new].map(|it| self.now.name_of(it));
            return Some(Err(format!("{old} is not rebuilt: its successor {new} is absent too")));
        };
        let obstacle = |why: &str| Some(Err(format!("{name} is not rebuilt: {why}")));
        if self.differ(replicas) {
            return obstacle("the shard's replicas differ");
        }
        // If a command ends every replica that runs it, each successor would end too.
        if !replicas.iter().any(|&it| self.is_serving(it)) {
            return obstacle("no replica of its shard serves");
        }
        let most = LEAST_REBUILDS.max(self.now.shards().len() / SHARDS_PER_REBUILD);
        if self.now.replacements().filter(is_rebuilding).count() >= most {
            return obstacle(&format!("{most} other shards are being rebuilt"));
        }
        let repair = gone.find_map(|old| {
            Some(Ok(Repair::Rebuild { old, spare: self.blank_for(old, replicas)? }))
        });
        repair.or_else(|| obstacle("no spare with enough memory answers in a suitable zone"))
    }

    /// An old replica goes once its successor serves and has saved the shard. A successor that has
    /// failed goes once the old one serves again, or another spare could take its place.
    ///
    /// Neither goes while the shard's replicas differ. One that is outvoted may be the only one that
    /// is right, since the others may have been copied from each other.
    fn removal(&self, old: NodeId, new: NodeId) -> Option<Proposal> {
        let [old_name, new_name] = [old, new].map(|it| self.now.name_of(it));
        let obstacle = |why: &str| Some(Err(format!("{old_name} is not removed: {why}")));
        let replicas = Vec::from_iter(self.now.replicas_of(self.now.nodes[&old].shard?));
        if self.differ(&replicas) {
            return obstacle("the shard's replicas differ");
        }
        if self.is_serving(new) && self.roll.calls_saving(new) > 0 {
            if self.now.nodes[&old].roles.len() > 1 {
                return obstacle("it has other roles too, so use `gridlog member replace`");
            }
            // One that has just returned has yet to compare its state with the others'.
            let is_judged = self.roll.is_absent(old)
                || self.is_serving(old) && self.roll.calls_saving(old) >= STEADY_CALLS
                || self.roll.calls_without_saving(old) >= self.calls_to_rebuild;
            return is_judged.then_some(Ok(Repair::Remove(old)));
        }
        let unsaved = self.roll.calls_serving_unsaved(new);
        let has_failed = self.is_stuck(new)
            || self.keeps_crashing(new)
            || self.roll.missed(new).max(unsaved) >= self.calls_to_rebuild;
        let others = Vec::from_iter(replicas.into_iter().filter(|&it| it != new));
        if has_failed
            && !self.is_serving(old)
            && self.roll.lost_successors(old) + 1 >= MOST_LOST_SUCCESSORS
        {
            return obstacle(&format!(
                "{MOST_LOST_SUCCESSORS} successors have failed, so no other spare is tried until you \
                 mend or remove {new_name}"
            ));
        }
        if has_failed && (self.is_serving(old) || self.blank_for(old, &others).is_some()) {
            return Some(Ok(Repair::Remove(new)));
        }
        if self.is_stuck(new) || unsaved >= CALLS_PER_ABSENCE {
            return obstacle(&format!(
                "the disk of its successor {new_name} is too full or too slow, or its link is bad"
            ));
        }
        if self.roll.calls_in_crash_loop(new) > 0 {
            return obstacle(&format!("its successor {new_name} keeps restarting; see its log"));
        }
        if self.is_slow(new) && !self.roll.is_absent(new) {
            return obstacle(&format!("its successor {new_name} is slow to copy the shard"));
        }
        None
    }

    /// The best blank node to take the place of `old` among its shard's `replicas`, if any serves.
    fn blank_for(&self, old: NodeId, replicas: &[NodeId]) -> Option<NodeId> {
        // A shard goes by the smallest of its replicas' limits.
        let limit_of = |&it: &NodeId| Some(self.roll.word(it)?.state_limit_bytes);
        let serving = replicas.iter().filter(|&&it| self.is_serving(it));
        let limit_bytes = serving.filter_map(limit_of).min()?;
        let least_bytes = limit_bytes - limit_bytes / MEMORY_TOLERANCE_PARTS;
        let blanks = self.now.nodes.iter().filter(|(_, it)| it.is_blank()).map(|(&id, _)| id);
        let roomy = blanks.filter(|it| limit_of(it).is_some_and(|bytes| bytes >= least_bytes));
        let fit = roomy.filter(|&it| self.sets.may_replace(it, old, replicas));
        fit.min_by_key(|&it| self.distance(it, &[old]))
    }

    /// Passing a seat keeps all the grid's copies, so it comes before shrinking.
    fn mend_grid(&self) -> Vec<Proposal> {
        let mut all = Vec::new();
        for column in &self.now.grid.columns {
            for old in column.iter().copied().filter(|&it| self.is_overdue(it)) {
                let spares = self.spares_for(old, |it| self.sets.may_replace(it, old, column));
                if spares.is_empty() {
                    all.push(Err(format!(
                        "no spare acceptor answers in a zone that could take the seat of {}",
                        self.now.name_of(old)
                    )));
                }
                all.extend(spares.into_iter().map(|spare| Ok(Repair::PassSeat { old, spare })));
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
            let worth = |&it: &NodeId| (self.is_voter(it), self.distance(it, &absent));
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
        let places = self.now.grid.columns.iter().zip(&self.now.healing.unseated);
        let choices = places
            .map(|(column, &old)| self.spares_for(old, |it| self.sets.may_grow(it, old, column)));
        let choices = Vec::from_iter(choices);
        let mut chosen = vec![None; choices.len()];
        if !(0..choices.len()).all(|it| assign(it, &choices, &mut chosen, &mut BTreeSet::new())) {
            return obstacle(
                "grows when each column has a spare where its acceptor was, or in a third zone",
            );
        }
        Some(Ok(Repair::Grow(chosen.into_iter().flatten().collect())))
    }

    /// The spares that `suit` the place that `old` has or had, the best first.
    fn spares_for(&self, old: NodeId, suit: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let seated = Vec::from_iter(self.now.grid.acceptors());
        let is_fit =
            |&it: &NodeId| !seated.contains(&it) && self.roll.word(it).is_some() && suit(it);
        let mut spares = Vec::from_iter(self.now.with_role(Role::Acceptor).filter(is_fit));
        spares.sort_by_cached_key(|&it| {
            let [_, seats_on_its_host] = self.sets.crowding(it, &seated);
            let is_kept = self.now.is_shrunk() && self.now.healing.unseated.contains(&it);
            ((self.failures)(it), it != old, is_kept, seats_on_its_host)
        });
        spares
    }

    /// Least for a node on the host of one of the `others`, and then for one in their zone.
    fn distance(&self, node: NodeId, others: &[NodeId]) -> impl Ord + use<> {
        Reverse(self.sets.crowding(node, others).map(|count| count > 0))
    }

    fn differ(&self, replicas: &[NodeId]) -> bool {
        replicas
            .iter()
            .any(|&it| self.now.has_flag(it, Flag::Diverged) || self.roll.has_diverged(it))
    }

    fn is_unstarted(&self, replica: NodeId) -> bool {
        // Before format 5 there are no flags, and only the roll call remembers.
        (self.now.has_flag(replica, Flag::Unstarted) || self.roll.is_newcomer(replica))
            && self.roll.calls_known(replica) == 0
    }

    fn is_slow(&self, successor: NodeId) -> bool {
        self.roll.calls_without_saving(successor) >= self.calls_to_rebuild
    }

    fn is_stuck(&self, replica: NodeId) -> bool {
        self.roll.word(replica).is_some_and(|word| word.state_limit_bytes == 0)
    }

    fn keeps_crashing(&self, successor: NodeId) -> bool {
        self.roll.calls_in_crash_loop(successor) >= self.calls_to_rebuild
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

fn are_most(flags: &[bool]) -> bool {
    flags.len() < 2 * flags.iter().filter(|&&flag| flag).count()
}

/// Gives `column` one of its `choices`. If all are taken, it finds another for a column that has one,
/// along an augmenting path through spares that have not been `tried`.
fn assign(
    column: usize,
    choices: &[Vec<NodeId>],
    chosen: &mut [Option<NodeId>],
    tried: &mut BTreeSet<NodeId>,
) -> bool {
    let mut own = choices[column].iter().copied();
    let spare = own.clone().find(|&it| !chosen.contains(&Some(it))).or_else(|| {
        own.find(|&spare| {
            let holder = chosen.iter().position(|&it| it == Some(spare));
            tried.insert(spare) && holder.is_some_and(|it| assign(it, choices, chosen, tried))
        })
    });
    chosen[column] = spare.or(chosen[column]);
    spare.is_some()
}
