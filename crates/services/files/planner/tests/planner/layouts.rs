//! Builds layouts of many volumes in a [`World`], and reads them back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gridlog_machine::codec;
use gridlog_metadata::api::{
    Answer, Holding, Op, ROOT_PARTITION, Range, Reply, decode_reply, partition_of, volume_of,
};
use gridlog_protocol::{PartitionId, ShardId};
use tokio::time::sleep;

use crate::world::World;

impl World {
    fn ask(&self, partition: PartitionId, op: Op<'_>) -> Reply {
        decode_reply(&self.query(partition, &codec::encode(&op))).unwrap()
    }

    /// Runs a write with all the partitions that it can need, and says whether it succeeded.
    pub fn attempt(&self, op: Op<'_>) -> bool {
        let mut all = BTreeSet::from_iter(op.route().partitions().iter().copied());
        let mut add_holders = |path| match self.ask(partition_of(path), Op::Holders { path }) {
            Reply::Ok(Answer::Holders(holders)) => all.extend(holders),
            other => panic!("{other:?}"),
        };
        add_holders(op.path());
        match op {
            Op::Rename { to, .. } => add_holders(to),
            Op::Transfer { to, .. } => _ = all.insert(to),
            _ => {}
        }
        let result = self.transact(&Vec::from_iter(all), &codec::encode(&op));
        matches!(decode_reply(&result), Ok(Reply::Ok(_)))
    }

    pub fn mkdirs(&self, path: &str) {
        for path in down_to(path) {
            self.attempt(Op::Mkdir { path, mode: None, owner: None });
        }
    }

    /// The parent must be split.
    pub fn mkdir_and_split(&self, path: &str) {
        assert!(self.attempt(Op::Mkdir { path, mode: None, owner: None }));
        assert!(self.attempt(Op::Split { path, most_split_directories: u32::MAX }));
    }

    pub fn try_create(&self, path: &str) -> bool {
        self.attempt(Op::Create { path, size: None, mode: None, owner: None })
    }

    /// Makes a directory with files of about 300 bytes each.
    pub fn fill(&self, directory: &str, files: usize) {
        self.mkdirs(directory);
        (0..files).for_each(|file| assert!(self.try_create(&long_name(directory, file))));
    }

    /// Splits a directory and those above it, as the client library does before a large rename.
    pub fn split_path(&self, path: &str) -> bool {
        down_to(path).all(|path| self.attempt(Op::Split { path, most_split_directories: u32::MAX }))
    }

    pub fn transfer(&self, path: &str, start: &str, end: Option<&str>, to: PartitionId) -> bool {
        self.split_path(path) && self.attempt(Op::Transfer { path, start, end, to })
    }

    /// Renames a directory without moving its contents, as one that is too large to carry.
    pub fn publish(&self, from: &str, to: &str) -> bool {
        self.split_path(from)
            && self.split_path(to.rsplit_once('/').unwrap().0)
            && self.attempt(Op::Rename { from, to, replace: false, token: None, to_token: None })
    }

    /// Splits a directory of each of these volumes twice a second, so that each always needs a merge.
    pub async fn keep_busy(&self, volumes: &[String]) {
        for turn in 0.. {
            // They begin one after another, so that their merges are out of step.
            for volume in volumes.iter().take(turn + 1) {
                self.split_path(&format!("{volume}/{}", turn % BUSY_DIRECTORIES));
            }
            sleep(Duration::from_millis(500)).await;
        }
    }

    /// Makes volumes for [`keep_busy`](Self::keep_busy).
    pub fn busy_volumes(&self, count: usize) -> Vec<String> {
        let volumes = Vec::from_iter((0..count).map(|number| format!("/busy{number}")));
        for volume in &volumes {
            (0..BUSY_DIRECTORIES).for_each(|it| self.mkdirs(&format!("{volume}/{it}")));
        }
        volumes
    }

    /// The partitions on a shard that nothing has used.
    pub fn unused_on(&self, shard: u16) -> impl Iterator<Item = PartitionId> {
        let all = (0..=u16::MAX).map(PartitionId).filter(|&id| id != ROOT_PARTITION);
        all.filter(move |id| {
            self.shard_of(*id) == ShardId(shard) && !self.partitions.borrow().contains_key(id)
        })
    }

    /// As `gridlog volume move` does.
    pub fn pin(&self, volume: &str, shard: u16) {
        for partition in self.holders(volume) {
            self.membership.borrow_mut().placement.map.put(partition, ShardId(shard));
        }
    }

    /// Leaves the last shard only what is pinned to it, as `gridlog shard add` does.
    pub fn close_last_shard(&self) {
        self.membership.borrow_mut().placement.map.spread.pop();
    }

    /// Gives every shard the limit at which `shard` is this full.
    pub fn limit_to(&self, shard: u16, fill: f64) {
        self.weigh();
        let bytes = self.shards.borrow()[&ShardId(shard)].state_bytes as f64 / fill;
        self.shards.borrow_mut().values_mut().for_each(|it| it.limit_bytes = bytes as u64);
        self.weigh();
    }

    pub fn holders(&self, volume: &str) -> BTreeSet<PartitionId> {
        let owners = self.routes(volume).into_values().flatten().map(|range| range.owner);
        owners.chain([partition_of(volume)]).collect()
    }

    pub fn routes(&self, volume: &str) -> BTreeMap<String, Vec<Range>> {
        let (mut routes, mut after) = (BTreeMap::new(), None::<String>);
        loop {
            let op = Op::Table { path: volume, after: after.as_deref() };
            let Reply::Ok(Answer::Table { directories, more }) = self.ask(partition_of(volume), op)
            else {
                panic!("{volume} has no table");
            };
            after = directories.last().map(|it| it.path.clone());
            routes.extend(directories.into_iter().map(|it| (it.path, it.ranges)));
            if !more {
                return routes;
            }
        }
    }

    /// How many entries a partition holds below each volume and split directory.
    pub fn entries_in(&self, partition: PartitionId) -> BTreeMap<String, u64> {
        let (mut entries, mut after) = (BTreeMap::new(), None::<String>);
        loop {
            let op = Op::Holdings { after: after.as_deref() };
            let Reply::Ok(Answer::Holdings { holdings, more, .. }) = self.ask(partition, op) else {
                panic!("{partition} does not say what it holds");
            };
            after = holdings.last().map(|it| it.path.clone());
            entries
                .extend(holdings.into_iter().map(|Holding { path, entries, .. }| (path, entries)));
            if !more {
                return entries;
            }
        }
    }

    pub fn owner_of_entry(&self, path: &str) -> PartitionId {
        let (parent, name) = path.rsplit_once('/').unwrap();
        let Some(ranges) = self.routes(&format!("/{}", volume_of(path))).remove(parent) else {
            return partition_of(path);
        };
        ranges.iter().rfind(|range| *range.start <= *name).unwrap().owner
    }
}

const BUSY_DIRECTORIES: usize = 24;

pub fn long_name(directory: &str, number: usize) -> String {
    format!("{directory}/{number:06}{:x<200}", "")
}

fn down_to(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').skip(1).map(|(slash, _)| &path[..slash]).chain([path])
}
