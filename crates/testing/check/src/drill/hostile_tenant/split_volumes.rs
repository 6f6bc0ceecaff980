//! The attacks that need split directories or several partitions, and the files that they use.

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::Namespace;
use gridlog_metadata::api::{
    Answer, MAX_NAME_BYTES, MAX_PAGE_ENTRIES, MAX_REHOMED_DIRECTORIES, MAX_SPLIT_DIRECTORIES, Op,
    Options, Reply, decode_reply, partition_of,
};
use gridlog_metadata::{ImportBatch, NewEntry};
use gridlog_protocol::wire::feed::{Question, Scope};
use gridlog_protocol::wire::frontend::Request;
use gridlog_protocol::{MAX_PARTICIPANTS, Participants, PartitionId, Position, Route, Tag, codec};

use super::attacker::{self, Attacker, Command, Floor, VOLUME, Writes, change};

pub const VOLUMES: [&str; 3] = [SPREAD_VOLUME, OTHER_VOLUME, FORCED_VOLUME];
const SPREAD_VOLUME: &str = "/hostile-spread";
/// Another split volume, which directories are renamed into.
const OTHER_VOLUME: &str = "/hostile-spread-2";
/// The attackers fill this one's routing table.
const FORCED_VOLUME: &str = "/hostile-forced";

/// A directory with one range for each of [`holders`], and a file in each range.
const SCATTERED: &str = "/hostile-spread/scattered";
/// As many partitions as the planner gives to one volume.
const HOLDERS: u16 = 448;
/// The holders are the partitions from this one on.
const FIRST_HOLDER: u16 = 1000;

/// A directory with as many split children as a rename may take to another volume.
const TREE: &str = "/hostile-spread/tree";
const TREE_DEEPER: &str = "/hostile-spread/deeper/tree";
const TREE_ELSEWHERE: &str = "/hostile-spread-2/tree";
/// With names of this length, the tree's part of the routing table nearly fills a vote.
const TREE_NAME_BYTES: usize = 140;
/// A directory whose split children have the longest names, and just too many for a vote.
const OVERSIZED: &str = "/hostile-spread/oversized";
const OVERSIZED_CHILDREN: u32 = 3400;

/// How many directories are renamed back and forth, and how many files nearly fill a vote's 64 KiB.
const CARRIED_DIRECTORIES: usize = 16;
const CARRIED_FILES: usize = 2500;

const SPLITS_PER_FRAME: usize = 256;
/// How many requests are in flight while the files are made.
const CONCURRENT_REQUESTS: usize = 256;

fn holders() -> impl Iterator<Item = PartitionId> {
    (FIRST_HOLDER..FIRST_HOLDER + HOLDERS).map(PartitionId)
}

fn rename<'a>(from: &'a str, to: &'a str) -> Op<'a> {
    Op::Rename { from, to, replace: false, token: None, to_token: None }
}

fn split(path: &str) -> Op<'_> {
    Op::Split { path, most_split_directories: MAX_SPLIT_DIRECTORIES }
}

/// A transaction of the operation's home partitions and `others`.
fn transaction(op: Op<'_>, others: impl IntoIterator<Item = PartitionId>) -> Command {
    let route = Route::many(op.route().partitions().iter().copied().chain(others));
    Command { route, ..op.into() }
}

pub async fn carried_renames(attacker: &Attacker) -> Result<()> {
    let name = attacker.index % CARRIED_DIRECTORIES;
    let [here, there] = &attacker::VOLUMES.map(|volume| format!("{volume}/carried-{name}"));
    attacker.flood_writes(&[rename(here, there), rename(there, here)]).await
}

pub async fn split_renames(attacker: &Attacker) -> Result<()> {
    rename_tree(attacker, TREE_DEEPER, TREE_ELSEWHERE).await
}

pub async fn rehoming_renames(attacker: &Attacker) -> Result<()> {
    rename_tree(attacker, TREE_ELSEWHERE, TREE_DEEPER).await
}

