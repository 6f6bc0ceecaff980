//! Serving clients' requests. Connections wait in a fair queue with one line for each tenant, and a
//! tenant is charged for all that its connections cost this node: reads, bytes and requests.
//!
//! No tenant has a rate. One that sends more than its share waits in its own sockets, where its
//! requests cost this node nothing. That is the backpressure for every kind of request, and for
//! garbage too.

use std::time::Duration;

use gridlog_protocol::{Cost, Principal, price};

use super::connection::{ClientState, Key, Party};
use super::hangup::Hangup;
use super::reading::Buffers;
use super::tenants::Waiting;
use super::{Endpoint, Handler};

/// A round serves at most this many sockets, for all tenants together.
pub const ROUND_SOCKETS: usize = 256;
const READ_BYTES: usize = 64 << 10;
/// A connection with this many bytes of answers unread is not served until it has taken some.
const UNREAD_ANSWER_BYTES: usize = 1 << 20;

/// One connection's turn: what it may cost, what it has cost, and whom the connection acts for.
struct Turn {
    budget: Cost,
    spent: Cost,
    acts_for: Principal,
}

impl Turn {
    /// Has the handler serve as many of `requests` as the budget allows, and leaves the rest.
    fn serve(
        &mut self,
        Waiting { conn, .. }: Waiting,
        requests: &mut &[u8],
        handler: &mut impl Handler,
    ) -> Result<(), Hangup> {
        let budget = self.budget.saturating_sub(self.spent);
        let served = handler.on_client_requests(conn, requests, budget);
        (self.spent, self.acts_for) = (self.spent + served.cost, served.tenant);
        Ok(served.outcome?)
    }

    fn is_spent(&self) -> bool {
        self.spent >= self.budget
    }
}

impl Endpoint {
    /// Gives connections their turns until the round is over, and returns what the turns cost.
    pub(super) fn serve_clients(
        &mut self,
        buffers: &mut Buffers,
        handler: &mut impl Handler,
    ) -> Cost {
        let mut spent = Cost::ZERO;
        if self.now < self.serve_clients_at {
            return spent;
        }
        for _ in 0..self.tenants.waiting.len().min(ROUND_SOCKETS) {
            let budget = self.limits.client_round.saturating_sub(spent);
            let Some((tenant, waiting)) = self.tenants.waiting.pop(|_| budget > Cost::ZERO) else {
                break;
            };
            let mut turn = Turn { budget, spent: price::SOCKET_READ, acts_for: tenant };
            self.take_turn(waiting, &mut turn, buffers, handler);
            self.tenants.waiting.charge(tenant, turn.spent);
            spent += turn.spent;
        }
        let rest = spent * self.limits.client_rest_factor;
        self.serve_clients_at = self.now + Duration::from_nanos(rest.as_nanos());
        spent
    }

    fn take_turn(
        &mut self,
        waiting: Waiting,
        turn: &mut Turn,
        buffers: &mut Buffers,
        handler: &mut impl Handler,
    ) {
        let Waiting { key, conn, .. } = waiting;
        let Some(connection) =
            self.connections.get(key).filter(|it| it.party == Party::Client(conn))
        else {
            return;
        };
        let served = match connection.client.unserved.is_empty() {
            true => self.read_requests(waiting, turn, buffers, handler),
            false => self.resume_requests(waiting, turn, handler),
        };
        if let Err(why) = served {
            turn.spent += price::CLOSE;
            return self.close(key, why);
        }
        self.connections[key].client.state = ClientState::Idle;
        self.move_to_tenant(key, turn.acts_for);
        self.count_bytes(key);
        self.schedule(key);
    }

    /// Reads the socket once, and serves what the budget allows of it.
    fn read_requests(
        &mut self,
        waiting: Waiting,
        turn: &mut Turn,
        Buffers { wire, plain }: &mut Buffers,
        handler: &mut impl Handler,
    ) -> Result<(), Hangup> {
        let Waiting { key, conn, since } = waiting;
        self.prepare_mailbox(key, conn);
        let count = self.read_socket(key, &mut wire[..READ_BYTES])?;
        self.coalescing.on_read();
        self.delegate_if_busy(key)?;
        let connection = &mut self.connections[key];
        let arrived = connection.client.unread_since.unwrap_or(since);
        connection.client.unread_since = connection.readable.then_some(arrived);
        connection.client.unserved_since = Some(arrived);
        if count == 0 {
            return Ok(());
        }
        let bytes = self.decrypt(key, &wire[..count], plain)?;
        let connection = &mut self.connections[key];
        let client = &mut connection.client;
        handler.on_client_backlog(self.now - since);
        handler.on_read_wait(arrived.elapsed());
        connection.frames.feed_owned(bytes, |payload| {
            let mut requests = &payload[..];
            if client.unserved.is_empty() && !turn.is_spent() {
                turn.serve(waiting, &mut requests, handler)?;
            }
            turn.spent += price::REQUEST;
            let left_bytes = requests.len();
            client.unserved.push(payload, left_bytes);
            Ok::<_, Hangup>(())
        })?;
        turn.spent += price::WIRE_BYTE * count;
        turn.spent += price::FRAMING_BYTE * connection.stream.take_framing_bytes();
        Ok(())
    }

    /// Goes on with requests that were read in an earlier turn.
    fn resume_requests(
        &mut self,
        waiting: Waiting,
        turn: &mut Turn,
        handler: &mut impl Handler,
    ) -> Result<(), Hangup> {
        let client = &mut self.connections[waiting.key].client;
        handler.on_read_wait(client.unserved_since.unwrap_or(waiting.since).elapsed());
        let unserved = &mut client.unserved;
        while let Some(mut requests) = unserved.front().filter(|_| !turn.is_spent()) {
            turn.serve(waiting, &mut requests, handler)?;
            unserved.advance(requests.len());
        }
        Ok(())
    }

    /// Queues a client's connection for a turn, if it has requests and is reading its answers.
    pub(super) fn schedule(&mut self, key: Key) {
        let connection = &mut self.connections[key];
        let Party::Client(conn) = connection.party else { return };
        let has_requests = connection.has_requests();
        let client = &mut connection.client;
        if connection.readable {
            client.unread_since.get_or_insert_with(|| self.now - self.last_round);
        }
        let takes_answers = connection.outbox.len() < UNREAD_ANSWER_BYTES;
        if client.state == ClientState::Idle && has_requests && takes_answers {
            client.state = ClientState::Queued;
            self.tenants.waiting.push(client.tenant, Waiting { key, conn, since: self.now });
        }
    }
}
