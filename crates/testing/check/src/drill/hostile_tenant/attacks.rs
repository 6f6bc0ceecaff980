//! Every kind of request that a client can send, each at its most costly.

use std::future::pending;

use anyhow::Result;
use gridlog_metadata::api::{MAX_PAGE_ENTRIES, Op, partition_of};
use gridlog_protocol::wire::feed::{Question, Scope};
use gridlog_protocol::wire::frontend::{Admin, MAX_COMMAND_BYTES, Request};
use gridlog_protocol::{ClientId, Position, Principal, Seq, Tag, codec};
use gridlog_transport::frame;

use super::attacker::{
    Attacker, FILE, Floor, VOLUME, VOLUMES, WIDE_DIRECTORY, Writes, change, deepest_path,
    full_frame, largest_import, read_request,
};
use super::connection::attach_request;
use super::split_volumes;

/// How many connections each attacker holds in the attacks that are about their number.
const HELD_CONNECTIONS: usize = 64;
/// How many sessions each attacker renews.
const RENEWED_SESSIONS: usize = 16;
/// Each connection has limits of its own on opening and closing sessions, so that attack uses many.
const CHURNING_CLIENTS: usize = 32;
/// How many sessions one frame opens, and how many it closes. A batcher admits this many at once.
const CHURNED_SESSIONS: u64 = 400;
const CONFIRMATIONS_IN_A_FRAME: usize = 4096;
const TAG: Tag = Tag(0);

/// They run in this order. Those whose effects outlast them come last.
#[derive(
    Clone, Copy, Debug, PartialEq, PartialOrd, clap::ValueEnum, strum::Display, strum::VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Attack {
    /// Ask every node for the membership: two bytes in, a kilobyte out
    Membership,
    /// Ping every node
    Hello,
    /// Send every node an operator's orders
    DeniedOrders,
    /// Send every node reads of another tenant's volume
    DeniedReads,
    /// Attach again and again, and claim to be a gateway
    Attach,
    /// Send every node one request to a frame
    TinyFrames,
    /// Hold many connections, each with all but the last byte of the largest frame
    UnfinishedFrames,
    /// Open and drop TLS connections
    Handshakes,
    /// Read one file
    Stats,
    /// Read the deepest path
    DeepPaths,
    /// List three entries at a time
    ShortLists,
    /// List the largest page
    LongLists,
    /// List the largest page on many connections, and never read the answers
    UnreadAnswers,
    /// Change one file
    Writes,
    /// Change the deepest path
    DeepWrites,
    /// Send the largest commands, which change nothing
    LargeWrites,
    /// Rename a file between two volumes, and change a volume's entry in `/`
    CrossVolume,
    /// Change a volume's entry in `/`, too slowly to be held to a rate
    PacedVolumeChanges,
    /// Rename between two volumes, too slowly to be held to a rate
    PacedRenames,
    /// Have the change feed search many changes for a path that has none
    FeedScans,
    /// Ask the change feed for its largest page
    FeedPages,
    /// Have the change feed search every partition, as for a volume that is spread
    SpreadWatches,
    /// Ask for the routes of a heavily split volume
    RouteQueries,
    /// List a directory through the log, on the most partitions that a read may name
    LoggedReads,
    /// Ask for the usage of a directory that 448 partitions hold
    Counts,
    /// Rename a directory that 448 partitions hold
    WideTransactions,
    /// Rename the largest directories that a vote can carry between two volumes
    CarriedRenames,
    /// Rename a directory with 4,095 split children within its volume
    SplitRenames,
    /// Rename that directory between two volumes, which moves its part of the routing table
    RehomingRenames,
    /// Try the same with a part of the routing table that is too large to be moved
    OversizedRenames,
    /// Change the files of a spread volume, with writes that their caller numbers
    NumberedWrites,
    /// Make directories with the longest names and split them, until the routing table is full
    ForcedSplits,
    /// Renew many sessions in turn
    Renewals,
    /// Open and close sessions on many connections
    SessionChurn,
    /// Write in ever more sessions, and never collect a result
    StoredResults,
    /// Open sessions, and never close them
    Sessions,
    /// Import files with the longest names, until there is no room for more
    Fill,
    /// Send a write to each partition in turn, though it has nothing of the volume
    MisroutedWrites,
}

impl Attack {
    pub fn reads_the_feed(self) -> bool {
        matches!(self, Attack::FeedScans | Attack::FeedPages | Attack::SpreadWatches)
    }

    /// Whether it gets an attacker of its own when attacks run together, and so takes none from the
    /// others.
    pub fn is_extra(self) -> bool {
        (Attack::SpreadWatches..=Attack::ForcedSplits).contains(&self)
            || matches!(self, Attack::SessionChurn | Attack::MisroutedWrites)
    }

    /// Whether it relies on staying cheap. Such an attack has just one attacker.
    pub fn is_paced(self) -> bool {
        matches!(self, Attack::PacedVolumeChanges | Attack::PacedRenames)
    }

