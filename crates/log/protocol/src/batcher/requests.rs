//! A client's request at the batcher: it is checked and priced, and then sent on, held or refused.

use std::collections::BTreeMap;

use gridlog_flow::Cost;
use smallvec::{SmallVec, smallvec};

use super::Batcher;
use super::admission::{Bill, Held, Resource, Way};
use super::over_budget::gives_up_results;
use crate::timeouts::shedding_period;
use crate::wire::addressed::Addressed;
use crate::wire::frontend::{
    MAX_COMMAND_BYTES, Refusal, Request, Response, is_valid_logged_read, is_valid_write,
};
use crate::wire::part::PartQuery;
use crate::wire::value::{Command, Query};
use crate::{
    ConnId, Context, Effect, LogFormat, Note, PartitionId, Principal, Route, ShardId, Time, codec,
    price,
};

/// A flow gives up at most this many requests in one round of the event loop. Sending or refusing a
/// long queue at once would hold up every other tenant.
const HELD_PER_ROUND: usize = 4096;

/// The connection whose requests are being served.
pub(crate) struct Sender {
    pub conn: ConnId,
    pub principal: Principal,
    /// Encoded refusals. They are sent together, because refusing must cost much less than serving.
    pub refusals: Vec<u8>,
}

impl Batcher {
    /// `encoded` is the request as it arrived.
    #[inline]
    pub fn on_request(
        &mut self,
        from: &mut Sender,
        request: &Request,
        encoded: &[u8],
        cx: &mut Context,
    ) {
        if let Err(why) = self.admit(from, request, encoded, cx)
            && let Some(tag) = request.tag()
        {
            cx.note(Note::RequestsRefused);
            cx.requests.count_refusal(from.principal, request.kind(), why);
            cx.append_answer(&Response::Refused { tag, why }, &mut from.refusals);
        }
    }

    #[inline]
    fn admit(
        &mut self,
        from: &Sender,
        request: &Request,
        encoded: &[u8],
        cx: &mut Context,
    ) -> Result<(), Refusal> {
        let bill = self.bill(request, cx);
        // A watch must not expire while its shard is down, if its watcher keeps asking.
        if let (Err(Refusal::Unavailable), Request::Read { query, .. }) = (&bill, request)
            && self.writes.has_room()
        {
            let (before, batch) = (self.writes.broadcasts, self.writes.open_number);
            self.watches.on_query(query, &mut self.writes, cx);
            if self.writes.broadcasts > before {
                self.admission.charge(
                    from.principal,
                    &self.bill_for_broadcasts(1, cx),
                    batch,
                    cx.now,
                );
            }
        }
        let bill = bill?;
        if let Request::Write { command, .. } = request {
            self.write_limits.admit(from.principal, command, &bill, cx)?;
        }
        if self.has_room_for(bill.way) && self.admission.is_open(from.principal, &bill) {
            return self.send_on(from.conn, from.principal, request, &bill, cx);
        }
        self.admission.hold(from.principal, &bill, (from.conn, encoded), cx.now)?;
        cx.note(Note::RequestsHeld);
        Ok(())
    }

    /// Sends on the held requests that now have room, and refuses those that have waited too long.
    pub(super) fn release_held(&mut self, cx: &mut Context) {
        let mut flows = self.admission.holding();
        if !flows.is_empty() && cx.every(&mut self.next_shedding, shedding_period(cx)) {
            flows.iter().for_each(|&flow| self.shed(flow, cx));
        }
        // One request from each flow in turn, since they compete for room in the buffers.
        for _ in 0..HELD_PER_ROUND {
            if flows.is_empty() {
                break;
            }
            flows.retain(|&flow| {
                let is_clear = |way| self.has_room_for(way) || self.is_stuck(way);
                let (reads, writes) = (is_clear(Way::Read), is_clear(Way::Logged(ShardId(0))));
                let is_clear = |way| if way == Way::Read { reads } else { writes };
                let next = (reads || writes).then(|| self.admission.release(flow, is_clear));
                next.flatten().map(|held| self.resume(flow.0, &held, cx)).is_some()
            });
        }
        if !flows.is_empty() || self.next_shedding == cx.now {
            cx.due(Time(cx.now.0 + 1));
        }
    }

