//! Serving clients' requests: tenants take turns, and each pays for its turn.
//!
//! The handler keeps the accounts. It says how much a tenant may spend, and is told what the turn
//! cost. A tenant in debt is not read, so its requests wait in its own sockets, where they cost
//! this node nothing. That is the backpressure for every kind of request, and for garbage too.

use std::time::{Duration, Instant};

use gridlog_protocol::codec::Malformed;
use gridlog_protocol::tenants::{Charge, Cost, Turn, price};
use gridlog_protocol::{ConnId, Principal};

use super::connection::{Client, ClientState, Key, Party};
use super::hangup::Hangup;
use super::reading::Buffers;
use super::tenants::Waiting;
use super::{Endpoint, Handler};

/// A round serves at most this many sockets, bytes and cost, for all tenants together.
const ROUND_SOCKETS: usize = 256;
const ROUND_BYTES: usize = 512 << 10;
const ROUND_COST: Cost = Cost::from_micros(32_000);
/// Closing a socket takes many times as long as reading it, and a tenant may drop thousands at once.
/// They are spread over turns and not charged, since an honest tenant's machines fail too.
const CLOSES_PER_TURN: usize = 16;

const READ_BYTES: usize = 64 << 10;
/// A read cannot be interrupted, so a tenant whose rate is limited gets shorter ones.
const LIMITED_READ_BYTES: usize = 16 << 10;
/// A connection with this many bytes of answers unread is not served until it has taken some.
const UNREAD_ANSWER_BYTES: usize = 1 << 20;

/// What is left of a round.
struct Round<'a, H> {
    sockets: usize,
    bytes: usize,
    cost: Cost,
    buffers: &'a mut Buffers,
    handler: &'a mut H,
}

impl<H> Round<'_, H> {
    fn is_over(&self) -> bool {
        self.sockets == 0 || self.bytes == 0 || self.cost == Cost::ZERO
    }
}

impl Client {
    /// Whether more is waiting than one read takes, in the socket or in a long frame.
    fn has_backlog(&self) -> bool {
        self.has_unread || self.unserved.len() > READ_BYTES
    }
}

/// What a tenant may spend in one turn, and what it has spent.
struct Bill {
    budget: Cost,
    spent: Cost,
    /// The part of that which was for connections that had a backlog.
    backlogged: Cost,
    /// Whether the budget comes from the tenant's rate, and not only from the length of a round.
    is_limited: bool,
}

impl Bill {
    /// Has the handler serve as many of `requests` as the budget allows, and leaves the rest.
    /// Returns whom the connection now acts for.
    fn serve(
        &mut self,
        conn: ConnId,
        requests: &mut &[u8],
        handler: &mut impl Handler,
    ) -> Result<Principal, Malformed> {
        let budget = self.budget.saturating_sub(self.spent);
        let served = handler.on_client_requests(conn, requests, budget);
        self.spent += served.cost;
        served.outcome.map(|()| served.tenant)
    }

    fn is_spent(&self) -> bool {
        self.spent >= self.budget
    }
}

impl Endpoint {
    /// Gives each tenant at most one turn, and returns what the turns cost.
    pub(super) fn serve_clients(
        &mut self,
        buffers: &mut Buffers,
        handler: &mut impl Handler,
    ) -> Cost {
        let (sockets, bytes, cost) = (ROUND_SOCKETS, ROUND_BYTES, ROUND_COST);
        let mut round = Round { sockets, bytes, cost, buffers, handler };
        self.tenants.release_due(self.now);
        for _ in 0..self.tenants.ready_count() {
            if round.is_over() {
                break;
            }
            let tenant = self.tenants.begin_turn().expect("it was counted");
            let (budget, is_limited) = match round.handler.next_turn(tenant) {
                Turn::Unlimited => (round.cost, false),
                Turn::Shared(budget) => (budget.min(round.cost), false),
                Turn::Limited(budget) => (budget.min(round.cost), true),
                Turn::After(wait) => {
                    self.tenants.hold_back(tenant, self.now + wait);
                    continue;
                }
            };
            let mut bill = Bill { budget, spent: Cost::ZERO, backlogged: Cost::ZERO, is_limited };
            self.serve_tenant(tenant, &mut bill, &mut round);
            round.handler.charge(tenant, Charge { cost: bill.spent, backlogged: bill.backlogged });
            round.cost = round.cost.saturating_sub(bill.spent);
            self.tenants.end_turn(tenant);
        }
        ROUND_COST.saturating_sub(round.cost)
    }

