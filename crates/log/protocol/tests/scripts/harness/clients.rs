//! The clients' side of a script.

use std::sync::Arc;

use gridlog_protocol::access::Credentials;
use gridlog_protocol::wire::frontend::{Admin, Refusal, Request, Response, Welcome};
use gridlog_protocol::{ClientId, ConnId, Membership, PartitionId, Route, Seq, Tag, codec};

use super::Cluster;

/// A connection to a batcher, and the partition that its requests are for.
#[derive(Clone, Copy)]
pub struct Client {
    pub batcher: &'static str,
    pub conn: ConnId,
    pub partition: PartitionId,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Result(String),
    Refused(Refusal),
    Done(Result<(), String>),
    Welcome(Welcome),
}

impl Cluster {
    pub fn connect(&mut self, batcher: &'static str, partition: u16) -> Client {
        self.connect_with(Credentials::UNAUTHENTICATED, batcher, partition)
    }

    pub fn connect_with(
        &mut self,
        credentials: Credentials,
        batcher: &'static str,
        partition: u16,
    ) -> Client {
        let unbatcher = self.id(if self.first.plain { batcher } else { "u1" });
        let conn = ConnId(self.tag().0);
        self.host(batcher).on_client_open(conn, credentials);
        self.host(batcher).on_request(conn, Request::Attach { unbatcher, conn });
        Client { batcher, conn, partition: PartitionId(partition) }
    }

    /// Like all requests, it goes no further than the batcher until the cluster runs.
    pub fn write_as(&mut self, client: Client, text: &str) -> Tag {
        self.request(client, |tag| Request::Write {
            tag,
            client: ClientId(client.conn.0),
            seq: Seq(tag.0),
            floor: Seq(0),
            route: Route::One(client.partition),
            width: 1,
            command: text.as_bytes(),
        })
    }

    pub fn request<'a>(&mut self, client: Client, make: impl Fn(Tag) -> Request<'a>) -> Tag {
        let tag = self.tag();
        self.host(client.batcher).on_request(client.conn, make(tag));
        tag
    }

    /// Through `b1`.
    pub fn write(&mut self, text: &str) -> Tag {
        let client = self.connect("b1", 0);
        self.write_as(client, text)
    }

    /// Through `b2`.
    pub fn read(&mut self) -> Tag {
        let client = self.connect("b2", 0);
        self.read_as(client)
    }

    pub fn read_as(&mut self, client: Client) -> Tag {
        self.request(client, |tag| Request::Read { tag, partition: client.partition, query: &[] })
    }

    /// Writes, and waits for the acknowledgement.
    #[track_caller]
    pub fn commit(&mut self, text: &str) {
        let write = self.write(text);
        assert_eq!(self.result(write), text);
    }

    /// Reads, and tries again if it is refused.
    #[track_caller]
    pub fn contents(&mut self) -> String {
        for _ in 0..20 {
            let read = self.read();
            match self.wait_for(read) {
                Reply::Result(text) => return text,
                _ => self.run_ms(100),
            }
        }
        panic!("every read was refused");
    }

    /// Sends a request on a connection that is closed again at once. Its answer is still recorded.
    pub fn send_once(&mut self, node: &str, request: Request<'_>) {
        let (conn, host) = (ConnId(0), self.host(node));
        host.on_client_open(conn, Credentials::UNAUTHENTICATED);
        host.on_request(conn, request);
        host.on_client_close(conn);
    }

    /// What a batcher tells a client that would use `u1`.
    pub fn welcome(&mut self, batcher: &str) -> Welcome {
        let (tag, unbatcher) = (self.tag(), Some(self.id("u1")));
        self.send_once(batcher, Request::Hello { tag, unbatcher });
        match self.wait_for(tag) {
            Reply::Welcome(welcome) => welcome,
            other => panic!("a hello was answered with {other:?}"),
        }
    }

    pub fn order(&mut self, node: &str, order: Admin) -> Result<(), String> {
        let tag = self.tag();
        self.send_once(node, Request::Admin { tag, order });
        match self.wait_for(tag) {
            Reply::Done(outcome) => outcome,
            other => panic!("an order was answered with {other:?}"),
        }
    }

    /// Asks the leader for the next membership, which is its own with `edit` made.
    pub fn reconfigure(&mut self, edit: impl FnOnce(&mut Membership)) -> Result<(), String> {
        let leader = self.leader();
        let mut next = Membership::clone(&self.host(&leader).cx.membership);
        next.epoch.0 += 1;
        edit(&mut next);
        self.order(&leader, Admin::Reconfigure(Arc::new(next)))
    }

    pub fn reply(&self, tag: Tag) -> Option<Reply> {
        self.replies.get(&tag).cloned()
    }

    #[track_caller]
    pub fn wait_for(&mut self, tag: Tag) -> Reply {
        self.run_until("the request is answered", |c| c.reply(tag).is_some());
        self.replies[&tag].clone()
    }

    #[track_caller]
    pub fn result(&mut self, tag: Tag) -> String {
        match self.wait_for(tag) {
            Reply::Result(text) => text,
            other => panic!("the request was answered with {other:?}"),
        }
    }

    pub(super) fn on_answer(&mut self, frame: &[u8]) {
        for response in codec::decode_each(frame) {
            let (tag, reply) = match response.unwrap() {
                Response::Result { tag, result } => {
                    (tag, Reply::Result(String::from_utf8_lossy(result).into()))
                }
                Response::Refused { tag, why } => (tag, Reply::Refused(why)),
                Response::Done { tag, outcome } => (tag, Reply::Done(outcome)),
                Response::Welcome { tag, welcome } => (tag, Reply::Welcome(welcome)),
                _ => continue,
            };
            self.replies.entry(tag).or_insert(reply);
        }
    }

    fn tag(&mut self) -> Tag {
        self.tags += 1;
        Tag(self.tags)
    }
}
