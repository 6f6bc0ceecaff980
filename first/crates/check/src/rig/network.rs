//! A network that can be made to fail without privileges: a TCP relay in front of each node.
//!
//! Each node listens on a private port, and the relay on its public one. The caller's greeting
//! says who is at the other end.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use gridlog_protocol::NodeId;
use gridlog_transport::handshake::{Greeting, Speaker};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

const CHUNK_BYTES: usize = 32 << 10;
/// How many chunks one direction of a connection holds before its sender feels it.
const CHUNKS_IN_FLIGHT: usize = 64;
/// What a lost packet costs on Linux.
const RETRANSMISSION: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum End {
    Node(NodeId),
    Clients,
}

/// What is wrong with the links to and from one node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Impairment {
    /// Each chunk waits for a random time up to this.
    pub delay: Duration,
    /// The chance that a chunk is lost, and holds up its stream until TCP sends it again.
    pub loss: f64,
    /// The chance that a chunk is lost for good, with its connection and all that is in flight.
    pub reset: f64,
}

#[derive(Debug, Default)]
struct Conditions {
    /// Bytes from the first to the second wait, and arrive long out of date if the cut heals
    /// before the connection is given up. So does news that the connection was closed.
    cuts: BTreeSet<(End, End)>,
    impairments: BTreeMap<End, Impairment>,
}

#[derive(Clone, Debug, Default)]
pub struct Network(watch::Sender<Conditions>);

impl Network {
    /// Relays the connections that `public` accepts to `node`, which listens at `private`.
    pub async fn relay(self, node: NodeId, public: TcpListener, private: String) {
        loop {
            let Ok((caller, _)) = public.accept().await else { continue };
            tokio::spawn(self.clone().carry(caller, End::Node(node), private.clone()));
        }
    }

    /// Cuts one direction.
    pub fn cut(&self, from: End, to: End) {
        self.0.send_modify(|conditions| conditions.cuts.extend([(from, to)]));
    }

    pub fn impair(&self, node: NodeId, impairment: Impairment) {
        self.0.send_modify(|conditions| {
            conditions.impairments.extend([(End::Node(node), impairment)])
        });
    }

    pub fn heal(&self) {
        self.0.send_replace(Conditions::default());
    }

    async fn carry(self, mut caller: TcpStream, to: End, private: String) -> io::Result<()> {
        let mut callee = TcpStream::connect(private).await?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        let (from, greeting) = read_greeting(&mut caller).await?;
        let ((caller_in, caller_out), (callee_in, callee_out)) = (caller.split(), callee.split());
        tokio::select! {
            ended = self.pump((from, to), greeting, caller_in, callee_out) => ended,
            ended = self.pump((to, from), Vec::new(), callee_in, caller_out) => ended,
        }
    }

    /// Carries one direction, beginning with `first`, until the connection should close.
    async fn pump(
        &self,
        link: (End, End),
        first: Vec<u8>,
        mut source: ReadHalf<'_>,
        mut sink: WriteHalf<'_>,
    ) -> io::Result<()> {
        let (sender, mut in_flight) = mpsc::channel(CHUNKS_IN_FLIGHT);
        let send = async move {
            let mut buffer = vec![0; CHUNK_BYTES];
            let _ = sender.send((Instant::now(), first)).await;
            while let Ok(length @ 1..) = source.read(&mut buffer).await {
                let delay = self.delay(link).ok_or(io::ErrorKind::ConnectionReset)?;
                let _ = sender.send((Instant::now() + delay, buffer[..length].to_vec())).await;
            }
            Ok(())
        };
        let deliver = async {
            let mut conditions = self.0.subscribe();
            loop {
                let chunk = in_flight.recv().await;
                let _ = conditions.wait_for(|conditions| !conditions.cuts.contains(&link)).await;
                let Some((due, bytes)) = chunk else { return io::Result::Ok(()) };
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                sink.write_all(&bytes).await?;
            }
        };
        tokio::try_join!(send, deliver).map(drop)
    }

    /// How long the next chunk takes, or `None` if it breaks the connection.
    fn delay(&self, (from, to): (End, End)) -> Option<Duration> {
        let impairments = &self.0.borrow().impairments;
        let Some(impairment) = impairments.get(&from).or(impairments.get(&to)) else {
            return Some(Duration::ZERO);
        };
        let stall = RETRANSMISSION * u32::from(rand::random_bool(impairment.loss));
        let delay = impairment.delay.mul_f64(rand::random()) + stall;
        (!rand::random_bool(impairment.reset)).then_some(delay)
    }
}

/// Who is calling, and the bytes that were read to find out. Nonsense is the node's to refuse.
async fn read_greeting(caller: &mut TcpStream) -> io::Result<(End, Vec<u8>)> {
    let mut bytes = Vec::new();
    while caller.read_buf(&mut bytes).await? > 0 {
        match Greeting::take(&mut &bytes[..]).map(|greeting| Some(greeting?.speaker)) {
            Ok(None) => {}
            Ok(Some(Speaker::Node { id, .. })) => return Ok((End::Node(id), bytes)),
            Ok(Some(Speaker::Client)) | Err(_) => return Ok((End::Clients, bytes)),
        }
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}
