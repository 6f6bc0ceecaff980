//! What a process has heard of later epochs, for the oracle to judge its part in elections by.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gridlog_protocol::disk::{DiskJob, Record};
use gridlog_protocol::wire::message::{Envelope, Message, ToAcceptor};
use gridlog_protocol::{Ballot, Context, Effect, Epoch, Time};

use crate::env::Env;
use crate::oracle::{AcceptorAudit, Verdict};

/// For how long `docs/internals/fault-model.md` says that word of a later epoch is remembered.
const REMEMBERED_PATIENCES: u32 = 10;

#[derive(Default)]
pub struct Hearing {
    /// When a message of each epoch was last taken in.
    heard: BTreeMap<Epoch, Time>,
    /// The epochs of this round's messages. An answer to one may be ahead of another, so they count
    /// only from the next round.
    this_round: Vec<Epoch>,
    /// The ballots that it has been told have won. A later promise is no part of their elections.
    won: BTreeSet<Ballot>,
}

impl Hearing {
    pub fn on_message(&mut self, envelope: &Envelope, cx: &Context) {
        self.this_round.extend((envelope.epoch > cx.membership.epoch).then_some(envelope.epoch));
        if let Message::Acceptor(ToAcceptor::Enrol { ballot, .. }) = envelope.message {
            self.won.insert(ballot);
        }
    }

    pub fn end_round(&mut self, now: Time) {
        self.heard.extend(self.this_round.drain(..).map(|epoch| (epoch, now)));
    }

    /// Tells the oracle of prepares and promises. Those within one node never reach the network, so
    /// a promise is seen when it is written.
    pub fn audit(
        &self,
        effect: &Effect,
        cx: &Context,
        disk: &AcceptorAudit,
        env: &mut Env,
    ) -> Verdict {
        let (memory, now) = (cx.settings.patience * REMEMBERED_PATIENCES, env.now);
        let had_heard = |epoch| self.has_heard_beyond(epoch, memory, now);
        let (revivals, log) = (&mut env.oracle.revivals, &mut env.oracle.log);
        match effect {
            Effect::Send(
                _,
                Envelope { message: Message::Acceptor(ToAcceptor::Prepare { ballot, .. }), .. },
            ) => revivals.on_prepare(*ballot, had_heard(ballot.epoch)),
            Effect::Disk(DiskJob::Write(_, records)) => {
                for record in records {
                    let Record::Promise(ballot) = *record else { continue };
                    let Some(change) = log.end_of(ballot.epoch) else { continue };
                    if self.won.contains(&ballot) {
                        continue;
                    }
                    if ballot.leader == cx.me {
                        revivals.on_prepare(ballot, had_heard(ballot.epoch));
                    }
                    let promiser = disk.as_promiser(change, had_heard(ballot.epoch), log);
                    revivals.on_promise(ballot, cx.me, promiser, log)?;
                    *env.counts.entry("promises_in_ended_epochs").or_default() += 1;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn has_heard_beyond(&self, epoch: Epoch, memory: Duration, now: Time) -> bool {
        self.heard.range(Epoch(epoch.0 + 1)..).any(|(_, &at)| now.since(at) < memory)
    }
}
