//! The hostile tenant's volumes, and the ways in which it can send requests.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::Namespace;
use gridlog_metadata::api::{Answer, MAX_NAME_BYTES, MAX_PAGE_ENTRIES, MAX_PATH_BYTES, Op};
use gridlog_metadata::{ImportBatch, NewEntry};
use gridlog_protocol::wire::frontend::{MAX_REQUEST_FRAME_BYTES, NO_FLOOR, Request};
use gridlog_protocol::{ClientId, Membership, Position, Role, Route, Seq, Tag, codec};
use gridlog_transport::tls::Tls;

use super::connection::{Connection, Pair, Tally};

/// Its volumes that are not split. The second is there to rename files into.
pub const VOLUMES: [&str; 2] = [VOLUME, "/hostile-2"];
pub const VOLUME: &str = "/hostile";
pub const FILE: &str = "/hostile/file";
/// A directory that holds one full page of the longest names.
pub const WIDE_DIRECTORY: &str = "/hostile/wide";
/// How many changes the attacks on the change feed have it search.
const FEED_CHANGES: usize = 16_000;
/// How many writes are in flight while those changes are made.
const CONCURRENT_CHANGES: usize = 256;
/// A paced attack sends this many writes in each interval, which is 2,000 a second.
const PACED_WRITES: usize = 20;
const PACED_INTERVAL: Duration = Duration::from_millis(10);

/// One of the hostile tenant's many concurrent clients.
#[derive(Clone)]
pub struct Attacker {
    /// Tells the attackers apart, and decides which nodes this one calls.
    pub index: usize,
    pub tls: Tls,
    pub membership: Arc<Membership>,
    /// A position after which the change feed has many changes.
    pub feed_start: Position,
    pub tally: Arc<Tally>,
}

/// What a stream of writes says about the results that it has collected.
#[derive(Clone, Copy)]
pub enum Floor {
    /// It has collected the results of all frames but the current one.
    Rising,
    /// It has collected none, so replicas must keep them all.
    Stuck,
    /// It does not say, so replicas must keep the newest.
    Absent,
}

/// An encoded write, and where to send it.
pub struct Command {
    pub route: Route,
    pub width: u32,
    pub bytes: Vec<u8>,
}

impl From<Op<'_>> for Command {
    fn from(op: Op<'_>) -> Command {
        Command { route: op.route(), width: op.width(), bytes: codec::encode(&op) }
    }
}

