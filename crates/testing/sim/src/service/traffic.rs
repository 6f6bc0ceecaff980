//! The files of such a world, what frontends ask about them, and the operator who makes them.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{join_all, select};
use gridlog_client::Reader;
use gridlog_metadata::api::{Op, partition_of};
use gridlog_planner::Writer;
use gridlog_protocol::{Placement, codec};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::oracle::{Verdict, require};
use crate::scripts::Io;
use crate::tree::Simulated;

const VOLUMES: usize = 4;
/// The files in a volume's directory `d`, which stay, and in `m`, which move between volumes.
const FILES: usize = 40;
/// One default page.
const LONG_FILES: usize = 1000;
/// The directories that large renames carry between two volumes, each with [`FILES`] files.
const CARRIED: usize = 8;
/// The files on each shard for [`Mix::EveryShard`], and the share of its requests that are reads.
const SPREAD_FILES: usize = 4;
const READ_SHARE: f64 = 0.77;

/// What a tenant sends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mix {
    /// Like the main job, with a few default pages.
    #[default]
    Usual,
    /// One request in twenty is for a default page.
    LongPages,
    /// Nearly half are renames between partitions.
    Renames,
    OnlyLongPages,
    /// Each moves a directory to another volume, so its votes are far larger than its command.
    OnlyLargeRenames,
    /// Only lookups and changes of attributes, spread evenly over the shards.
    EveryShard,
}

impl Mix {
    /// The next operation, encoded.
    pub fn draw(self, spread_files: &[String], rng: &mut SmallRng) -> Vec<u8> {
        let (long_pages, renames) = match self {
            Mix::Usual => (0.002, 0.01),
            Mix::LongPages => (0.05, 0.01),
            Mix::Renames => (0.002, 0.4),
            Mix::OnlyLongPages => (1.0, 0.0),
            Mix::OnlyLargeRenames => return rename("c", CARRIED, 4, rng),
            Mix::EveryShard => return stat_or_set(spread_files, rng),
        };
        let volume = rng.random_range(0..VOLUMES);
        let (directory, file) = (&format!("/v{volume}/d"), rng.random_range(0..FILES));
        let path = &format!("{directory}/{}", name(file));
        let (size, [mode, owner], [if_version, token]) = (Some(file as u64), [None; 2], [None; 2]);
        codec::encode(&match rng.random::<f64>() {
            it if it < long_pages => Op::List { path: "/v0/long", after: None, limit: None },
            it if it < long_pages + renames => return rename("m", 4 * FILES, volume, rng),
            it if it < 0.75 => Op::Stat { path },
            it if it < 0.78 => Op::List { path: directory, after: None, limit: None },
            _ => Op::SetAttr { path, size, mode, owner, if_version, token },
        })
    }
}

fn stat_or_set(files: &[String], rng: &mut SmallRng) -> Vec<u8> {
    let path = files.choose(rng).expect("the operator has created files");
    let (size, [mode, owner], [if_version, token]) =
        (Some(rng.random_range(0..1 << 20)), [None; 2], [None; 2]);
    codec::encode(&match rng.random_bool(READ_SHARE) {
        true => Op::Stat { path },
        false => Op::SetAttr { path, size, mode, owner, if_version, token },
    })
}

/// The paths of a few files in one volume of each of so many shards.
pub fn files_on_shards(placement: &Placement, shards: usize) -> Vec<String> {
    let mut volumes = BTreeMap::new();
    let mut candidates = (0..).map(|it| format!("/v{it}"));
    while volumes.len() < shards {
        let volume = candidates.next().expect("they never end");
        volumes.entry(placement.shard_of(partition_of(&volume))).or_insert(volume);
    }
    let files_of = |volume| (0..SPREAD_FILES).map(move |it| format!("{volume}/{}", name(it)));
    volumes.into_values().flat_map(files_of).collect()
}

