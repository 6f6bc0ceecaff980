//! The store against a model that keeps each stream in a plain list.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gridlog_machine::{Growth, Moment, PartitionId, Position, Route, StateMachine, codec};
use gridlog_stream::api::{Answer, MAX_PAGE_BYTES, Op, Request};
use gridlog_stream::{
    Batch, Info, MAX_RECORD_BYTES, Rejection, Retention, Store, WhenFull, permits,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// The first two are in one partition.
fn names() -> [String; 3] {
    let partition = |name: &str| PartitionId::of(name.as_bytes());
    let mut others = (0..).map(|number| format!("s{number}"));
    ["a".into(), others.find(|it| partition(it) == partition("a")).unwrap(), "b/c".into()]
}

fn cost(record: &[u8]) -> u64 {
    record.len() as u64 + 1 + u64::from(record.len() >= 1 << 7) + u64::from(record.len() >= 1 << 14)
}

struct Model {
    first: u64,
    records: VecDeque<Vec<u8>>,
    retention: Retention,
    is_deleted: bool,
}

impl Model {
    const NEW: Model = Model {
        first: 0,
        records: VecDeque::new(),
        retention: Retention::DEFAULT,
        is_deleted: false,
    };

    fn info(&self) -> Info {
        let (end, bytes) = (self.first + self.records.len() as u64, self.records.iter());
        let bytes = bytes.map(|it| cost(it)).sum();
        Info { first: self.first, end, bytes, retention: self.retention }
    }

    fn drop_oldest(&mut self) -> u64 {
        self.first += 1;
        cost(&self.records.pop_front().unwrap())
    }

    /// Follows each append and each change of retention.
    fn enforce_retention(&mut self) {
        self.is_deleted = false;
        let mut bytes = self.info().bytes;
        while self.retention.when_full == WhenFull::Trim && bytes > self.retention.max_bytes {
            bytes -= self.drop_oldest();
        }
    }

    /// The encoded answer. `records` are those of an append.
    fn run(&mut self, op: Op<'_>, records: &[Vec<u8>], at: Moment) -> Result<Vec<u8>, Rejection> {
        let Info { first, end, bytes, retention: Retention { max_bytes, when_full } } = self.info();
        match op {
            Op::Trim { .. } | Op::Read { .. } | Op::Info | Op::Delete { .. } if self.is_deleted => {
                return Err(Rejection::Deleted { end });
            }
            Op::Delete { if_end: Some(it) } if it != end => {
                return Err(Rejection::EndMismatch { end });
            }
            Op::Delete { .. } => {
                *self = Model { first: end, is_deleted: true, ..Model::NEW };
                return Ok(codec::encode(&Answer::Deleted));
            }
            Op::List { .. } | Op::Forget | Op::CountDeleted | Op::Follow { .. } => {
                unreachable!("not about one stream")
            }
            Op::Append { if_end, .. } => {
                let costs = records.iter().map(|it| cost(it));
                let is_full = match when_full {
                    WhenFull::Refuse => bytes + costs.sum::<u64>() > max_bytes,
                    WhenFull::Trim => costs.max() > Some(max_bytes),
                };
                if if_end.is_some_and(|it| it != end) {
                    return Err(Rejection::EndMismatch { end });
                } else if is_full {
                    return Err(Rejection::Full { max_bytes });
                } else if at.growth == Growth::Stopped {
                    return Err(Rejection::NoSpace);
                }
                self.records.extend(records.iter().cloned());
                self.enforce_retention();
                return Ok(codec::encode(&Answer::Appended { first: end }));
            }
            Op::Trim { before } if before > end => return Err(Rejection::BeyondEnd { end }),
            Op::Trim { before } => (first..before).for_each(|_| _ = self.drop_oldest()),
            Op::Retain { max_bytes: new_max, when_full: new_rule } => {
                let max_bytes = new_max.unwrap_or(max_bytes);
                self.retention = Retention { max_bytes, when_full: new_rule.unwrap_or(when_full) };
                self.enforce_retention();
            }
            Op::Read { from, max_bytes } => return self.read(from.unwrap_or(first), max_bytes),
            Op::Info => {}
        }
        Ok(codec::encode(&Answer::Info(self.info())))
    }

    fn read(&self, from: u64, max_bytes: u32) -> Result<Vec<u8>, Rejection> {
        let Info { first, end, .. } = self.info();
        if from < first {
            return Err(Rejection::Trimmed { first });
        } else if from > end {
            return Err(Rejection::BeyondEnd { end });
        }
        let (mut packed, mut next) = (Vec::new(), from);
        for record in self.records.range((from - first) as usize..) {
            let limit = u64::from(max_bytes.min(MAX_PAGE_BYTES));
            if next > from && packed.len() as u64 + cost(record) > limit {
                break;
            }
            packed.extend(Batch::of([record]).unwrap().packed());
            next += 1;
        }
        Ok(codec::encode(&Answer::Page { first: from, next, end, packed: &packed }))
    }
}

fn random_records(rng: &mut StdRng) -> Vec<Vec<u8>> {
    let (count, longest) = *[(3, 1), (400, 130), (8, 20_000), (3, 70_000)].choose(rng).unwrap();
    let record = |rng: &mut StdRng| {
        let mut record = vec![0; rng.random_range(0..longest)];
        rng.fill(&mut record[..]);
        record
    };
    (0..rng.random_range(0..=count)).map(|_| record(rng)).collect()
}

/// Positions are chosen at and around the ends of `first..end`.
fn random_op<'a>(rng: &mut StdRng, first: u64, end: u64, packed: &'a [u8]) -> Op<'a> {
    let within = rng.random_range(first..=end);
    let position =
        *[first.saturating_sub(1), first, within, within, end, end + 1].choose(rng).unwrap();
    let size = *[0, 100, 20_000, 300_000, 3_000_000, 3_000_000].choose(rng).unwrap();
    match rng.random_range(0..40) {
        0..14 => Op::Append { if_end: None, packed },
        14..18 => Op::Append { if_end: Some(position), packed },
        18 => Op::Trim { before: position },
        19 => Op::Retain {
            max_bytes: rng.random_bool(0.8).then_some(size.into()),
            when_full: *[None, Some(WhenFull::Refuse), Some(WhenFull::Trim)].choose(rng).unwrap(),
        },
        20 => Op::Info,
        21 if rng.random_bool(0.3) => {
            Op::Delete { if_end: rng.random_bool(0.5).then_some(position) }
        }
        _ => Op::Read { from: rng.random_bool(0.8).then_some(position), max_bytes: size },
    }
}

