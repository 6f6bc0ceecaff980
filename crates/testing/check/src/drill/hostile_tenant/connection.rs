//! A connection that sends raw frames, with none of the client library's restraint.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use gridlog_protocol::wire::frontend::{Request, Response, Welcome};
use gridlog_protocol::{ClientId, Tag, codec};
use gridlog_transport::frame;
use gridlog_transport::handshake::{CallerReader, Greeting};
use gridlog_transport::tls::Tls;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// How long to wait for a session before asking for one again.
const SESSION_RETRY: Duration = Duration::from_millis(100);
const READ_BUFFER_BYTES: usize = 64 << 10;
/// How many welcomes and session IDs are kept until somebody asks for them. It is more than a table of sessions.
const KEPT_RESPONSES: usize = 1 << 20;

/// What the cluster did with the requests of one attack.
#[derive(Debug, Default)]
pub struct Tally {
    pub sent_bytes: AtomicU64,
    pub answered: AtomicU64,
    pub refused: AtomicU64,
}

/// An open connection to one node. A background task reads and counts its responses.
pub struct Connection {
    pub welcome: Welcome,
    writer: WriteHalf<TlsStream<TcpStream>>,
    responses: mpsc::Receiver<Kept>,
    reader: JoinSet<Result<()>>,
    tally: Arc<Tally>,
}

/// The responses whose contents an attack needs.
enum Kept {
    Welcome(Welcome),
    Session(ClientId),
}

impl Connection {
    pub async fn open(address: &str, tls: &Tls, tally: Arc<Tally>) -> Result<Connection> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let connector = TlsConnector::from(tls.client_config());
        let stream = connector.connect(Tls::server_name(), socket).await?;
        let (read_half, mut writer) = tokio::io::split(stream);

        let mut opening = Vec::new();
        Greeting::client(None, None).append(&mut opening);
        frame::append(
            &codec::encode(&Request::Hello { tag: Tag(0), unbatcher: None }),
            &mut opening,
        );
        writer.write_all(&opening).await?;
        writer.flush().await?;

        let (sender, mut responses) = mpsc::channel(KEPT_RESPONSES);
        let mut reader = JoinSet::new();
        reader.spawn(read_responses(read_half, sender, tally.clone()));
        let Some(Kept::Welcome(welcome)) = responses.recv().await else {
            bail!("{address} closed the connection")
        };
        Ok(Connection { welcome, writer, responses, reader, tally })
    }

    /// Sends `payload` as one frame.
    pub async fn send(&mut self, payload: &[u8]) -> Result<()> {
        let mut framed = Vec::new();
        frame::append(payload, &mut framed);
        self.send_bytes(&framed).await
    }

    /// Sends bytes that need not be whole frames. It waits for as long as the node does not read.
    pub async fn send_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.writer.write_all(bytes).await?;
        self.writer.flush().await?;
        self.tally.sent_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(())
    }

    /// Leaves all further responses unread, to pile up at the node.
    pub fn stop_reading(&mut self) {
        self.reader.abort_all();
    }

    /// The next session that was opened for this connection, if one is opened soon.
    async fn next_session(&mut self) -> Result<Option<ClientId>> {
        loop {
            let Ok(response) = timeout(SESSION_RETRY, self.responses.recv()).await else {
                return Ok(None);
            };
            if let Kept::Session(client) = response.context("the connection was closed")? {
                return Ok(Some(client));
            }
        }
    }
}

/// The two connections of a client: requests go to a batcher, and results come from an unbatcher.
pub struct Pair {
    pub batcher: Connection,
    pub unbatcher: Connection,
}

impl Pair {
    pub async fn attach(mut batcher: Connection, unbatcher: Connection) -> Result<Pair> {
        batcher.send(&codec::encode(&attach_request(&unbatcher.welcome))).await?;
        Ok(Pair { batcher, unbatcher })
    }

    /// Asks for a session until it gets one, and confirms it.
    pub async fn open_session(&mut self) -> Result<ClientId> {
        loop {
            self.batcher
                .send(&codec::encode(&Request::OpenProvisionalSession { tag: Tag(0) }))
                .await?;
            if let Some(client) = self.unbatcher.next_session().await? {
                self.batcher.send(&codec::encode(&confirmation(client))).await?;
                return Ok(client);
            }
        }
    }

    /// The requests that give their whole term to the sessions that have been opened since the last call.
    pub fn confirmations(&mut self) -> impl Iterator<Item = Request<'static>> {
        std::iter::from_fn(|| self.unbatcher.responses.try_recv().ok()).filter_map(|it| match it {
            Kept::Session(client) => Some(confirmation(client)),
            Kept::Welcome(_) => None,
        })
    }
}

fn confirmation(client: ClientId) -> Request<'static> {
    Request::ConfirmSession { tag: Tag(0), client }
}

/// Asks a batcher to send results to the connection that got `welcome`.
pub fn attach_request(welcome: &Welcome) -> Request<'static> {
    Request::Attach { unbatcher: welcome.node, conn: welcome.conn }
}

async fn read_responses(
    mut stream: ReadHalf<TlsStream<TcpStream>>,
    kept: mpsc::Sender<Kept>,
    tally: Arc<Tally>,
) -> Result<()> {
    let (mut frames, mut buffer) = (CallerReader::default(), vec![0; READ_BUFFER_BYTES]);
    loop {
        let length @ 1.. = stream.read(&mut buffer).await? else { return Ok(()) };
        frames.feed(&buffer[..length], |frame| {
            codec::decode_each(frame).try_for_each(|response| {
                record(response?, &kept, &tally);
                Ok(())
            })
        })?;
    }
}

fn record(response: Response<'_>, kept: &mpsc::Sender<Kept>, tally: &Tally) {
    let is_refusal = matches!(response, Response::Refused { .. });
    if is_refusal { &tally.refused } else { &tally.answered }.fetch_add(1, Relaxed);
    match response {
        Response::Welcome { welcome, .. } => _ = kept.try_send(Kept::Welcome(welcome)),
        Response::SessionOpened { client, .. } => _ = kept.try_send(Kept::Session(client)),
        _ => {}
    }
}
