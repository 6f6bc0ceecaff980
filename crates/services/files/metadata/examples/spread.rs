//! Measures the processor time that operations take in a volume that is spread over partitions,
//! beside the same operations in one that is not.
//!
//! ```sh
//! cargo run --release -p gridlog-metadata --example spread
//! ```

#[path = "measure/transactions.rs"]
mod transactions;

use std::time::{Duration, Instant};

use gridlog_machine::{PartitionId, StateMachine, codec};
use gridlog_metadata::api::{Op, ROOT_PARTITION, Redirect, partition_of, redirect_in};
use transactions::Namespaces;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FILES: u32 = 200_000;
const RENAMES: u32 = 100;

struct Volume {
    namespaces: Namespaces,
    home: PartitionId,
    result: Vec<u8>,
}

impl Volume {
    fn new() -> Volume {
        let home = partition_of("/v");
        let mut volume = Volume { namespaces: Namespaces::new(), home, result: Vec::new() };
        volume.run(&[home, ROOT_PARTITION], mkdir("/v"));
        volume
    }

    fn run(&mut self, owners: &[PartitionId], op: Op<'_>) {
        self.send(owners, op.is_read(), &codec::encode(&op));
    }

    fn send(&mut self, owners: &[PartitionId], is_read: bool, bytes: &[u8]) {
        let (at, result) = (self.namespaces.next_moment(), &mut self.result);
        result.clear();
        match *owners {
            [id] if is_read => self.namespaces.get(id).read(at.log_ms, bytes, result),
            [id] => self.namespaces.get(id).apply(at, bytes, result),
            _ => self.namespaces.transact(owners, bytes, result),
        }
        if redirect_in(result) == Some(Redirect::NeedsHome) {
            let others = owners.iter().copied().filter(|&id| id != self.home);
            self.namespaces.transact(&Vec::from_iter(others.chain([self.home])), bytes, result);
        }
        assert_eq!(result[0], 0, "{:?}", gridlog_metadata::api::decode_reply(result));
    }

    fn split(&mut self, path: &str) {
        self.run(&[self.home], Op::Split { path, most_split_directories: u32::MAX });
    }

    fn give(&mut self, path: &str, start: &str, from: PartitionId, to: PartitionId) {
        let others = [from, to].into_iter().filter(|&id| id != self.home);
        let participants = Vec::from_iter(others.chain([self.home]));
        self.run(&participants, Op::Transfer { path, start, end: None, to });
    }

    /// The mean time of an operation on each of many files in `/v/a/b/c` and `/v/x/y/z`.
    fn time(
        &mut self,
        owners: &[PartitionId],
        op: for<'a> fn(&'a str, &'a str) -> Op<'a>,
    ) -> Duration {
        let encode = |n: u32| {
            let name = format!("part-{:08x}.parquet", n.wrapping_mul(0x9e37_79b9));
            codec::encode(&op(&format!("/v/a/b/c/{name}"), &format!("/v/x/y/z/{name}")))
        };
        let commands: Vec<_> = (0..FILES).map(encode).collect();
        let (is_read, start) = (op("", "").is_read(), Instant::now());
        commands.iter().for_each(|command| self.send(owners, is_read, command));
        start.elapsed() / FILES
    }
}

fn mkdir(path: &str) -> Op<'_> {
    Op::Mkdir { path, mode: None, owner: None }
}

fn create(path: &str) -> Op<'_> {
    Op::Create { path, size: Some(1 << 20), mode: None, owner: None }
}

fn rename<'a>(from: &'a str, to: &'a str) -> Op<'a> {
    Op::Rename { from, to, replace: false, token: None, to_token: None }
}

fn time_file_operations(name: &str, split: &[&str]) {
    let mut volume = Volume::new();
    let home = volume.home;
    for path in ["/v/a", "/v/a/b", "/v/a/b/c", "/v/x", "/v/x/y", "/v/x/y/z"] {
        volume.run(&[home], mkdir(path));
    }
    split.iter().for_each(|path| volume.split(path));
    let mut owners = vec![home];
    if !split.is_empty() {
        owners.push(PartitionId(1));
        volume.give("/v", "m", home, owners[1]);
    }
    let creating = volume.time(&[home], |path, _| create(path));
    let stating = volume.time(&[home], |path, _| Op::Stat { path });
    let renaming = volume.time(&owners, rename);
    println!("{name}: create {creating:.2?}  stat {stating:.2?}  rename {renaming:.2?}");
}

fn time_directory_rename(holders: u16, files: u32) {
    let mut volume = Volume::new();
    let mut all = vec![volume.home];
    for path in ["/v/a", "/v/b", "/v/a/d"] {
        volume.run(&all, mkdir(path));
    }
    ["/v", "/v/a", "/v/b", "/v/a/d"].iter().for_each(|path| volume.split(path));
    for holder in (1..=holders).map(PartitionId) {
        volume.give("/v/a/d", &format!("{:03}", holder.0), all[all.len() - 1], holder);
        all.push(holder);
    }
    for file in 0..files {
        let holder = PartitionId(1 + (file % u32::from(holders)) as u16);
        volume.run(&[holder], create(&format!("/v/a/d/{:03}-{file}", holder.0)));
    }
    let start = Instant::now();
    for (from, to) in [("/v/a/d", "/v/b/d"), ("/v/b/d", "/v/a/d")].repeat(RENAMES as usize / 2) {
        volume.run(&all, rename(from, to));
    }
    let each = start.elapsed() / RENAMES;
    println!("rename of {files} files in {holders} partitions: {each:.2?} in all of them");
}

/// Moves 2 million files to another partition, 5,000 at a time. Each directory has 20, and
/// neighbouring directories were made far apart.
fn time_transfers() {
    const TRANSFERS: u32 = 400;
    const DIRECTORIES: u32 = 100_000;
    const FILES_EACH: u32 = 20;
    let (mut volume, to) = (Volume::new(), PartitionId(1));
    let home = volume.home;
    (0..TRANSFERS).for_each(|top| volume.run(&[home], mkdir(&format!("/v/{top:03}"))));
    for number in 0..DIRECTORIES {
        let directory = format!("/v/{:03}/{number}", number % TRANSFERS);
        volume.run(&[home], mkdir(&directory));
        for file in 0..FILES_EACH {
            volume.run(&[home], create(&format!("{directory}/part-{file:012}.parquet")));
        }
    }
    volume.split("/v");
    let began = Instant::now();
    for top in 0..TRANSFERS {
        let [start, end] = &[top, top + 1].map(|it| format!("{it:03}"));
        volume.run(&[to, home], Op::Transfer { path: "/v", start, end: Some(end), to });
    }
    let each = began.elapsed() / (DIRECTORIES * FILES_EACH);
    println!("transfer of a file: {each:.0?} in both partitions");
}

fn main() {
    time_transfers();
    time_file_operations("unsplit volume", &[]);
    time_file_operations("split volume", &["/v"]);
    time_file_operations("split directory", &["/v", "/v/a", "/v/a/b", "/v/a/b/c"]);
    for (holders, files) in [(16, 10_000), (16, 10_000_000), (256, 10_000), (256, 10_000_000)] {
        time_directory_rename(holders, files);
    }
}
