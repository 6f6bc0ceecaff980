//! Times the operations whose cost must not grow with a directory or a subtree, at three sizes.
//!
//! ```sh
//! cargo run --release -p gridlog-metadata --example shapes
//! ```

use std::collections::BTreeMap;
use std::time::Instant;

use gridlog_machine::{Moment, Position, StateMachine, codec, transact_without_log};
use gridlog_metadata::Namespace;
use gridlog_metadata::api::{Op, partition_of};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REPEATS: u64 = 10_000;

struct Volume {
    namespace: Namespace,
    at: Moment,
    result: Vec<u8>,
}

impl Volume {
    /// Making a volume also takes the partition that lists them.
    fn new(path: &str) -> Volume {
        let at = Moment::new(Position(1), 1, 0, 0);
        let op = Op::Mkdir { path, mode: None, owner: None };
        let (mut partitions, route) = (BTreeMap::new(), op.route());
        let result =
            transact_without_log(&mut partitions, at, route.partitions(), &codec::encode(&op));
        let namespace = partitions.remove(&partition_of(path)).unwrap();
        Volume { namespace, at, result: result.unwrap() }
    }

    fn run(&mut self, op: Op) {
        self.at.position.0 += 1;
        self.result.clear();
        match op {
            Op::List { .. } => self.namespace.read(0, &codec::encode(&op), &mut self.result),
            _ => self.namespace.apply(self.at, &codec::encode(&op), &mut self.result),
        }
        assert_eq!(self.result[0], 0, "{op:?} failed");
    }

    fn time(&mut self, label: &str, op: impl Fn(u64) -> Op<'static>) {
        let start = Instant::now();
        (0..REPEATS).for_each(|turn| self.run(op(turn)));
        print!("; {label} {:.2} µs", start.elapsed().as_secs_f64() * 1e6 / REPEATS as f64);
    }
}

fn main() {
    for files in [20_000, 2_000_000, 20_000_000] {
        let mut volume = Volume::new("/v");
        for path in ["/v/a", "/v/b", "/v/a/d"] {
            volume.run(Op::Mkdir { path, mode: None, owner: None });
        }
        let paths = |count| (0..count).map(|number: u64| format!("/v/a/d/{number:012}"));
        for path in paths(files) {
            volume.run(Op::Create { path: &path, size: Some(1), mode: None, owner: None });
        }

        print!("{files} files");
        volume.time("moving them", |turn| {
            let (from, to) =
                if turn % 2 == 0 { ("/v/a/d", "/v/b/d") } else { ("/v/b/d", "/v/a/d") };
            Op::Rename { from, to, replace: false, token: None, to_token: None }
        });
        volume.time("a quota on them", |turn| Op::QuotaSet {
            path: "/v/a",
            names: (turn % 2 == 0).then_some(files * 2),
            bytes: None,
        });
        let first_page = |_| Op::List { path: "/v/a/d", after: None, limit: Some(100) };
        volume.time("the first page", first_page);
        for path in paths(files * 9 / 10) {
            volume.run(Op::Delete { path: &path, if_version: None, token: None });
        }
        volume.time("and once the first 90% are deleted", first_page);
        println!();
    }
}