    /// Refuses what has waited too long. If the resource has stopped, the reason is not load.
    fn shed(&mut self, (tenant, resource): (Principal, Resource), cx: &mut Context) {
        let late = self.admission.shed((tenant, resource), HELD_PER_ROUND, cx.now);
        let has_stopped = match resource {
            Resource::Log => self.writes.stalled_for(cx) > self.writes.outage(cx) / 2,
            Resource::Shard(shard) => self.shards.is_silent(shard),
        };
        refuse(
            tenant,
            &late,
            if has_stopped { Refusal::Unavailable } else { Refusal::Overloaded },
            cx,
        );
        if late.len() == HELD_PER_ROUND {
            self.next_shedding = cx.now;
        }
    }

    /// A held request is checked again, since its shard may have moved or failed meanwhile.
    fn resume(&mut self, tenant: Principal, held: &Held, cx: &mut Context) {
        let request = decode(held);
        let bill = self.bill(&request, cx);
        if let Err(why) = bill.and_then(|it| self.send_on(held.conn, tenant, &request, &it, cx)) {
            refuse(tenant, std::slice::from_ref(held), why, cx);
        }
    }

    #[inline]
    fn has_room_for(&self, way: Way) -> bool {
        if way == Way::Read { self.reads.has_room() } else { self.writes.has_room() }
    }

    #[inline]
    fn is_stuck(&self, way: Way) -> bool {
        if way == Way::Read { self.reads.is_stuck } else { self.writes.is_stuck }
    }

    /// Checks that a request is valid and can be served, and prices it.
    #[inline]
    fn bill(&mut self, request: &Request, cx: &Context) -> Result<Bill, Refusal> {
        let bill = match *request {
            Request::Read { partition, query, .. } => {
                check(query.len() <= MAX_COMMAND_BYTES && PartQuery::decode(query).is_none())?;
                let cost = price::READ + price::WIRE_BYTE * query.len();
                let charges =
                    smallvec![(Resource::Shard(self.live_shard_of(partition, cx)?), cost)];
                Bill { line: Some(partition), way: Way::Read, charges }
            }
            Request::ReadMany { ref partitions, query, .. } => {
                check(is_valid_logged_read(partitions, query))?;
                match self.reads_in_parts(partitions, query, cx) {
                    true => self.bill_for_parts(partitions, query.len(), cx)?,
                    false => self.bill_for_many(partitions, query.len(), price::POSITION, cx)?,
                }
            }
            Request::Write { seq, floor, ref route, width, command, .. } => {
                check(route.is_valid() && is_valid_write(seq, floor, width, command))?;
                self.check_positions(width, cx)?;
                self.bill_for_write(route, price::POSITION * width as usize, command.len(), cx)?
            }
            Request::OpenProvisionalSession { .. } => {
                self.check_positions(1, cx)?;
                self.bill_for_broadcasts(1, cx)
            }
            Request::ConfirmSession { .. }
            | Request::CloseSession { .. }
            | Request::Renew { .. } => self.bill_for_broadcasts(1, cx),
            _ => return Err(Refusal::Invalid),
        };
        let is_unavailable = self.is_stuck(bill.way) || cx.awaits_upgrade();
        if is_unavailable { Err(Refusal::Unavailable) } else { Ok(bill) }
    }

    /// Replicas pass over a batch that the generation has no room for. They cannot refuse its writes,
    /// since the same batch may have been logged before.
    #[inline]
    fn check_positions(&self, width: u32, cx: &Context) -> Result<(), Refusal> {
        match self.positions_left {
            Some((log, left)) if Some(log) == cx.log && width > left => Err(Refusal::Unavailable),
            _ => Ok(()),
        }
    }

