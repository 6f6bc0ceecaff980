//! A client's request at the batcher: it is checked, then queued and priced, or else refused.

use foldhash::HashMap;

use super::over_budget::gives_up_results;
use super::pressure::Pressure;
use super::{Batcher, Client};
use crate::tenants::{Credit, Sender};
use crate::wire::addressed::Addressed;
use crate::wire::feed;
use crate::wire::frontend::{MAX_COMMAND_BYTES, Refusal, Request, Response};
use crate::wire::value::{Command, Query};
use crate::{ConnId, Context, Note, Participants, PartitionId, Route, Tag};

impl Batcher {
    #[inline]
    pub fn on_request(&mut self, from: &mut Sender, request: Request, cx: &mut Context) {
        let verdict = match request {
            _ if !from.can_pay_for(&request) => Err(Refusal::Overloaded),
            Request::Read { tag, partition, query } => {
                self.admit_read(from, tag, partition, query, cx)
            }
            Request::ReadMany { tag, ref partitions, query } => {
                self.admit_logged_read(from, tag, partitions, query, cx)
            }
            Request::Write { .. } => self.admit_write(from, &request, cx),
            Request::OpenSession { .. }
            | Request::OpenProvisionalSession { .. }
            | Request::ConfirmSession { .. }
            | Request::CloseSession { .. }
            | Request::Renew { .. } => self.admit_upkeep(from, &request, cx),
            _ => Err(Refusal::Invalid),
        };
        if let Err(why) = verdict
            && let Some(tag) = request.tag()
        {
            cx.note(Note::RequestsRefused);
            cx.append_answer(&Response::Refused { tag, why }, &mut from.refusals);
        }
    }

    /// The pressure from the sender's own socket. A tenant that has a rate is refused by that
    /// instead: its wait is of its own making, and it must still get what the rate allows.
    #[inline]
    fn socket_pressure(&self, from: &Sender) -> Pressure {
        match from.credit {
            Credit::Unlimited { .. } => self.intake,
            Credit::Limited { .. } => Pressure::None,
        }
    }

    #[inline]
    fn admit_read(
        &mut self,
        from: &mut Sender,
        tag: Tag,
        partition: PartitionId,
        bytes: &[u8],
        cx: &mut Context,
    ) -> Result<(), Refusal> {
        let pressure = self.socket_pressure(from);
        let Batcher { clients, writes, reads, shards, admission, watches, .. } = self;
        let client = attached(clients, from.conn)?;
        check(bytes.len() <= MAX_COMMAND_BYTES)?;
        let shard = shards.home_of(partition, cx);
        let pressure = pressure.max(reads.pressure()).max(shards.pressure(shard));
        let usage = &mut client.usage.reads;
        admission.reads.admit(usage, partition, bytes.len(), pressure, from.is_light())?;
        from.admitted.add_read(shard, bytes.len());
        cx.note(Note::ReadsAdmitted);
        watches.on_query(bytes, writes, cx);
        let (principal, reply_to) = (client.principal, client.reply_to(tag));
        reads.push(shard, &Query { partition, principal, reply_to, bytes }, shards, cx);
        Ok(())
    }

    /// A logged read goes through the log, so it is admitted as a write would be.
    fn admit_logged_read(
        &mut self,
        from: &mut Sender,
        tag: Tag,
        partitions: &Participants,
        query: &[u8],
        cx: &mut Context,
    ) -> Result<(), Refusal> {
        let pressure = self.socket_pressure(from);
        let Batcher { clients, writes, shards, admission, .. } = self;
        let client = attached(clients, from.conn)?;
        check(query.len() <= MAX_COMMAND_BYTES && partitions.is_valid())?;
        check(!query.starts_with(feed::PREFIX))?;
        let to = shards.addressees(partitions, query.len(), cx)?;
        let pressure = pressure.max(writes.pressure()).max(to.pressure);
        let (usage, bytes) = (&mut client.usage.writes, query.len() * partitions.len());
        admission.writes.admit(usage, partitions[0], bytes, pressure, from.is_light())?;
        from.admitted.add_logged_read(partitions.len(), &to.shards, query.len());
        cx.note(Note::ReadsAdmitted);
        let (principal, reply_to) = (client.principal, client.reply_to(tag));
        let read = Addressed::Read { partitions: partitions.clone(), principal, reply_to, query };
        writes.push_addressed(partitions, &read, shards, cx);
        Ok(())
    }