fn commands(ops: &[Op<'_>]) -> Vec<Command> {
    ops.iter().copied().map(Command::from).collect()
}

impl Attacker {
    /// Connects to a node of any role. Between them, the attackers reach every node.
    pub async fn connect_to_any_node(&self) -> Result<Connection> {
        let members: Vec<_> = self.membership.nodes.values().collect();
        self.connect(&members[self.index % members.len()].address).await
    }

    pub async fn connect_to(&self, role: Role) -> Result<Connection> {
        let nodes: Vec<_> = self.membership.with_role(role).collect();
        self.connect(&self.membership.nodes[&nodes[self.index % nodes.len()]].address).await
    }

    pub async fn connect_as_client(&self) -> Result<Pair> {
        let unbatcher = self.connect_to(Role::Unbatcher).await?;
        Pair::attach(self.connect_to(Role::Batcher).await?, unbatcher).await
    }

    async fn connect(&self, address: &str) -> Result<Connection> {
        Connection::open(address, &self.tls, self.tally.clone()).await
    }

    /// Repeats one read for ever.
    pub async fn flood_reads(&self, op: Op<'_>) -> Result<()> {
        self.flood(&read_request(&codec::encode(&op))).await
    }

    /// Sends frames that are full of one request, for ever.
    pub async fn flood(&self, request: &Request<'_>) -> Result<()> {
        self.flood_requests(&codec::encode(request)).await
    }

    /// The same for several requests that have been encoded one after the other.
    pub async fn flood_requests(&self, requests: &[u8]) -> Result<()> {
        let (mut pair, payload) = (self.connect_as_client().await?, full_frame(requests));
        loop {
            pair.batcher.send(&payload).await?;
        }
    }

    /// Writes `ops` in turn for ever, in one session.
    pub async fn flood_writes(&self, ops: &[Op<'_>]) -> Result<()> {
        self.flood_commands(&commands(ops), Floor::Rising).await
    }

    pub async fn flood_commands(&self, commands: &[Command], floor: Floor) -> Result<()> {
        let mut pair = self.connect_as_client().await?;
        let mut writes = Writes::new(pair.open_session().await?, floor);
        loop {
            pair.batcher.send(&writes.frame_of_at_most(usize::MAX, commands)).await?;
        }
    }

    /// Repeats one write for ever at a modest rate, whether or not it is answered.
    pub async fn pace_writes(&self, op: Op<'_>) -> Result<()> {
        let mut pair = self.connect_as_client().await?;
        let mut writes = Writes::new(pair.open_session().await?, Floor::Rising);
        let mut interval = tokio::time::interval(PACED_INTERVAL);
        loop {
            interval.tick().await;
            pair.batcher.send(&writes.frame_of_at_most(PACED_WRITES, &[op.into()])).await?;
        }
    }
}

/// As many copies of the encoded `requests` as fit in a frame.
pub fn full_frame(requests: &[u8]) -> Vec<u8> {
    requests.repeat(MAX_REQUEST_FRAME_BYTES / requests.len())
}

/// A read of the hostile tenant's own volume.
pub fn read_request(query: &[u8]) -> Request<'_> {
    Request::Read { tag: Tag(0), partition: gridlog_metadata::api::partition_of(VOLUME), query }
}

/// Numbers the writes of one session.
pub struct Writes {
    client: ClientId,
    floor: Floor,
    /// Number 1 is never used, so that a stuck floor always has a command below the rest.
    next: Seq,
}

impl Writes {
    pub fn new(client: ClientId, floor: Floor) -> Writes {
        Writes { client, floor, next: Seq(2) }
    }

    /// A frame's payload with as many writes as fit, taking `ops` in turn.
    pub fn fill_frame(&mut self, ops: &[Op<'_>]) -> Vec<u8> {
        self.frame_of_at_most(usize::MAX, &commands(ops))
    }

    pub fn frame_of_at_most(&mut self, count: usize, commands: &[Command]) -> Vec<u8> {
        let floor = match self.floor {
            Floor::Rising => self.next,
            Floor::Stuck => Seq(1),
            Floor::Absent => NO_FLOOR,
        };
        let mut payload = Vec::new();
        for &Command { ref route, width, bytes: ref command } in commands.iter().cycle().take(count)
        {
            let route = route.clone();
            let (client, seq, tag, length) = (self.client, self.next, Tag(0), payload.len());
            let write = Request::Write { tag, client, seq, floor, route, width, command };
            codec::append(&write, &mut payload);
            if payload.len() > MAX_REQUEST_FRAME_BYTES {
                payload.truncate(length);
                break;
            }
            self.next = Seq(seq.0 + 1);
        }
        payload
    }
}

/// A write that changes the entry at `path` every time.
pub fn change(path: &str) -> Op<'_> {
    Op::SetAttr { path, size: None, mode: Some(0o700), owner: None, if_version: None, token: None }
}

/// The path with the most parts that a path can have.
pub fn deepest_path() -> String {
    format!("{VOLUME}{}", "/d".repeat((MAX_PATH_BYTES - VOLUME.len()) / 2))
}

/// The largest import of new files with the longest names, which are unique to `batch`.
pub fn largest_import(directory: &str, batch: u64) -> ImportBatch {
    let mut import = ImportBatch::new(VOLUME);
    let name = |file| format!("{:-<MAX_NAME_BYTES$}", format!("{batch:x}.{file}"));
    while import.push(directory, NewEntry::file(&name(import.len()), 0)) {}
    import
}

/// Makes the files that the attacks use, as any honest client would.
pub async fn create_files(files: &Namespace) -> Result<()> {
    for directory in VOLUMES.into_iter().chain([WIDE_DIRECTORY]) {
        files.mkdir(directory).await?;
    }
    files.create(FILE, 0).await?;
    let (mut names, mut batch) = (0, 0);
    while names < MAX_PAGE_ENTRIES {
        let answer = files.execute(largest_import(WIDE_DIRECTORY, batch).op()).await?;
        let Answer::Imported(imported) = answer else { bail!("an import got {answer:?}") };
        ensure!(imported.stopped.is_none(), "an import stopped early: {imported:?}");
        (names, batch) = (names + imported.created, batch + 1);
    }
    let deepest = deepest_path();
    for end in (VOLUME.len() + 2..=deepest.len()).step_by(2) {
        files.mkdir(&deepest[..end]).await?;
    }
    Ok(())
}

/// Has the change feed record many changes, and returns the position before the first.
pub async fn fill_feed(files: &Namespace) -> Result<Position> {
    let start = files.watch(VOLUME, None).await?.position();
    let changes = stream::iter(0..FEED_CHANGES).map(|_| files.execute(change(FILE)));
    changes.buffer_unordered(CONCURRENT_CHANGES).try_for_each(async |_| Ok(())).await?;
    Ok(start)
}