/// Renames the tree to `target` and back. Another attack may have left it at `other`.
async fn rename_tree(attacker: &Attacker, target: &str, other: &str) -> Result<()> {
    let renames = [rename(TREE, target), rename(target, TREE), rename(other, TREE)];
    let commands = renames.map(|op| transaction(op, holders().take(1)));
    attacker.flood_commands(&commands, Floor::Rising).await
}

pub async fn oversized_renames(attacker: &Attacker) -> Result<()> {
    let target = &format!("{OTHER_VOLUME}/oversized");
    let command = transaction(rename(OVERSIZED, target), holders().take(1));
    attacker.flood_commands(&[command], Floor::Rising).await
}

/// Every holder votes on this rename before it is found to change nothing.
pub async fn wide_transactions(attacker: &Attacker) -> Result<()> {
    let command = transaction(rename(SCATTERED, SCATTERED), holders());
    attacker.flood_commands(&[command], Floor::Rising).await
}

pub async fn counts(attacker: &Attacker) -> Result<()> {
    let command = transaction(Op::QuotaGet { path: SCATTERED }, []);
    attacker.flood_commands(&[command], Floor::Rising).await
}

/// The home partition takes part in each, and must keep the newest results.
pub async fn numbered_writes(attacker: &Attacker) -> Result<()> {
    let command = |holder| {
        let mut command = transaction(change(&scattered_file(holder)), [holder]);
        Options { is_anchored: true, ..Options::default() }.append_to(&mut command.bytes);
        command
    };
    attacker.flood_commands(&Vec::from_iter(holders().map(command)), Floor::Absent).await
}

pub async fn misrouted_writes(attacker: &Attacker) -> Result<()> {
    let command = |id| Command { route: Route::One(PartitionId(id)), ..change(SCATTERED).into() };
    attacker.flood_commands(&Vec::from_iter((1..=u16::MAX).map(command)), Floor::Rising).await
}

pub async fn forced_splits(attacker: &Attacker) -> Result<()> {
    let mut pair = attacker.connect_as_client().await?;
    let mut writes = Writes::new(pair.open_session().await?, Floor::Rising);
    loop {
        let mut commands = Vec::new();
        for _ in 0..SPLITS_PER_FRAME {
            let path = &format!("{FORCED_VOLUME}/{:-<MAX_NAME_BYTES$}", rand::random::<u64>());
            commands.push(Op::Mkdir { path, mode: None, owner: None }.into());
            commands.push(transaction(split(path), []));
        }
        pair.batcher.send(&writes.frame_of_at_most(commands.len(), &commands)).await?;
    }
}

pub async fn route_queries(attacker: &Attacker) -> Result<()> {
    let query =
        codec::encode(&Op::Routes { path: SPREAD_VOLUME, after: None, extra_bytes: u32::MAX });
    flood_partitions(attacker, [partition_of(SPREAD_VOLUME)], &query).await
}

pub async fn logged_reads(attacker: &Attacker) -> Result<()> {
    let list = Op::List { path: SCATTERED, after: None, limit: Some(MAX_PAGE_ENTRIES) };
    let partitions =
        Participants::distinct((FIRST_HOLDER..).map(PartitionId).take(MAX_PARTICIPANTS));
    let read = Request::ReadMany { tag: Tag(0), partitions, query: &codec::encode(&list) };
    attacker.flood(&read).await
}

/// Each question has a lane search the changes of all its partitions.
pub async fn spread_watches(attacker: &Attacker) -> Result<()> {
    let question = Question::Changes {
        scope: Scope::Spread(partition_of(VOLUME)),
        filter: b"/hostile/never-changed",
        after: Some(attacker.feed_start),
        until: Position(u64::MAX),
        lacking: Vec::new(),
    };
    flood_partitions(attacker, holders(), &question.encode()).await
}

