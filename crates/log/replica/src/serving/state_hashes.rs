//! Detects divergence by comparing state hashes with the other replicas of the shard.
//!
//! All replicas hash their state at the same slots and exchange their recent hashes. A replica
//! stops answering if a peer disagrees with it, unless a majority of the shard agrees with it.
//!
//! The verdict is kept on disk, since a restart brings the same state back. Even a majority can be
//! wrong, if one replica was rebuilt from another. So a replica that is not sound goes on following
//! the log, but its files are never wiped or replaced: they may be the only right copy.

use std::collections::{BTreeMap, VecDeque};

use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::{Context, NodeId, Note, ShardId, Time, timeouts};
use gridlog_storage::checkpoint::Verdict;

use crate::job::Job;
use crate::role::JobContext;

/// A quarter of a minute, at four hashes a second.
const KEPT: usize = 64;

/// The recent hashes of this replica and its peers. `own` is in slot order, with at most `KEPT`
/// entries.
#[derive(Default)]
pub(crate) struct StateHashes {
    pub own: VecDeque<StateHash>,
    verdict: Verdict,
    /// The leaders have yet to be told of the verdict.
    is_news: bool,
    /// The verdict on the disk has been read.
    pub is_recalled: bool,
    theirs: BTreeMap<NodeId, Vec<StateHash>>,
    next_send: Time,
}

/// The replicas whose hashes decide which side of a difference is right.
///
/// A successor is not one of them while the replica that it replaces is a member. It was copied from
/// a peer, and would give that peer a second vote.
struct Jury {
    me: NodeId,
    members: Vec<NodeId>,
    majority: usize,
}

impl Jury {
    fn of(shard: ShardId, cx: &Context) -> Jury {
        let mut members = Vec::from_iter(cx.membership.replicas_of(shard));
        // One replica never outvotes another.
        let least = members.len().min(2);
        members.retain(|&it| cx.membership.replacements().all(|(_, new)| new != it));
        Jury { me: cx.me, majority: least.max(members.len() / 2 + 1), members }
    }
}

impl StateHashes {
    pub fn is_sound(&self) -> bool {
        self.verdict == Verdict::Sound
    }

    /// Whether the verdict has changed since the last call.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.is_news)
    }

    /// The peer with which this replica has an undecided dispute.
    pub fn opponent(&self) -> Option<NodeId> {
        let Verdict::Disputed(_, peer) = self.verdict else { return None };
        Some(peer)
    }

    /// Takes the verdict that an earlier run left on the disk.
    pub fn on_recalled(&mut self, verdict: Verdict, shard: ShardId, cx: &mut JobContext) {
        (self.verdict, self.is_recalled) = (verdict, true);
        self.complaint(cx).inspect(|complaint| tracing::error!("{complaint}"));
        self.judge(shard, cx);
    }

    pub fn on_own(&mut self, state_hash: StateHash, shard: ShardId, cx: &mut JobContext) {
        // After a reload, the replica may apply slots again that it has already hashed.
        self.own.retain(|old| old.slot < state_hash.slot);
        if self.own.len() == KEPT {
            self.own.pop_front();
        }
        self.own.push_back(state_hash);
        self.next_send = cx.now;
        self.judge(shard, cx);
    }

    pub fn on_theirs(
        &mut self,
        peer: NodeId,
        state_hashes: Vec<StateHash>,
        shard: ShardId,
        cx: &mut JobContext,
    ) {
        self.theirs.insert(peer, state_hashes);
        self.judge(shard, cx);
    }

    pub fn on_membership(&mut self, shard: ShardId, cx: &mut JobContext) {
        self.theirs.retain(|peer, _| cx.membership.nodes.contains_key(peer));
        self.judge(shard, cx);
    }

    pub fn poll(&mut self, shard: ShardId, cx: &mut Context) {
        if !cx.every(&mut self.next_send, timeouts::state_hash_period(cx)) {
            return;
        }
        // A replica that is known to be wrong withdraws its hashes, so that they stop no other
        // replica.
        let outvoted = matches!(self.verdict, Verdict::Outvoted(_));
        let state_hashes: Vec<StateHash> = self.own.iter().copied().filter(|_| !outvoted).collect();
        for peer in crate::role::peers(shard, cx) {
            cx.send(peer, Message::Replica(ToReplica::StateHashes(state_hashes.clone())));
        }
    }

    fn judge(&mut self, shard: ShardId, cx: &mut JobContext) {
        // Once it has been removed, the members that are left are no majority for its state.
        if !cx.membership.nodes.contains_key(&cx.me) {
            return;
        }
        let standing = match self.opponent() {
            // After a restart the node may know only a membership from before the dispute.
            Some(peer) if peer >= cx.membership.next_id => return,
            // By removing one party to a dispute, the operator has decided it.
            Some(peer) if !cx.membership.nodes.contains_key(&peer) => Verdict::Sound,
            _ => self.verdict,
        };
        let jury = Jury::of(shard, cx);
        let verdict = self.own.iter().fold(standing, |so_far, &own| self.weigh(so_far, own, &jury));
        if verdict != self.verdict {
            (self.verdict, self.is_news) = (verdict, true);
            cx.assign(Job::WriteVerdict(verdict));
            match self.complaint(cx) {
                Some(complaint) => {
                    cx.note(Note::Divergences);
                    tracing::error!("{complaint}");
                }
                None => tracing::warn!("the dispute has ended in this replica's favour"),
            }
        }
    }

    fn weigh(&self, so_far: Verdict, own: StateHash, jury: &Jury) -> Verdict {
        let votes = || {
            let at_slot = |state_hashes: &[StateHash]| {
                state_hashes.iter().copied().find(|state_hash| state_hash.slot == own.slot)
            };
            self.theirs
                .iter()
                .filter_map(move |(&peer, state_hashes)| Some((peer, at_slot(state_hashes)?)))
        };
        let has_majority = |state_hash: StateHash| {
            let backers = votes().chain([(jury.me, own)]).filter(|&(_, vote)| vote == state_hash);
            backers.filter(|(node, _)| jury.members.contains(node)).count() >= jury.majority
        };
        let mut dissent = votes().filter(|&(_, vote)| vote != own);
        match so_far {
            Verdict::Outvoted(_) => so_far,
            Verdict::Disputed(slot, _) if own.slot < slot => so_far,
            _ if has_majority(own) => Verdict::Sound,
            _ if dissent.clone().any(|(_, vote)| has_majority(vote)) => Verdict::Outvoted(own.slot),
            Verdict::Disputed(..) => so_far,
            Verdict::Sound => {
                dissent.next().map_or(so_far, |(peer, _)| Verdict::Disputed(own.slot, peer))
            }
        }
    }

    pub fn complaint(&self, cx: &Context) -> Option<String> {
        match self.verdict {
            Verdict::Sound => None,
            Verdict::Disputed(slot, peer) => Some(format!(
                "DIVERGED: this replica and {} differ at slot {slot}, and no majority tells which \
                 is right, so both have stopped answering; start any other replica of the shard \
                 that is down, or else remove the one that is wrong with `gridlog member remove`",
                cx.membership.name_of(peer)
            )),
            Verdict::Outvoted(slot) => Some(format!(
                "DIVERGED: most of the shard differs from this replica at slot {slot}, so it has \
                 stopped answering; stop it, move its `replica` folder aside and keep that, and \
                 start it again (see \"If replicas differ\" in docs/troubleshooting.md)"
            )),
        }
    }
}