    #[inline]
    fn admit_write(
        &mut self,
        from: &mut Sender,
        request: &Request,
        cx: &mut Context,
    ) -> Result<(), Refusal> {
        let Request::Write { tag, client, seq, floor, ref route, width, command: bytes } = *request
        else {
            unreachable!("only writes come here")
        };
        let mut pressure = self.socket_pressure(from);
        let Batcher { clients, writes, shards, admission, over_budget, wide_transactions, .. } =
            self;
        let sender = attached(clients, from.conn)?;
        check(bytes.len() <= MAX_COMMAND_BYTES && route.is_valid())?;
        let first = route.first();
        check((1..=bytes.len().max(1)).contains(&(width as usize)) && floor <= seq)?;
        let shard = shards.home_of(first, cx);
        pressure = pressure.max(writes.pressure()).max(shards.pressure(shard));
        let addressees = match route {
            Route::One(_) => None,
            Route::Many(participants) => Some(shards.addressees(participants, bytes.len(), cx)?),
        };
        // A transaction that needs a dead shard would hold its other locks until it timed out.
        pressure = addressees.as_ref().map_or(pressure, |to| pressure.max(to.pressure));
        let (usage, participants) = (&mut sender.usage.writes, route.partitions().len());
        let all_bytes = bytes.len() * participants;
        admission.writes.admit(usage, first, all_bytes, pressure, from.is_light())?;
        let (principal, reply_to) = (sender.principal, sender.reply_to(tag));
        wide_transactions.admit(principal, route.partitions(), bytes.len(), cx)?;
        let command = Command { reply_to, principal, client, seq, floor, width, bytes };
        let verdict = over_budget.admit(route, &command, writes, &mut from.admitted, cx);
        if verdict.is_ok() || gives_up_results(seq, floor) {
            sender.renew(client, floor, writes, &mut from.admitted, cx);
        }
        verdict.inspect_err(|_| writes.seal_if_full(shards, cx))?;
        match addressees {
            None => from.admitted.add_write(shard, width, bytes.len()),
            Some(to) => from.admitted.add_transaction(participants, &to.shards, width, bytes.len()),
        }
        cx.note(Note::WritesAdmitted);
        writes.push(route, shard, command, shards, cx);
        Ok(())
    }

    /// For a request that opens, renews or closes a session.
    fn admit_upkeep(
        &mut self,
        from: &mut Sender,
        request: &Request,
        cx: &mut Context,
    ) -> Result<(), Refusal> {
        let Batcher { clients, writes, shards, admission, .. } = self;
        let sender = attached(clients, from.conn)?;
        let usage = &mut sender.usage.writes;
        admission.writes.admit_upkeep(usage, writes.pressure(), from.is_light())?;
        if let Request::Renew { client, floor } = *request {
            sender.renew(client, floor, writes, &mut from.admitted, cx);
        } else {
            let responder = shards.any_replica(cx).ok_or(Refusal::Unavailable)?;
            writes.push_broadcast(&sender.session_record(request, responder, cx)?);
            from.admitted.add_broadcast();
        }
        writes.seal_if_full(shards, cx);
        Ok(())
    }
}

/// The client, if it has said where its answers go and they can go there.
#[inline]
fn attached(clients: &mut HashMap<ConnId, Client>, conn: ConnId) -> Result<&mut Client, Refusal> {
    clients.get_mut(&conn).filter(|client| client.is_routable).ok_or(Refusal::Unavailable)
}

fn check(valid: bool) -> Result<(), Refusal> {
    valid.then_some(()).ok_or(Refusal::Invalid)
}
