//! Detects divergence by comparing state hashes with the other replicas of the shard.
//!
//! All replicas hash their state at the same slots and exchange their recent hashes. A replica
//! stops answering if a peer disagrees with it, unless a majority of the shard agrees with it.

use std::collections::{BTreeMap, VecDeque};

use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::wire::status::StateHash;
use gridlog_protocol::{Context, NodeId, Note, ShardId, Slot, Time, timeouts};

const KEPT: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Verdict {
    #[default]
    Sound,
    /// A peer differs at this slot, and no majority has said which of the two is right.
    Disputed(Slot, NodeId),
    /// A majority agrees on another hash at this slot. Only a restart clears this verdict.
    Outvoted(Slot),
}

/// The recent hashes of this replica and its peers. `own` is in slot order, with at most `KEPT`
/// entries.
#[derive(Default)]
pub(crate) struct StateHashes {
    pub own: VecDeque<StateHash>,
    pub verdict: Verdict,
    theirs: BTreeMap<NodeId, Vec<StateHash>>,
    next_send: Time,
}

impl StateHashes {
    pub fn is_sound(&self) -> bool {
        self.verdict == Verdict::Sound
    }

    pub fn on_own(&mut self, state_hash: StateHash, shard: ShardId, cx: &mut Context) {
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
        cx: &mut Context,
    ) {
        self.theirs.insert(peer, state_hashes);
        self.judge(shard, cx);
    }

    pub fn on_membership(&mut self, shard: ShardId, cx: &mut Context) {
        self.theirs.retain(|peer, _| cx.membership.nodes.contains_key(peer));
        // By removing one party to a dispute, the operator has decided it.
        if matches!(self.verdict, Verdict::Disputed(_, peer) if !self.theirs.contains_key(&peer)) {
            self.verdict = Verdict::Sound;
        }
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

    fn judge(&mut self, shard: ShardId, cx: &mut Context) {
        let majority = cx.membership.replicas_of(shard).count() / 2 + 1;
        let verdict = self
            .own
            .iter()
            .fold(self.verdict, |so_far, &state_hash| self.weigh(so_far, state_hash, majority));
        if verdict != self.verdict {
            self.verdict = verdict;
            match self.complaint(cx) {
                Some(complaint) => {
                    cx.note(Note::Divergences);
                    tracing::error!("{complaint}");
                }
                None => {
                    tracing::warn!("a majority of the shard agrees with this replica after all")
                }
            }
        }
    }

    fn weigh(&self, so_far: Verdict, own: StateHash, majority: usize) -> Verdict {
        let votes = || {
            let at_slot = |state_hashes: &[StateHash]| {
                state_hashes.iter().copied().find(|state_hash| state_hash.slot == own.slot)
            };
            self.theirs
                .iter()
                .filter_map(move |(&peer, state_hashes)| Some((peer, at_slot(state_hashes)?)))
        };
        let backers =
            |state_hash: StateHash| votes().filter(|&(_, vote)| vote == state_hash).count();
        let mut dissent = votes().filter(|&(_, vote)| vote != own);
        match so_far {
            Verdict::Outvoted(_) => so_far,
            Verdict::Disputed(slot, _) if own.slot < slot => so_far,
            _ if 1 + backers(own) >= majority => Verdict::Sound,
            _ if dissent.clone().any(|(_, vote)| backers(vote) >= majority) => {
                Verdict::Outvoted(own.slot)
            }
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
                 is right, so both have stopped answering; remove the one that is wrong",
                cx.membership.name_of(peer)
            )),
            Verdict::Outvoted(slot) => Some(format!(
                "DIVERGED: most of the shard differs from this replica at slot {slot}, so it has \
                 stopped answering; keep its data folder as evidence, and replace the node"
            )),
        }
    }
}
