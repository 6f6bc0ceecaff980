//! A bare connection to one node, for requests that a session never sends.

use std::collections::VecDeque;
use std::time::Duration;

use gridlog_client::admin;
use gridlog_client::core::LinkId;
use gridlog_protocol::wire::frontend::{Admin, Request, Response};
use gridlog_protocol::{ConnId, NodeId, Tag, codec};
use gridlog_transport::frame;
use gridlog_transport::handshake::{CallerReader, Greeting};

use super::Io;
use crate::connections::CLUSTER;
use crate::env::PATIENCE;

/// A session numbers its links from 1, and never gets this far.
const FIRST_LINE: u64 = 1 << 63;

/// How long a node may take over a question.
const ANSWER_TIMEOUT: Duration = PATIENCE.saturating_mul(5);

pub fn is_line(link: LinkId) -> bool {
    link.0 >= FIRST_LINE
}

/// It hangs up when it is dropped.
pub struct Line {
    io: Io,
    link: LinkId,
    conn: ConnId,
    /// The greeting, until it has left with the first request.
    unsent: Vec<u8>,
}

#[derive(Default)]
pub struct Inbox {
    reader: CallerReader,
    /// Each is one encoded response.
    responses: VecDeque<Vec<u8>>,
    is_closed: bool,
}

impl Inbox {
    pub fn on_bytes(&mut self, bytes: Option<Vec<u8>>) {
        let Some(bytes) = bytes else { return self.is_closed = true };
        let fed = self.reader.feed(&bytes, |frame| {
            for response in codec::decode_each::<Response>(frame) {
                // A node that is stopping sends welcomes unasked.
                match response? {
                    Response::Welcome { .. } => {}
                    response => self.responses.push_back(codec::encode(&response)),
                }
            }
            Ok(())
        });
        self.is_closed |= fed.is_err();
    }
}

impl Line {
    pub async fn open(io: &Io, node: NodeId) -> Line {
        let (link, mut unsent) = (LinkId(FIRST_LINE + io.fresh_token()), Vec::new());
        Greeting::client(Some(CLUSTER), Some(node)).append(&mut unsent);
        io.shared().lines.insert(link, Inbox::default());
        let conn = io.driver(move |driver, env| driver.connect(link, node, env)).await;
        Line { io: io.clone(), link, conn, unsent }
    }

    pub fn send(&mut self, request: &Request<'_>) {
        let (conn, mut bytes) = (self.conn, std::mem::take(&mut self.unsent));
        frame::append(&codec::encode(request), &mut bytes);
        self.io.post(move |_, env| env.send_to_node(conn, Some(bytes)));
    }

    /// Sends a request, and returns the encoded response.
    pub async fn exchange(&mut self, request: Request<'_>) -> Result<Vec<u8>, admin::Error> {
        self.send(&request);
        self.receive(ANSWER_TIMEOUT).await.ok_or(admin::Error::TimedOut)
    }

    pub async fn order(&mut self, order: Admin) -> Result<Vec<u8>, admin::Error> {
        self.exchange(Request::Admin { tag: Tag(0), order }).await
    }

    /// The next encoded response, unless the connection ends or the time runs out first.
    pub async fn receive(&mut self, timeout: Duration) -> Option<Vec<u8>> {
        let next = self.io.wait_for(self.io.time() + timeout, |shared| {
            let inbox = shared.lines.get_mut(&self.link).expect("the line is open");
            let response = inbox.responses.pop_front();
            (response.is_some() || inbox.is_closed).then_some(response)
        });
        next.await.flatten()
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        let conn = self.conn;
        self.io.shared().lines.remove(&self.link);
        self.io.post(move |_, env| env.send_to_node(conn, None));
    }
}

pub fn decode(response: &[u8]) -> Response<'_> {
    codec::decode(response).expect("what was encoded can be decoded")
}
