//! Comparing digests with the other replicas of the shard.

use std::collections::{BTreeMap, VecDeque};

use crate::message::{Message, ToReplica};
use crate::status::Mark;
use crate::{Context, NodeId, Note, ShardId, Slot, Time};

const KEPT: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Verdict {
    #[default]
    Sound,
    /// A peer differs at this slot, and no majority has said which of the two is right.
    Disputed(Slot, NodeId),
    /// A majority differs at this slot. Nothing but a restart lifts this.
    Outvoted(Slot),
}

#[derive(Default)]
pub(super) struct Marks {
    pub own: VecDeque<Mark>,
    pub verdict: Verdict,
    theirs: BTreeMap<NodeId, Vec<Mark>>,
    next_send: Time,
}

impl Marks {
    pub fn is_sound(&self) -> bool {
        self.verdict == Verdict::Sound
    }

    pub fn on_own(&mut self, mark: Mark, shard: ShardId, cx: &mut Context) {
        // A reload may take the replica back over slots that it has marked before.
        self.own.retain(|old| old.slot < mark.slot);
        if self.own.len() == KEPT {
            self.own.pop_front();
        }
        self.own.push_back(mark);
        self.next_send = cx.now;
        self.judge(shard, cx);
    }

    pub fn on_theirs(&mut self, peer: NodeId, marks: Vec<Mark>, shard: ShardId, cx: &mut Context) {
        self.theirs.insert(peer, marks);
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
        if !cx.every(&mut self.next_send, cx.patience() * 10) {
            return;
        }
        // One that is known to be wrong withdraws its marks, so that they silence nobody else.
        let outvoted = matches!(self.verdict, Verdict::Outvoted(_));
        let marks: Vec<Mark> = self.own.iter().copied().filter(|_| !outvoted).collect();
        for peer in super::peers(shard, cx) {
            cx.send(peer, Message::Replica(ToReplica::Marks(marks.clone())));
        }
    }

    fn judge(&mut self, shard: ShardId, cx: &mut Context) {
        let majority = cx.membership.replicas_of(shard).count() / 2 + 1;
        let verdict =
            self.own.iter().fold(self.verdict, |so_far, &mark| self.weigh(so_far, mark, majority));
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

    fn weigh(&self, so_far: Verdict, own: Mark, majority: usize) -> Verdict {
        let votes = || {
            let at_slot = |marks: &[Mark]| marks.iter().copied().find(|mark| mark.slot == own.slot);
            self.theirs.iter().filter_map(move |(&peer, marks)| Some((peer, at_slot(marks)?)))
        };
        let backers = |mark: Mark| votes().filter(|&(_, vote)| vote == mark).count();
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
