//! The real state machine and the reference model give the same outcomes.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_check::generator::Generator;
use gridlog_check::history::OwnedOp;
use gridlog_check::model::{self, Circumstances};
use gridlog_metadata::Namespace;
use gridlog_metadata::api::{Answer, MAX_NUMBER, Op, Outcome, decode_outcome};
use gridlog_protocol::{Moment, PartitionId, Position, Route, Side, StateMachine};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// Every partition of the real namespace, fed as the log would feed them.
#[derive(Default)]
struct Partitions(BTreeMap<PartitionId, Namespace>);

impl Partitions {
    fn execute(&mut self, op: &OwnedOp, at: Circumstances) -> Outcome {
        let Circumstances { number, log_ms, wall_ms, may_grow } = at;
        let at = Moment { position: Position(number), width: 1, log_ms, wall_ms, may_grow };
        let (command, mut result) = (op.bytes(), Vec::new());
        match op.get().route() {
            Route::One(id) if op.get().is_read() => self.get(id).read(log_ms, command, &mut result),
            Route::One(id) => self.get(id).apply(at, command, &mut result),
            Route::Two(first, second) => {
                let facts = [
                    &self.get(first).facts(at, Side::First, command)[..],
                    &self.get(second).facts(at, Side::Second, command)[..],
                ];
                self.get(first).conclude(at, Side::First, command, facts, &mut result);
                self.get(second).conclude(at, Side::Second, command, facts, &mut Vec::new());
            }
        }
        decode_outcome(&result).unwrap()
    }

    fn get(&mut self, id: PartitionId) -> &mut Namespace {
        self.0.entry(id).or_insert_with(|| Namespace::new(id))
    }

    fn checkpoint_and_restore(&mut self) {
        for (&id, partition) in &mut self.0 {
            let mut image = Vec::new();
            partition.checkpoint(&mut image).unwrap();
            *partition = Namespace::restore(id, &mut &image[..]).unwrap();
        }
    }
}

/// An operation at the edges of what is allowed, which the generator never makes.
fn odd_op(rng: &mut StdRng, [usual, other]: [&str; 2]) -> OwnedOp {
    let long = |bytes| format!("{usual}/{}", "x".repeat(bytes));
    let made =
        [long(255), long(256), format!("{usual}/"), format!("{usual}/.."), long(1).repeat(999)];
    let fixed = ["/", "/", "", "a", "/top", "//", "/a\0", usual, usual, usual, other, other];
    let paths: Vec<&str> = made.iter().map(String::as_str).chain(fixed).collect();
    let [path, to] = [(); 2].map(|()| *paths.choose(rng).unwrap());
    let numbers = [
        None,
        None,
        Some(0),
        Some(1),
        Some(MAX_NUMBER - 9),
        Some(MAX_NUMBER),
        Some(MAX_NUMBER + 1),
    ];
    let [a, b, c] = [(); 3].map(|()| *numbers.choose(rng).unwrap());
    let (mode, owner) = (Some(u32::MAX), None);
    let ops = [
        Op::Mkdir { path, mode, owner },
        Op::Create { path, size: a, mode, owner },
        Op::SetAttr { path, size: a, mode, owner, if_version: b, token: None },
        Op::Delete { path, if_version: a, token: b },
        Op::Rename { from: path, to, replace: rng.random(), token: None, to_token: c },
        Op::LeaseAcquire { path, ttl_ms: a.filter(|&ms| ms <= 1 || ms > MAX_NUMBER).unwrap_or(2) },
        Op::LeaseRenew { path, token: a.unwrap_or(0), ttl_ms: b },
        Op::LeaseRelease { path, token: a.unwrap_or(0) },
        Op::QuotaSet { path, names: a, bytes: b },
        Op::Stat { path },
        Op::List { path, after: b.map(|_| to), limit: a.map(|limit| limit as u32) },
        Op::QuotaGet { path },
    ];
    OwnedOp::from(*ops.choose(rng).unwrap())
}

/// Returns the kinds of outcome that each kind of operation had.
fn compare(group: &str, seed: u64, steps: u64) -> BTreeSet<String> {
    let (mut real, mut model) = (Partitions::default(), model::Namespace::default());
    let (mut rng, mut generator) = (StdRng::seed_from_u64(!seed), Generator::new(group, seed));
    let (mut log_ms, mut seen) = (0, BTreeSet::new());
    for number in 1..=steps {
        let mut op = generator.next_op();
        if rng.random_bool(0.1) {
            op = odd_op(&mut rng, [op.get().path(), generator.next_op().get().path()]);
        }
        log_ms += [0, 0, 1, 1, 1, 5, 40].choose(&mut rng).unwrap();
        let (wall_ms, may_grow) = (rng.random_range(0..1 << 41), rng.random_bool(0.95));
        let at = Circumstances { number, log_ms, wall_ms, may_grow };
        let outcome = model.execute(op.get(), at);
        assert_eq!(real.execute(&op, at), outcome, "seed {seed}: {op:?} at {at:?} on {model:#?}");
        if !["/", ""].contains(&op.get().path()) && op.get().path().len() < 100 {
            generator.learn(op.get(), &outcome);
        }
        if number.is_multiple_of(500) {
            real.checkpoint_and_restore();
        }
        let kind = format!("{op:?}").split(' ').next().unwrap().to_owned();
        seen.insert(format!("{kind} {:?}", outcome.map(|_: Answer| ())));
    }
    seen
}

#[test]
fn long_random_sequences_have_the_same_outcomes() {
    let seen: BTreeSet<String> = (0..100).flat_map(|seed| compare("g-", seed, 3_000)).collect();
    let rename_errors = "NotFound Exists NotADirectory IsADirectory NotEmpty Invalid CrossVolume \
                         LeaseHeld LeaseLost QuotaExceeded NoSpace";
    let renames = rename_errors.split(' ').map(|error| format!("Rename Err({error})"));
    let others = ["LeaseRenew Ok(())", "LeaseRelease Ok(())", "SetAttr Err(QuotaExceeded)"];
    for expected in renames.chain(others.map(String::from)) {
        assert!(seen.contains(&expected), "the sequences never reached {expected}");
    }
}

#[test]
fn volumes_that_share_a_partition_behave_like_any_others() {
    let partition = |group: &str, volume| PartitionId::of(format!("{group}{volume}").as_bytes());
    let mut groups = (0..).map(|number| format!("g{number}-"));
    let group = groups.find(|group| partition(group, "u") == partition(group, "v")).unwrap();
    for seed in 0..30 {
        compare(&group, seed, 3_000);
    }
}
