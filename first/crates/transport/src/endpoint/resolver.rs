//! Looks up host names on a thread of its own, since a look-up can block for seconds.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{self, Receiver, Sender};

use gridlog_protocol::NodeId;

use super::poller::Waker;

pub struct Resolved {
    pub node: NodeId,
    pub address: String,
    pub outcome: io::Result<Vec<SocketAddr>>,
}

/// Each peer has at most one question open, which bounds both queues.
pub struct Resolver {
    questions: Sender<(NodeId, String)>,
    answers: Receiver<Resolved>,
}

impl Resolver {
    pub fn start(waker: Waker) -> io::Result<Resolver> {
        let (questions, inbox) = mpsc::channel::<(NodeId, String)>();
        let (outbox, answers) = mpsc::channel();
        std::thread::Builder::new().name("resolver".into()).spawn(move || {
            for (node, address) in inbox {
                let outcome = address.to_socket_addrs().map(Iterator::collect);
                if outbox.send(Resolved { node, address, outcome }).is_ok() {
                    waker.wake();
                }
            }
        })?;
        Ok(Resolver { questions, answers })
    }

    pub fn ask(&self, node: NodeId, address: &str) {
        self.questions.send((node, address.into())).expect("the thread runs until this is dropped");
    }

    pub fn answer(&self) -> Option<Resolved> {
        self.answers.try_recv().ok()
    }
}