/// Moves one of `count` entries between a volume and its neighbour, if it is on the right side.
fn rename(directory: &str, count: usize, volume: usize, rng: &mut SmallRng) -> Vec<u8> {
    let (entry, volume) = (name(rng.random_range(0..count)), volume ^ rng.random_range(0..2));
    let [from, to] = &[volume, volume ^ 1].map(|it| format!("/v{it}/{directory}/{entry}"));
    codec::encode(&Op::Rename { from, to, replace: false, token: None, to_token: None })
}

fn name(number: usize) -> String {
    format!("{:016x}", (number as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// Creates the files and splits a directory. It then runs the planner, and moves a range when asked.
pub async fn operate(io: Io) -> Verdict {
    let cluster = Simulated::new(io.clone());
    let spread_files = io.env(|env| env.service().spread_files.clone()).await;
    if !spread_files.is_empty() {
        make_spread_files(&cluster, &spread_files).await?;
        io.env(|env| env.service().is_ready = true).await;
        return Ok(());
    }
    let names =
        |directory: String, count| (0..count).map(move |it| format!("{directory}/{}", name(it)));
    let volumes = (0..VOLUMES + 2).map(|it| format!("/v{it}"));
    let tops =
        volumes.clone().flat_map(|it| ["c", "d", "m", "long"].map(|top| format!("{it}/{top}")));
    let carried = names("/v4/c".into(), CARRIED);
    let files = (0..VOLUMES).flat_map(|it| names(format!("/v{it}/d"), FILES));
    let files =
        files.chain((0..VOLUMES).step_by(2).flat_map(|it| names(format!("/v{it}/m"), 4 * FILES)));
    let files = files.chain(carried.clone().flat_map(|it| names(it, FILES)));
    let directories: [Vec<_>; 3] = [volumes.collect(), tops.collect(), carried.collect()];
    // The cluster may take longer to start than a request waits. Making a directory twice is harmless.
    while make(&cluster, &directories[0], mkdir).await.is_err() {}
    for level in &directories[1..] {
        make(&cluster, level, mkdir).await?;
    }
    let files: Vec<_> = files.chain(names("/v0/long".into(), LONG_FILES)).collect();
    for some in files.chunks(500) {
        make(&cluster, some, create).await?;
    }
    let split = gridlog_planner::split_at(&cluster, "/v1/d", "8").await;
    require!(Progress, split.is_ok(), "the first split failed: {split:?}");
    io.env(|env| env.service().is_ready = true).await;
    select(pin!(gridlog_planner::run(&cluster)), pin!(move_when_asked(&io, &cluster))).await;
    Ok(())
}

async fn make_spread_files(cluster: &Simulated, files: &[String]) -> Verdict {
    let parents = files.iter().filter_map(|it| Some(it.rsplit_once('/')?.0.to_owned()));
    let mut volumes: Vec<_> = parents.collect();
    volumes.dedup();
    while make(cluster, &volumes, mkdir).await.is_err() {}
    for some in files.chunks(500) {
        make(cluster, some, create).await?;
    }
    Ok(())
}

fn create(path: &str) -> Op<'_> {
    Op::Create { path, size: None, mode: None, owner: None }
}

fn mkdir(path: &str) -> Op<'_> {
    Op::Mkdir { path, mode: None, owner: None }
}

async fn make(cluster: &Simulated, paths: &[String], op: fn(&str) -> Op<'_>) -> Verdict {
    let write =
        async |path: &String| cluster.write(op(path).route(), &codec::encode(&op(path))).await;
    let outcomes = join_all(paths.iter().map(write)).await;
    let failure = outcomes.iter().find(|it| it.is_err());
    require!(Progress, failure.is_none(), "the files could not be created: {failure:?}");
    Ok(())
}

async fn move_when_asked(io: &Io, cluster: &Simulated) {
    loop {
        io.sleep(Duration::from_millis(100)).await;
        if io.env(|env| env.service().wants_move).await
            && gridlog_planner::split_at(cluster, "/v3/d", "8").await.is_ok()
        {
            io.env(|env| env.service().wants_move = false).await;
        }
    }
}
