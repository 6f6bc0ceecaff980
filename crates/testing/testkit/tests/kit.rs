//! The kit passes sound machines, and names the flaw of each unsound one.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::SystemTime;

use gridlog_machine::{Growth, Moment, PartitionId, Route, StateMachine, codec};
use gridlog_testkit::rand::Rng;
use gridlog_testkit::rand::rngs::StdRng;
use gridlog_testkit::{Flaw, Kit, Request, check};

const SOUND: u8 = 0;
const USES_HASH_ORDER: u8 = 1;
const READS_THE_CLOCK: u8 = 2;
const FORGETS_ITS_COUNT: u8 = 3;
const DROPS_AN_ENTRY: u8 = 4;
const READS_TO_THE_END: u8 = 5;
const SHARES_WITH_CLONES: u8 = 6;
const TRUSTS_ITS_INPUT: u8 = 7;
const IGNORES_THE_LIMIT: u8 = 8;
const HASHES_ONLY_KEYS: u8 = 9;
const SAYS_TOO_MUCH: u8 = 10;

/// Maps a byte to a byte, and answers each write with the number of writes so far.
#[derive(Clone, Default)]
struct Table<const BUG: u8> {
    entries: BTreeMap<u8, u8>,
    writes: u64,
    shared: Arc<AtomicU64>,
}

impl<const BUG: u8> StateMachine for Table<BUG> {
    const NAME: &'static str = "table";
    const VERSION: u32 = 1;

    fn new(_: PartitionId) -> Self {
        Table::default()
    }

    fn apply(&mut self, at: Moment, command: &[u8], result: &mut Vec<u8>) {
        assert!(BUG != TRUSTS_ITS_INPUT || command.len() == 2, "bad length");
        let &[key, value] = command else { return };
        if at.growth == Growth::Allowed || BUG == IGNORES_THE_LIMIT {
            self.entries.insert(key, value);
            self.writes += 1;
        }
        codec::append(&self.writes, result);
        match BUG {
            USES_HASH_ORDER => result.extend(HashSet::<&u8>::from_iter(self.entries.keys())),
            READS_THE_CLOCK => codec::append(&SystemTime::now(), result),
            SAYS_TOO_MUCH => result.resize(16 << 20, 0),
            SHARES_WITH_CLONES => _ = self.shared.fetch_add(1, Relaxed),
            _ => {}
        }
    }

    fn read(&self, _: u64, _: &[u8], result: &mut Vec<u8>) {
        codec::append(&self.entries, result);
    }

    fn digest(&self) -> u64 {
        let hash = |(&key, &value): (&u8, &u8)| match BUG {
            HASHES_ONLY_KEYS => 1 + u64::from(key),
            _ => (1 + u64::from(key)) * (1 + u64::from(value)),
        };
        self.entries.iter().map(hash).sum::<u64>() + self.shared.load(Relaxed)
    }

    fn size_bytes(&self) -> u64 {
        self.entries.len() as u64
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        let bytes = codec::encode(&(&self.entries, self.writes));
        to.write_all(&[&(bytes.len() as u16).to_le_bytes(), &bytes[..]].concat())
    }

    fn restore(_: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Self> {
        let mut length = [0; 2];
        from.read_exact(&mut length)?;
        let mut bytes = vec![0; u16::from_le_bytes(length).into()];
        from.read_exact(&mut bytes)?;
        let (entries, writes) = codec::decode(&bytes).map_err(io::Error::other)?;
        let mut table = Table { entries, writes, ..Table::default() };
        match BUG {
            FORGETS_ITS_COUNT => table.writes = 0,
            DROPS_AN_ENTRY => _ = table.entries.pop_last(),
            READS_TO_THE_END => _ = from.read_to_end(&mut bytes)?,
            _ => {}
        }
        Ok(table)
    }
}

fn request(route: Route, is_read: bool, bytes: Vec<u8>) -> Request {
    match route {
        Route::One(partition) if is_read => Request::Read { partition, query: bytes },
        route => Request::Write { route, command: bytes },
    }
}

fn table_request(rng: &mut StdRng) -> Request {
    let route = Route::One(PartitionId(rng.random_range(0..3)));
    request(route, rng.random(), vec![rng.random_range(0..40), rng.random()])
}

fn flaw_of<const BUG: u8>() -> Flaw {
    Kit::default().run::<Table<BUG>>(table_request).unwrap_err().flaw
}

#[test]
fn a_sound_machine_passes() {
    check::<Table<SOUND>>(table_request);
}

#[test]
fn a_machine_that_is_not_deterministic_is_caught() {
    assert!(matches!(flaw_of::<USES_HASH_ORDER>(), Flaw::Nondeterministic(_)));
    assert!(matches!(flaw_of::<READS_THE_CLOCK>(), Flaw::Nondeterministic(_)));
}

#[test]
fn a_machine_that_does_not_restore_exactly_is_caught() {
    let says = |flaw, words| matches!(flaw, Flaw::InexactRestore(why) if why.contains(words));
    assert!(says(flaw_of::<FORGETS_ITS_COUNT>(), "a restored replica gave"));
    assert!(says(flaw_of::<DROPS_AN_ENTRY>(), "another digest"));
    assert!(says(flaw_of::<READS_TO_THE_END>(), "other data follows"));
    assert_eq!(flaw_of::<SHARES_WITH_CLONES>(), Flaw::SharedClone);
}

#[test]
fn a_machine_that_breaks_a_rule_of_its_own_is_caught() {
    assert_eq!(flaw_of::<TRUSTS_ITS_INPUT>(), Flaw::Panic("bad length".into()));
    assert!(matches!(flaw_of::<IGNORES_THE_LIMIT>(), Flaw::GrewWhileStopped(..)));
    assert_eq!(flaw_of::<HASHES_ONLY_KEYS>(), Flaw::BlindDigest);
    assert_eq!(flaw_of::<SAYS_TOO_MUCH>(), Flaw::LongAnswer(16 << 20));
}

#[test]
fn a_transaction_for_a_machine_without_that_part_is_caught() {
    let swap = |_: &mut _| request(Route::two(PartitionId(1), PartitionId(2)), false, vec![1, 2]);
    assert_eq!(Kit::default().run::<Table<SOUND>>(swap).unwrap_err().flaw, Flaw::NoTransactions);
}

#[test]
fn the_key_value_store_passes() {
    use gridlog_kv::Op;
    check::<gridlog_kv::Store>(|rng| {
        let (key, other) = (&[rng.random_range(0..40)], &[rng.random_range(0..40)]);
        let value = &rng.random::<[u8; 8]>();
        let op = match rng.random_range(0..10) {
            0..3 => Op::Get { key },
            3..5 => Op::Put { key, value },
            5..8 => Op::Increment { key, by: 1 },
            8 => Op::Delete { key },
            _ => Op::Swap { first: key, second: other },
        };
        request(op.route(), op.is_read(), op.encode())
    });
}