    /// The most connections that one attacker has open to one node.
    pub fn connections(self) -> usize {
        match self {
            Attack::UnfinishedFrames | Attack::UnreadAnswers => HELD_CONNECTIONS,
            Attack::SessionChurn => 2 * CHURNING_CLIENTS,
            _ => 2,
        }
    }

    /// Goes on until a node closes a connection.
    pub async fn run(self, attacker: &Attacker) -> Result<()> {
        let list = |limit| Op::List { path: WIDE_DIRECTORY, after: None, limit: Some(limit) };
        match self {
            Attack::Membership => {
                flood_any_node(attacker, &[Request::Membership { tag: TAG }]).await
            }
            Attack::Hello => {
                flood_any_node(attacker, &[Request::Hello { tag: TAG, unbatcher: None }]).await
            }
            Attack::DeniedOrders => denied_orders(attacker).await,
            Attack::DeniedReads => denied_reads(attacker).await,
            Attack::Attach => attach(attacker).await,
            Attack::TinyFrames => tiny_frames(attacker).await,
            Attack::UnfinishedFrames => unfinished_frames(attacker).await,
            Attack::Handshakes => handshakes(attacker).await,
            Attack::Stats => attacker.flood_reads(Op::Stat { path: FILE }).await,
            Attack::DeepPaths => attacker.flood_reads(Op::Stat { path: &deepest_path() }).await,
            Attack::ShortLists => attacker.flood_reads(list(3)).await,
            Attack::LongLists => attacker.flood_reads(list(MAX_PAGE_ENTRIES)).await,
            Attack::UnreadAnswers => unread_answers(attacker, list(MAX_PAGE_ENTRIES)).await,
            Attack::Writes => attacker.flood_writes(&[change(FILE)]).await,
            Attack::DeepWrites => attacker.flood_writes(&[change(&deepest_path())]).await,
            Attack::LargeWrites => large_writes(attacker).await,
            Attack::CrossVolume => cross_volume(attacker).await,
            Attack::PacedVolumeChanges => attacker.pace_writes(change(VOLUME)).await,
            Attack::PacedRenames => paced_renames(attacker).await,
            Attack::FeedScans => feed(attacker, "/hostile/never-changed").await,
            Attack::FeedPages => feed(attacker, VOLUME).await,
            Attack::SpreadWatches => split_volumes::spread_watches(attacker).await,
            Attack::RouteQueries => split_volumes::route_queries(attacker).await,
            Attack::LoggedReads => split_volumes::logged_reads(attacker).await,
            Attack::Counts => split_volumes::counts(attacker).await,
            Attack::WideTransactions => split_volumes::wide_transactions(attacker).await,
            Attack::CarriedRenames => split_volumes::carried_renames(attacker).await,
            Attack::SplitRenames => split_volumes::split_renames(attacker).await,
            Attack::RehomingRenames => split_volumes::rehoming_renames(attacker).await,
            Attack::OversizedRenames => split_volumes::oversized_renames(attacker).await,
            Attack::NumberedWrites => split_volumes::numbered_writes(attacker).await,
            Attack::MisroutedWrites => split_volumes::misrouted_writes(attacker).await,
            Attack::ForcedSplits => split_volumes::forced_splits(attacker).await,
            Attack::Renewals => renewals(attacker).await,
            Attack::SessionChurn => session_churn(attacker).await,
            Attack::StoredResults => stored_results(attacker).await,
            Attack::Sessions => sessions(attacker).await,
            Attack::Fill => fill(attacker).await,
        }
    }
}