const AT: Moment = Moment::new(Position(1), 1, 0, 0);

fn ask(store: &mut Store, request: Request<'_>, at: Moment) -> Vec<u8> {
    let mut result = Vec::new();
    match request.is_read() {
        true => store.read(0, &codec::encode(&request), &mut result),
        false => store.apply(at, &codec::encode(&request), &mut result),
    }
    result
}

#[test]
fn every_answer_is_the_models() {
    let (names, mut refusals) = (names(), BTreeSet::new());
    for seed in 0..12 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut stores, mut models) = (BTreeMap::new(), BTreeMap::<&str, Model>::new());
        for step in 0..1500 {
            let (stream, records) = (names.choose(rng).unwrap().as_str(), random_records(rng));
            let (is_new, batch) = (!models.contains_key(stream), Batch::of(&records).unwrap());
            let model = models.entry(stream).or_insert(Model::NEW);
            let op = random_op(rng, model.first, model.info().end, batch.packed());
            let growth = if rng.random_bool(0.1) { Growth::Stopped } else { Growth::Allowed };
            let (request, at) = (Request { stream, op }, Moment { growth, ..AT });
            let expected = match op {
                Op::Trim { .. } | Op::Read { .. } | Op::Info | Op::Delete { .. } if is_new => {
                    Err(Rejection::NotFound)
                }
                Op::Retain { .. } if is_new && growth == Growth::Stopped => Err(Rejection::NoSpace),
                _ => model.run(op, &records, at),
            };
            if is_new && expected.is_err() {
                models.remove(stream);
            }
            refusals.extend(expected.as_ref().err().map(<&str>::from));
            let expected = expected.unwrap_or_else(|it| codec::encode(&Answer::Rejected(it)));
            let id = request.partition();
            let store = stores.entry(id).or_insert_with(|| Store::new(id));
            assert!(ask(store, request, at) == expected, "seed {seed}, step {step}");
        }
        let kept: u64 = models.values().map(|it| it.info().bytes).sum();
        let counted: u64 = stores.values().map(Store::size_bytes).sum();
        assert!((kept..kept + kept / 20 + (1 << 20)).contains(&counted), "{counted} for {kept}");
    }
    let all = ["beyond_end", "end_mismatch", "full", "no_space", "not_found", "trimmed"];
    assert_eq!(refusals, all.into());
}