    /// Serves each of the tenant's waiting connections at most once.
    fn serve_tenant(
        &mut self,
        tenant: Principal,
        bill: &mut Bill,
        round: &mut Round<impl Handler>,
    ) {
        let queue = self.tenants.queue(tenant);
        let caught_up = queue.since;
        let mut closes = 0;
        for _ in 0..queue.waiting.len() {
            if bill.is_spent() || round.is_over() || closes == CLOSES_PER_TURN {
                break;
            }
            let waiting = self.tenants.queue(tenant).waiting.pop_front().expect("it was counted");
            let Waiting { key, conn, since } = waiting;
            if self.connections.get(key).is_none_or(|it| it.party != Party::Client(conn)) {
                continue;
            }
            // Behind its tenant's rate even a short request can wait long, which no read would show.
            let held = if bill.is_limited { self.now - since } else { Duration::ZERO };
            round.sockets -= 1;
            let spent_before = bill.spent;
            let served = match self.connections[key].client.unserved.is_empty() {
                true => self.read_requests(waiting, caught_up, held, bill, round),
                false => self.resume_requests(waiting, held, bill, round.handler),
            };
            if self.connections[key].client.has_backlog() {
                bill.backlogged += bill.spent.saturating_sub(spent_before);
            }
            match served {
                Ok(acts_for) => self.finish_serving(key, acts_for),
                Err(why) => {
                    self.close(key, why);
                    closes += 1;
                }
            }
        }
    }

    /// Reads the socket once, and serves what the budget allows of it.
    fn read_requests(
        &mut self,
        Waiting { key, conn, .. }: Waiting,
        caught_up: Instant,
        held: Duration,
        bill: &mut Bill,
        round: &mut Round<impl Handler>,
    ) -> Result<Principal, Hangup> {
        let Round { buffers: Buffers { wire, plain }, handler, .. } = round;
        let room = if bill.is_limited { LIMITED_READ_BYTES } else { READ_BYTES };
        bill.spent += price::SOCKET_READ;
        let count = self.read_socket(key, &mut wire[..room])?;
        self.coalescing.on_read();
        round.bytes = round.bytes.saturating_sub(count);
        bill.spent += price::WIRE_BYTE * count;
        if count == 0 {
            return Ok(self.connections[key].client.tenant);
        }
        let bytes = self.decrypt(key, &wire[..count], plain)?;
        let connection = &mut self.connections[key];
        bill.spent += price::FRAMING_BYTE * connection.stream.take_framing_bytes();
        let client = &mut connection.client;
        client.has_unread = count == room;
        client.wait = client.backlog.on_read(count, room, caught_up, self.now);
        handler.on_client_backlog(client.wait.max(held));

        let mut acts_for = client.tenant;
        connection.frames.feed_owned(bytes, |payload| {
            let mut requests = &payload[..];
            bill.spent += price::FRAME;
            if client.unserved.is_empty() && !bill.is_spent() {
                acts_for = bill.serve(conn, &mut requests, *handler)?;
            }
            let left_bytes = requests.len();
            client.unserved.push(payload, left_bytes);
            Ok::<_, Hangup>(())
        })?;
        Ok(acts_for)
    }

    /// Goes on with requests that were read in an earlier turn.
    fn resume_requests(
        &mut self,
        Waiting { key, conn, .. }: Waiting,
        held: Duration,
        bill: &mut Bill,
        handler: &mut impl Handler,
    ) -> Result<Principal, Hangup> {
        let client = &mut self.connections[key].client;
        handler.on_client_backlog(client.wait.max(held));
        let mut acts_for = client.tenant;
        while let Some(mut requests) = client.unserved.front().filter(|_| !bill.is_spent()) {
            acts_for = bill.serve(conn, &mut requests, handler)?;
            client.unserved.advance(requests.len());
        }
        // Nothing was read, but the answers need a write, which is the dearer half of this price.
        bill.spent += price::SOCKET_READ;
        Ok(acts_for)
    }

    fn finish_serving(&mut self, key: Key, acts_for: Principal) {
        self.connections[key].client.state = ClientState::Idle;
        self.move_to_tenant(key, acts_for);
        self.count_bytes(key);
        self.schedule(key);
    }

    /// Queues a client's connection for a turn, if it has requests and is reading its answers.
    pub(super) fn schedule(&mut self, key: Key) {
        let connection = &mut self.connections[key];
        let Party::Client(conn) = connection.party else { return };
        let has_requests = connection.has_requests();
        let client = &mut connection.client;
        let takes_answers = connection.outbox.len() < UNREAD_ANSWER_BYTES;
        if client.state == ClientState::Idle && has_requests && takes_answers {
            client.state = ClientState::Queued;
            self.tenants.enqueue(client.tenant, Waiting { key, conn, since: self.now });
        }
    }
}