    #[inline]
    fn bill_for_write(
        &mut self,
        route: &Route,
        work: Cost,
        bytes: usize,
        cx: &Context,
    ) -> Result<Bill, Refusal> {
        match *route {
            Route::One(partition) => {
                let shard = self.live_shard_of(partition, cx)?;
                let executed = (Resource::Shard(shard), work + price::RECORD_BYTE * bytes);
                let charges = smallvec![(Resource::Log, price::logged(bytes)), executed];
                Ok(Bill { line: Some(partition), way: Way::Logged(shard), charges })
            }
            Route::Many(ref participants) => {
                let each = work + price::PARTICIPANT + price::VOTE_DELIVERY * participants.len();
                let mut bill = self.bill_for_many(participants, bytes, each, cx)?;
                // Every shard gets a copy of every participant's vote.
                let copies = participants.len() * (bill.charges.len() - 1);
                bill.charges[0].1 += price::logged(0) * copies;
                Ok(bill)
            }
        }
    }

    /// For a record that is copied to the shards of several partitions, and costs `each` of those.
    /// A transaction that needed a dead shard would hold its other locks until it timed out.
    fn bill_for_many(
        &mut self,
        partitions: &[PartitionId],
        bytes: usize,
        each: Cost,
        cx: &Context,
    ) -> Result<Bill, Refusal> {
        let copies = self.shards.copies_for(partitions, bytes, cx)?;
        let bill = Bill {
            line: Some(partitions[0]),
            way: Way::Logged(self.shards.home_of(partitions[0], cx)),
            charges: smallvec![(Resource::Log, price::logged(bytes) * copies)],
        };
        self.add_charges(bill, partitions, each + price::RECORD_BYTE * bytes, cx)
    }

    /// Whether a read of several partitions goes [in parts](crate::wire::part), and not through the log.
    fn reads_in_parts(&self, partitions: &[PartitionId], query: &[u8], cx: &Context) -> bool {
        self.writes.is_stuck
            && cx.membership.format >= LogFormat::V6
            && partitions.len() * query.len() <= MAX_COMMAND_BYTES
    }

    fn bill_for_parts(
        &mut self,
        partitions: &[PartitionId],
        bytes: usize,
        cx: &Context,
    ) -> Result<Bill, Refusal> {
        let bill = Bill { line: Some(partitions[0]), way: Way::Read, charges: SmallVec::new() };
        self.add_charges(bill, partitions, price::READ + price::WIRE_BYTE * bytes, cx)
    }

    /// Charges `each` to the shard of each partition.
    fn add_charges(
        &mut self,
        mut bill: Bill,
        partitions: &[PartitionId],
        each: Cost,
        cx: &Context,
    ) -> Result<Bill, Refusal> {
        for &partition in partitions {
            let shard = Resource::Shard(self.live_shard_of(partition, cx)?);
            match bill.charges.iter_mut().find(|(resource, _)| *resource == shard) {
                Some((_, total)) => *total += each,
                None => bill.charges.push((shard, each)),
            }
        }
        Ok(bill)
    }

    /// For so many records that every shard executes.
    fn bill_for_broadcasts(&self, records: usize, cx: &Context) -> Bill {
        let way = Way::Logged(self.shards.in_use(cx).next().unwrap_or_default());
        let shards =
            self.shards.in_use(cx).map(|it| (Resource::Shard(it), price::BROADCAST * records));
        let charges =
            [(Resource::Log, price::logged(0) * records)].into_iter().chain(shards).collect();
        Bill { line: None, way, charges }
    }

    #[inline]
    fn live_shard_of(&mut self, partition: PartitionId, cx: &Context) -> Result<ShardId, Refusal> {
        let shard = self.shards.home_of(partition, cx);
        self.shards.is_up(shard).then_some(shard).ok_or(Refusal::Unavailable)
    }

    /// Puts an admitted request in a batch, and charges for it and for the renewals that it caused.
    #[inline]
    fn send_on(
        &mut self,
        conn: ConnId,
        tenant: Principal,
        request: &Request,
        bill: &Bill,
        cx: &mut Context,
    ) -> Result<(), Refusal> {
        let (before, batch) = (self.writes.broadcasts, self.writes.open_number);
        let outcome = self.add_to_batch(conn, tenant, request, bill.way, cx);
        // A request about a session pays for the records that it added. A renewal may add none, and
        // its cost would then stay in flight until some other request filled the batch.
        if outcome.is_ok() && bill.line.is_some() {
            self.admission.charge(tenant, bill, batch, cx.now);
        }
        if self.writes.broadcasts > before {
            self.admission.charge(
                tenant,
                &self.bill_for_broadcasts(self.writes.broadcasts - before, cx),
                batch,
                cx.now,
            );
        }
        outcome
    }

