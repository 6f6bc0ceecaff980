//! The benchmark in `crates/metadata/examples/measure`, on RocksDB. See `journal/namespace-store.md`.
//!
//! ```sh
//! cargo run --release -- [MILLIONS_OF_FILES] [--cache-mib=N]
//! ```
//!
//! RocksDB is given an easier job than the real store: it finds a directory by its whole path in a
//! hash map, which could not survive a rename, and it keeps no quotas, leases or digest. Its own
//! log is off, and its background threads are not counted. Its files go under `$TMPDIR`.

#[path = "../../../crates/metadata/examples/measure/forest.rs"]
mod forest;
#[path = "../../../crates/metadata/examples/measure/harness.rs"]
mod harness;

use std::path::Path;

use gridlog_metadata::api::{Attributes, Kind, Op};
use gridlog_protocol::codec;
use harness::{Harness, Request, Subject};
use rocksdb::{
    BlockBasedOptions, Cache, DB, DBCompressionType, DataBlockIndexType, Options, ReadOptions,
    WriteOptions,
};

struct Rocks {
    db: DB,
    write_options: WriteOptions,
    directories: foldhash::HashMap<Box<str>, u64>,
    next_id: u64,
    result: Vec<u8>,
}

impl Rocks {
    fn open(folder: &Path, cache_bytes: usize) -> Rocks {
        let mut table = BlockBasedOptions::default();
        table.set_block_cache(&Cache::new_hyper_clock_cache(cache_bytes, 0));
        table.set_bloom_filter(10.0, false);
        table.set_data_block_index_type(DataBlockIndexType::BinaryAndHash);
        let mut options = Options::default();
        options.create_if_missing(true);
        options.set_block_based_table_factory(&table);
        options.set_compression_type(DBCompressionType::None);
        options.set_memtable_prefix_bloom_ratio(0.05);
        options.set_memtable_whole_key_filtering(true);
        options.set_max_background_jobs(4);
        let mut write_options = WriteOptions::default();
        write_options.disable_wal(true);
        Rocks {
            db: DB::open(&options, folder).unwrap(),
            write_options,
            directories: [("".into(), 0)].into_iter().collect(),
            next_id: 1 << 36,
            result: Vec::new(),
        }
    }

    fn key(&self, path: &str) -> Vec<u8> {
        let (parent, name) = path.rsplit_once('/').unwrap();
        [&self.directories[parent].to_be_bytes(), name.as_bytes()].concat()
    }

    fn get(&self, key: &[u8]) -> Option<Attributes> {
        self.db.get_pinned(key).unwrap().map(|value| codec::decode(&value).unwrap())
    }

    fn put(&self, key: &[u8], attributes: Attributes) {
        self.db.put_opt(key, codec::encode(&attributes), &self.write_options).unwrap();
    }

    fn make(&mut self, path: &str, kind: Kind, size: u64) {
        let key = self.key(path);
        assert!(self.get(&key).is_none());
        self.next_id += 1;
        let (id, mode, owner, mtime_ms) = (self.next_id, 0o644, 1000, 1_800_000_000_000);
        self.put(
            &key,
            Attributes { kind, id, size, mode, owner, mtime_ms, version: 1, lease: None },
        );
        if kind == Kind::Directory {
            self.directories.insert(path.into(), id);
        }
    }

    fn list(&mut self, path: &str, limit: u32) {
        let directory = self.directories[path];
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound((directory + 1).to_be_bytes());
        let mut entries = self.db.raw_iterator_opt(options);
        entries.seek(directory.to_be_bytes());
        for _ in 0..limit {
            let Some((key, value)) = entries.item() else { break };
            self.result.extend_from_slice(&key[size_of::<u64>()..]);
            self.result.extend_from_slice(value);
            entries.next();
        }
    }

    fn serve_one(&mut self, op: Op<'_>) {
        self.result.clear();
        match op {
            Op::Mkdir { path, .. } => self.make(path, Kind::Directory, 0),
            Op::Create { path, size, .. } => self.make(path, Kind::File, size.unwrap()),
            Op::List { path, limit, .. } => self.list(path, limit.unwrap()),
            Op::Stat { path } => {
                let value = self.db.get_pinned(self.key(path)).unwrap().unwrap();
                self.result.extend_from_slice(&value);
            }
            Op::SetAttr { path, size, .. } => {
                let key = self.key(path);
                let old = self.get(&key).unwrap();
                self.put(&key, Attributes { size: size.unwrap(), version: old.version + 1, ..old });
            }
            Op::Delete { path, .. } => {
                let key = self.key(path);
                assert!(self.get(&key).is_some());
                self.db.delete_opt(key, &self.write_options).unwrap();
            }
            _ => unreachable!("the benchmark has no {op:?}"),
        }
    }
}

impl Subject for Rocks {
    fn serve(&mut self, requests: &[Request]) {
        requests.iter().for_each(|request| self.serve_one(codec::decode(&request.bytes).unwrap()));
    }
}

fn main() {
    let cache_mib = std::env::args().find_map(|arg| arg.strip_prefix("--cache-mib=")?.parse().ok());
    let folder = tempfile::tempdir().unwrap();
    let mut harness = Harness::from_args();
    let mut rocks = Rocks::open(folder.path(), cache_mib.unwrap_or(2048usize) << 20);
    harness.load(&mut rocks);

    // Its best case: one sorted run, and as much of it in the cache as fits.
    rocks.db.compact_range::<&[u8], &[u8]>(None, None);
    rocks.db.iterator(rocksdb::IteratorMode::Start).for_each(drop);
    let on_disk = rocks.db.property_int_value("rocksdb.total-sst-files-size").unwrap().unwrap();
    println!(
        "compacted: {:.1} bytes a file on disk",
        on_disk as f64 / harness.forest.files() as f64
    );
    harness.time_operations(&mut rocks);
    harness.turn_over(&mut rocks);
    harness.time_operations(&mut rocks);
}