#[test]
fn the_test_kit_finds_nothing() {
    let (names, mut end) = (names(), 0);
    gridlog_testkit::check::<Store>(|rng| {
        let batch = Batch::of(random_records(rng)).unwrap();
        end = (end + 7) % 5000;
        let op = random_op(rng, 0, end, batch.packed());
        let request = Request { stream: names.choose(rng).unwrap(), op };
        let (partition, bytes) = (request.partition(), codec::encode(&request));
        match request.is_read() {
            true => gridlog_testkit::Request::Read { partition, query: bytes },
            false => {
                gridlog_testkit::Request::Write { route: Route::One(partition), command: bytes }
            }
        }
    });
}

#[test]
fn a_partition_lists_in_pages_what_is_at_or_below_a_name_and_not_deleted() {
    let home = PartitionId::of(b"a");
    let in_home = |prefix: &str, count| {
        let names = (0..).map(|number| format!("{prefix}{number}"));
        BTreeSet::from_iter(names.filter(|it| PartitionId::of(it.as_bytes()) == home).take(count))
    };
    let (mut own, others) = (in_home("a/", 35), &in_home("a-", 1) | &in_home("ab", 1));
    own.insert("a".into());
    let mut store = Store::new(home);
    for stream in own.union(&others) {
        ask(&mut store, Request { stream, op: Op::Append { if_end: None, packed: b"" } }, AT);
    }
    let deleted = own.pop_last().unwrap();
    ask(&mut store, Request { stream: &deleted, op: Op::Delete { if_end: None } }, AT);

    let mut pages_of = |stream| {
        let (mut pages, mut after) = (Vec::new(), None::<String>);
        while pages.is_empty() || after.is_some() {
            let op = Op::List { after: after.as_deref() };
            let answer = ask(&mut store, Request { stream, op }, AT);
            let Ok(Answer::Listing { streams, more_after }) = codec::decode(&answer) else {
                panic!("it is no listing");
            };
            let names = codec::decode_each::<(String, Info)>(streams).map(|it| it.unwrap().0);
            pages.push(Vec::from_iter(names));
            after = more_after.map(String::from);
        }
        (pages.len(), pages.concat())
    };
    assert_eq!(pages_of(""), (2, Vec::from_iter(&own | &others)));
    assert_eq!(pages_of("a"), (2, Vec::from_iter(own)));
}

#[test]
fn a_bad_request_is_refused_whole() {
    let mut store = Store::new(PartitionId::of(b"a"));
    let mut append = |stream, packed: &[u8]| {
        let result =
            ask(&mut store, Request { stream, op: Op::Append { if_end: None, packed } }, AT);
        match codec::decode(&result).unwrap() {
            Answer::Rejected(rejection) => Err(rejection),
            _ => Ok(()),
        }
    };
    let record = |length| codec::encode(&vec![0u8; length]);
    assert_eq!(append("a", b"\x01x\x05shor"), Err(Rejection::Invalid));
    assert_eq!(append("another partition's", b"\x01x"), Err(Rejection::Invalid));
    assert_eq!(append("a\n", b"\x01x"), Err(Rejection::BadName));
    assert_eq!(append("a", &record(MAX_RECORD_BYTES + 1)), Err(Rejection::RecordTooLarge));
    assert_eq!((store.digest(), store.size_bytes()), (0, 0));
}