fn encode_all(requests: &[Request<'_>]) -> Vec<u8> {
    requests.iter().flat_map(codec::encode).collect()
}

async fn flood_any_node(attacker: &Attacker, requests: &[Request<'_>]) -> Result<()> {
    let mut connection = attacker.connect_to_any_node().await?;
    let payload = full_frame(&encode_all(requests));
    loop {
        connection.send(&payload).await?;
    }
}

async fn denied_orders(attacker: &Attacker) -> Result<()> {
    flood_any_node(attacker, &[Request::Admin { tag: TAG, order: Admin::Status }]).await
}

async fn denied_reads(attacker: &Attacker) -> Result<()> {
    let foreign = codec::encode(&Op::Stat { path: "/another-tenant" });
    flood_any_node(attacker, &[read_request(&foreign)]).await
}

async fn attach(attacker: &Attacker) -> Result<()> {
    let pair = attacker.connect_as_client().await?;
    let act_for = Request::ActFor { principal: Principal(1) };
    flood_any_node(attacker, &[attach_request(&pair.unbatcher.welcome), act_for]).await
}

async fn tiny_frames(attacker: &Attacker) -> Result<()> {
    let (mut connection, mut one) = (attacker.connect_to_any_node().await?, Vec::new());
    frame::append(&codec::encode(&Request::Hello { tag: TAG, unbatcher: None }), &mut one);
    loop {
        connection.send_bytes(&one).await?;
    }
}

async fn unfinished_frames(attacker: &Attacker) -> Result<()> {
    let (mut held, mut unfinished) = (Vec::new(), Vec::new());
    frame::append(
        &full_frame(&codec::encode(&Request::Hello { tag: TAG, unbatcher: None })),
        &mut unfinished,
    );
    unfinished.pop();
    for _ in 0..HELD_CONNECTIONS {
        held.push_mut(attacker.connect_to_any_node().await?).send_bytes(&unfinished).await?;
    }
    pending().await
}

async fn handshakes(attacker: &Attacker) -> Result<()> {
    loop {
        attacker.connect_to_any_node().await?;
    }
}

async fn unread_answers(attacker: &Attacker, list: Op<'_>) -> Result<()> {
    let lists = codec::encode(&read_request(&codec::encode(&list))).repeat(16);
    let mut held = Vec::new();
    for _ in 0..HELD_CONNECTIONS {
        let pair = held.push_mut(attacker.connect_as_client().await?);
        pair.batcher.stop_reading();
        pair.unbatcher.stop_reading();
        for pair in &mut held {
            pair.batcher.send(&lists).await?;
        }
    }
    Ok(())
}

async fn large_writes(attacker: &Attacker) -> Result<()> {
    let items = &vec![0xff; MAX_COMMAND_BYTES - 64];
    let count = items.len() as u32;
    attacker.flood_writes(&[Op::Import { path: VOLUME, count, items }]).await
}

async fn cross_volume(attacker: &Attacker) -> Result<()> {
    let [here, there] = &VOLUMES.map(|volume| format!("{volume}/moving-{}", attacker.index));
    let create = Op::Create { path: here, size: None, mode: None, owner: None };
    let rename = |from, to| Op::Rename { from, to, replace: true, token: None, to_token: None };
    attacker.flood_writes(&[create, rename(here, there), rename(there, here), change(VOLUME)]).await
}

async fn paced_renames(attacker: &Attacker) -> Result<()> {
    let [from, to] = &VOLUMES.map(|volume| format!("{volume}/absent"));
    attacker.pace_writes(Op::Rename { from, to, replace: true, token: None, to_token: None }).await
}

async fn feed(attacker: &Attacker, filter: &str) -> Result<()> {
    let question = Question::Changes {
        scope: Scope::One(partition_of(VOLUME)),
        filter: filter.as_bytes(),
        after: Some(attacker.feed_start),
        until: Position(u64::MAX),
        lacking: Vec::new(),
    };
    attacker.flood(&read_request(&question.encode())).await
}

async fn renewals(attacker: &Attacker) -> Result<()> {
    let (mut pair, mut renewals) = (attacker.connect_as_client().await?, Vec::new());
    for _ in 0..RENEWED_SESSIONS {
        renewals.push(Request::Renew { client: pair.open_session().await?, floor: Seq(1) });
    }
    let payload = full_frame(&encode_all(&renewals));
    loop {
        pair.batcher.send(&payload).await?;
    }
}

async fn session_churn(attacker: &Attacker) -> Result<()> {
    let mut pairs = Vec::new();
    for _ in 0..CHURNING_CLIENTS {
        pairs.push(attacker.connect_as_client().await?);
    }
    // Session IDs follow log positions, so those to close can be guessed without waiting to be told.
    let ClientId(mut next) = pairs[0].open_session().await?;
    loop {
        for pair in &mut pairs {
            let close = |id| Request::CloseSession { tag: TAG, client: ClientId(id) };
            let mut requests =
                vec![Request::OpenProvisionalSession { tag: TAG }; CHURNED_SESSIONS as usize];
            requests.extend((next..next + CHURNED_SESSIONS).map(close));
            next += CHURNED_SESSIONS;
            pair.batcher.send(&encode_all(&requests)).await?;
        }
    }
}

async fn stored_results(attacker: &Attacker) -> Result<()> {
    let mut pair = attacker.connect_as_client().await?;
    let delete_nothing = Op::Delete { path: "/hostile/x", if_version: None, token: None };
    loop {
        for floor in [Floor::Stuck, Floor::Absent] {
            let mut writes = Writes::new(pair.open_session().await?, floor);
            pair.batcher.send(&writes.fill_frame(&[delete_nothing])).await?;
        }
    }
}

async fn sessions(attacker: &Attacker) -> Result<()> {
    let mut pair = attacker.connect_as_client().await?;
    let opens = full_frame(&codec::encode(&Request::OpenProvisionalSession { tag: TAG }));
    loop {
        pair.batcher.send(&opens).await?;
        for confirmations in Vec::from_iter(pair.confirmations()).chunks(CONFIRMATIONS_IN_A_FRAME) {
            pair.batcher.send(&encode_all(confirmations)).await?;
        }
    }
}

async fn fill(attacker: &Attacker) -> Result<()> {
    let mut pair = attacker.connect_as_client().await?;
    let mut writes = Writes::new(pair.open_session().await?, Floor::Rising);
    loop {
        let imports = [(); 3].map(|()| largest_import(VOLUME, rand::random()));
        pair.batcher.send(&writes.fill_frame(&imports.each_ref().map(|it| it.op()))).await?;
    }
}