    #[inline]
    fn add_to_batch(
        &mut self,
        conn: ConnId,
        principal: Principal,
        request: &Request,
        way: Way,
        cx: &mut Context,
    ) -> Result<(), Refusal> {
        let Batcher { clients, writes, reads, shards, watches, .. } = self;
        // It must have said where its answers go, and they must be able to go there.
        let sender =
            clients.get_mut(&conn).filter(|it| it.is_routable && it.principal == principal);
        let sender = sender.ok_or(Refusal::Unavailable)?;
        match *request {
            Request::Read { tag, partition, query: bytes } => {
                cx.note(Note::ReadsAdmitted);
                watches.on_query(bytes, writes, cx);
                let query = Query { partition, principal, reply_to: sender.reply_to(tag), bytes };
                reads.push(shards.home_of(partition, cx), &query, shards, cx);
            }
            Request::ReadMany { tag, ref partitions, query } if way == Way::Read => {
                cx.note(Note::ReadsAdmitted);
                for (index, &partition) in (0..).zip(partitions.iter()) {
                    let (reply_to, bytes) =
                        (sender.reply_to(tag), &PartQuery { index, query }.encode());
                    let query = Query { partition, principal, reply_to, bytes };
                    reads.push(shards.home_of(partition, cx), &query, shards, cx);
                }
            }
            Request::ReadMany { tag, ref partitions, query } => {
                cx.note(Note::ReadsAdmitted);
                let (reply_to, recipients) = (sender.reply_to(tag), partitions.clone());
                let read = Addressed::Read { partitions: recipients, principal, reply_to, query };
                writes.push_addressed(partitions, &read, shards, cx);
            }
            Request::Write { tag, client, seq, floor, ref route, width, command: bytes } => {
                self.wide_transactions.admit(principal, route.partitions(), bytes.len(), cx)?;
                let reply_to = sender.reply_to(tag);
                let command = Command { reply_to, principal, client, seq, floor, width, bytes };
                let verdict = self.over_budget.admit(route, &command, writes, cx);
                if verdict.is_ok() || gives_up_results(seq, floor) {
                    sender.renew(client, floor, writes, cx);
                }
                verdict.inspect_err(|_| writes.seal_if_full(shards, cx))?;
                cx.note(Note::WritesAdmitted);
                writes.push(route, shards.home_of(route.first(), cx), command, shards, cx);
            }
            Request::Renew { client, floor } => {
                // Renewals cost every shard the same, so the window of any one of them bounds a flood.
                if shards.in_use(cx).next().is_none() {
                    shards.any_replica(cx);
                }
                sender.renew(client, floor, writes, cx);
                writes.seal_if_full(shards, cx);
            }
            _ => {
                let responder = shards.any_replica(cx).ok_or(Refusal::Unavailable)?;
                writes.push_broadcast(&sender.session_record(request, responder, cx)?);
                writes.seal_if_full(shards, cx);
            }
        }
        Ok(())
    }
}

fn decode(held: &Held) -> Request<'_> {
    codec::decode(&held.request).expect("it was decoded when it arrived")
}

/// Sends each connection its refusals in one piece.
fn refuse(tenant: Principal, requests: &[Held], why: Refusal, cx: &mut Context) {
    let mut answers = BTreeMap::<_, Vec<u8>>::new();
    for (conn, request) in requests.iter().map(|it| (it.conn, decode(it))) {
        let Some(tag) = request.tag() else { continue };
        cx.requests.count_refusal(tenant, request.kind(), why);
        cx.note(Note::RequestsRefused);
        cx.append_answer(&Response::Refused { tag, why }, answers.entry(conn).or_default());
    }
    answers.into_iter().for_each(|(conn, all)| cx.effects.push(Effect::Answer(conn, all.into())));
}

fn check(valid: bool) -> Result<(), Refusal> {
    valid.then_some(()).ok_or(Refusal::Invalid)
}