#[test]
fn the_largest_batch_fits_in_a_command_and_a_larger_one_is_refused() {
    let mut batch = Batch::of([vec![0; MAX_RECORD_BYTES]]).unwrap();
    while batch.push(b"").is_ok() {}
    assert_eq!(batch.push(b""), Err(Rejection::BatchTooLarge));
    let op = Op::Append { if_end: Some(u64::MAX), packed: batch.packed() };
    let command = codec::encode(&Request { stream: &"n".repeat(255), op });
    assert!(command.len() <= gridlog_machine::MAX_COMMAND_BYTES);
}

#[test]
fn a_certificate_covers_the_streams_of_its_volumes() {
    let acme = BTreeSet::from(["acme".to_owned()]);
    let may = |stream: &str, route_of: &str| {
        let route = Route::One(PartitionId::of(route_of.as_bytes()));
        permits(Some(&acme), &route, &codec::encode(&Request { stream, op: Op::Info }))
    };
    assert!(may("acme", "acme") && may("acme/orders", "acme/orders"));
    assert!(!may("acme2", "acme2") && !may("other/acme", "other/acme") && !may("acme", "other"));
    assert!(!permits(Some(&acme), &Route::One(PartitionId(1)), b"\xff"));
    let may_list = |stream| {
        let request = codec::encode(&Request { stream, op: Op::List { after: None } });
        permits(Some(&acme), &Route::One(PartitionId(1)), &request)
    };
    assert!(may_list("acme") && !may_list("") && !may_list("acm"));
    for op in [Op::Forget, Op::CountDeleted] {
        let route = Route::One(PartitionId(1));
        let may = |stream| permits(Some(&acme), &route, &codec::encode(&Request { stream, op }));
        assert_eq!(["acme", "", "other", "acme/x"].map(may), [true, false, false, false]);
    }
}

/// Replicas compare digests, and a restore checks the recorded one. So the chunks' size, the hashes,
/// the default retention and the encodings are all part of what is stored.
#[test]
fn nothing_that_is_stored_changes_without_a_new_version() {
    let mut store = Store::new(PartitionId::of(b"a"));
    let batch = Batch::of((0..600u16).map(|it| vec![it as u8; usize::from(it % 200)])).unwrap();
    let mut stored = Vec::new();
    for op in [
        Op::Append { if_end: Some(0), packed: batch.packed() },
        Op::Append { if_end: Some(0), packed: b"" },
        Op::Trim { before: 300 },
        Op::Retain { max_bytes: None, when_full: Some(WhenFull::Trim) },
    ] {
        let request = Request { stream: "a", op };
        stored.extend(codec::encode(&request));
        stored.extend(ask(&mut store, request, AT));
    }
    store.checkpoint(&mut stored).unwrap();
    let found = (Store::VERSION, store.digest(), xxhash_rust::xxh3::xxh3_64(&stored));
    assert_eq!(found, (1, 15_088_412_208_678_859_628, 10_045_329_385_079_433_141));
}

#[test]
fn from_format_5_all_the_streams_of_a_volume_are_one_account() {
    use gridlog_machine::LogFormat;

    let (costs, account) = (Store::PARTS.costs, PartitionId::of(b"acme"));
    for stream in ["acme/0", "acme/jobs/1"] {
        let request = Request { stream, op: Op::Retain { max_bytes: None, when_full: None } };
        let (here, command) = (request.partition(), codec::encode(&request));
        let mut store = Store::new(here);
        store.apply(AT, &command, &mut Vec::new());
        assert_eq!(costs.account_in(LogFormat::V5, here, &command), account);
        assert_eq!(costs.other_accounts_in(LogFormat::V5, &store), [(account, store.size_bytes())]);
        assert_eq!(costs.account_in(LogFormat::V4, here, &command), here);
        assert_eq!(costs.other_accounts_in(LogFormat::V4, &store), []);
    }
}