/// Sends one query to each of `partitions` in turn, for ever.
async fn flood_partitions(
    attacker: &Attacker,
    partitions: impl IntoIterator<Item = PartitionId>,
    query: &[u8],
) -> Result<()> {
    let read = |partition| codec::encode(&Request::Read { tag: Tag(0), partition, query });
    attacker.flood_requests(&Vec::from_iter(partitions.into_iter().flat_map(read))).await
}

fn scattered_file(holder: PartitionId) -> String {
    format!("{SCATTERED}/{}", holder.0)
}

/// Makes the files, and spreads them as the planner or an operator might have.
pub async fn create_files(files: &Namespace) -> Result<()> {
    let (deeper, _) = TREE_DEEPER.rsplit_once('/').expect("it has a parent");
    for path in VOLUMES.into_iter().chain([deeper, TREE, OVERSIZED]) {
        create_split_directory(files, path).await?;
    }
    let fitting = (1..MAX_REHOMED_DIRECTORIES).map(|it| format!("{TREE}/{it:-<TREE_NAME_BYTES$}"));
    let oversized = (0..OVERSIZED_CHILDREN).map(|it| format!("{OVERSIZED}/{it:-<MAX_NAME_BYTES$}"));
    stream::iter(fitting.chain(oversized))
        .map(async |path| create_split_directory(files, &path).await)
        .buffer_unordered(CONCURRENT_REQUESTS)
        .try_collect::<()>()
        .await?;
    // These fail if the tree is too large for its attack.
    for op in [rename(TREE, TREE_ELSEWHERE), rename(TREE_ELSEWHERE, TREE)] {
        write(files, transaction(op, holders().take(1))).await?;
    }
    create_scattered_directory(files).await?;
    create_carried_directories(files).await
}

/// It gets a second range, or the planner would soon merge it.
async fn create_split_directory(files: &Namespace, path: &str) -> Result<()> {
    files.mkdir(path).await?;
    files.execute(split(path)).await?;
    transfer(files, path, "~", None, PartitionId(FIRST_HOLDER)).await
}

async fn create_scattered_directory(files: &Namespace) -> Result<()> {
    files.mkdir(SCATTERED).await?;
    files.execute(split(SCATTERED)).await?;
    let create = async |holder: PartitionId| {
        files.create(&scattered_file(holder), 0).await?;
        let [start, end] = [holder.0, holder.0 + 1].map(|it| it.to_string());
        transfer(files, SCATTERED, &start, Some(&end), holder).await
    };
    stream::iter(holders()).map(create).buffer_unordered(CONCURRENT_REQUESTS).try_collect().await
}

async fn create_carried_directories(files: &Namespace) -> Result<()> {
    for number in 0..CARRIED_DIRECTORIES {
        let (path, mut import) = (format!("{VOLUME}/carried-{number}"), ImportBatch::new(VOLUME));
        files.mkdir(&path).await?;
        for name in (0..CARRIED_FILES).map(|file| file.to_string()) {
            if !import.push(&path, NewEntry::file(&name, 0)) {
                files.execute(import.op()).await?;
                import.clear();
                ensure!(import.push(&path, NewEntry::file(&name, 0)));
            }
        }
        files.execute(import.op()).await?;
    }
    // This fails to move a directory that is too large to be carried.
    let [from, to] = &attacker::VOLUMES.map(|volume| format!("{volume}/carried-0"));
    write(files, rename(from, to).into()).await
}

async fn transfer(
    files: &Namespace,
    path: &str,
    start: &str,
    end: Option<&str>,
    to: PartitionId,
) -> Result<()> {
    write(files, transaction(Op::Transfer { path, start, end, to }, [to])).await
}

/// Sends a command on its route, and follows no redirect.
async fn write(files: &Namespace, Command { route, bytes, .. }: Command) -> Result<()> {
    match decode_reply(&files.client().write(route, &bytes).await?)? {
        Reply::Ok(Answer::Done) => Ok(()),
        reply => bail!("cannot prepare the hostile tenant's files: a write got {reply:?}"),
    }
}
