use gridlog_kv::{Answer, Op, PARTITIONS, Store, partition_of};
use gridlog_machine::parts::Transactions;
use gridlog_machine::{
    Actions, Growth, Moment, PartitionId, Position, Route, StateMachine, Transaction, Vote, Voting,
};

const NOW: Moment = Moment::new(Position(1), 1, 0, 0);

/// Every partition, driven as a lane would drive them.
#[derive(Clone)]
struct Stores(Vec<Store>);

impl Stores {
    fn new() -> Stores {
        Stores((0..PARTITIONS).map(|id| Store::new(PartitionId(id))).collect())
    }

    #[track_caller]
    fn expect(&mut self, op: Op<'_>, answer: Answer<'_>) {
        self.expect_routed(NOW, op.route(), op, answer);
    }

    #[track_caller]
    fn expect_routed(&mut self, at: Moment, route: Route, op: Op<'_>, answer: Answer<'_>) {
        let (bytes, mut result) = (op.encode(), Vec::new());
        match route {
            Route::One(id) if op.is_read() => self.at(id).read(0, &bytes, &mut result),
            Route::One(id) => self.at(id).apply(at, &bytes, &mut result),
            Route::Many(ref participants) => {
                let (position, actions) = (at.position, &mut Actions::default());
                let swap = Transaction::begin(position, &bytes, participants);
                let vote = |&voter| match self.at(voter).vote(at, &swap, actions) {
                    Voting::Cast(vote) => Vote { voter, position, bytes: vote.into() },
                    other => panic!("a store always casts a vote, but said {other:?}"),
                };
                let votes: &Vec<_> = &participants.iter().map(vote).collect();
                for &id in participants.iter().rev() {
                    result.clear();
                    self.at(id).commit(at, &Transaction { votes, ..swap }, &mut result, actions);
                }
            }
        }
        assert_eq!(Answer::decode(&result), Ok(answer));
    }

    fn at(&mut self, id: PartitionId) -> &mut Store {
        &mut self.0[usize::from(id.0)]
    }
}

#[test]
fn a_value_is_there_from_its_put_to_its_delete() {
    let (mut stores, key) = (Stores::new(), b"key");
    stores.expect(Op::Put { key, value: b"old" }, Answer::Done);
    stores.expect(Op::Put { key, value: b"new" }, Answer::Done);
    stores.expect(Op::Get { key }, Answer::Value(Some(b"new")));
    stores.expect(Op::Delete { key }, Answer::Done);
    stores.expect(Op::Get { key }, Answer::Value(None));
    let store = stores.at(partition_of(key));
    assert_eq!((store.digest(), store.size_bytes()), (0, 0));
}

#[test]
fn only_counters_can_be_incremented() {
    let (mut stores, key) = (Stores::new(), b"key");
    stores.expect(Op::Increment { key, by: 2 }, Answer::Count(2));
    stores.expect(Op::Increment { key, by: u64::MAX }, Answer::Count(1));
    stores.expect(Op::Put { key, value: b"text" }, Answer::Done);
    stores.expect(Op::Increment { key, by: 1 }, Answer::NotACounter);
}

#[test]
fn a_swap_works_within_a_partition_and_across_two() {
    let (mut stores, mut routes) = (Stores::new(), [0, 0]);
    for n in 1..=255 {
        let (first, second) = (&[n - 1], &[n]);
        stores.expect(Op::Put { key: first, value: b"baton" }, Answer::Done);
        stores.expect(Op::Swap { first, second }, Answer::Done);
        stores.expect(Op::Get { key: first }, Answer::Value(None));
        stores.expect(Op::Get { key: second }, Answer::Value(Some(b"baton")));
        routes[usize::from(partition_of(first) == partition_of(second))] += 1;
    }
    assert!(!routes.contains(&0), "both routes were tried");
}

#[test]
fn a_lie_about_the_route_changes_nothing() {
    let (mut stores, first, second) = (Stores::new(), b"a", b"b");
    let (home, wrong) = (partition_of(first), partition_of(b"c"));
    stores.expect(Op::Put { key: first, value: b"1" }, Answer::Done);
    stores.expect_routed(
        NOW,
        Route::One(wrong),
        Op::Put { key: first, value: b"2" },
        Answer::Invalid,
    );
    for route in [Route::One(home), Route::two(home, wrong)] {
        stores.expect_routed(NOW, route, Op::Swap { first, second }, Answer::Invalid);
    }
    stores.expect(Op::Get { key: first }, Answer::Value(Some(b"1")));
    assert_eq!(stores.at(wrong).digest(), 0);
}

#[test]
fn a_shard_short_of_memory_refuses_puts_but_not_deletes() {
    let (mut stores, key, full) =
        (Stores::new(), b"key", Moment { growth: Growth::Stopped, ..NOW });
    let route = Route::One(partition_of(key));
    stores.expect_routed(full, route.clone(), Op::Put { key, value: b"" }, Answer::NoRoom);
    stores.expect_routed(full, route, Op::Delete { key }, Answer::Done);
}

/// Every swap of two keys of many lengths, in one partition or two, with and without values.
#[test]
fn no_swap_grows_a_stopped_partition() {
    let keys: Vec<Vec<u8>> = (1..60).map(|length| vec![b'k'; length]).collect();
    let (mut stores, full) = (Stores::new(), Moment { growth: Growth::Stopped, ..NOW });
    for (index, key) in keys.iter().enumerate().filter(|(index, _)| index % 3 != 0) {
        stores.expect(Op::Put { key, value: &vec![0; index % 4] }, Answer::Done);
    }
    let mut seen = std::collections::BTreeSet::new();
    for (first, second) in keys.iter().flat_map(|one| keys.iter().map(move |other| (one, other))) {
        let (op, mut after) = (Op::Swap { first, second }, stores.clone());
        after.expect(op, Answer::Done);
        let grows = after.0.iter().zip(&stores.0).any(|(a, b)| a.size_bytes() > b.size_bytes());
        let in_release_0_1 = Moment { growth: Growth::StoppedInRelease01, ..NOW };
        stores.clone().expect_routed(in_release_0_1, op.route(), op, Answer::Done);

        let answer = if grows { Answer::NoRoom } else { Answer::Done };
        let expected = if grows { stores.clone() } else { after };
        stores.expect_routed(full, op.route(), op, answer);
        assert!(stores.0.iter().zip(&expected.0).all(|(a, b)| a.digest() == b.digest()));
        seen.insert((matches!(op.route(), Route::One(_)), grows));
    }
    assert_eq!(seen.len(), 4);
}

#[test]
fn a_checkpoint_of_a_clone_misses_later_writes() {
    let (mut stores, key) = (Stores::new(), b"key");
    stores.expect(Op::Put { key, value: &[7; 100] }, Answer::Done);
    let id = partition_of(key);
    let (clone, mut bytes) = (stores.at(id).clone(), Vec::new());
    stores.expect(Op::Delete { key }, Answer::Done);
    clone.checkpoint(&mut bytes).unwrap();

    *stores.at(id) = Store::restore(id, &mut bytes.as_slice()).unwrap();
    stores.expect(Op::Get { key }, Answer::Value(Some(&[7; 100])));
    assert_eq!(stores.at(id).digest(), clone.digest());
}

#[test]
fn no_limit_changes_without_a_new_version() {
    assert_eq!(
        (Store::VERSION, PARTITIONS, gridlog_kv::MAX_ENTRY_BYTES),
        (1, 64, 128 << 10),
        "a replay of an existing log would give other results, so raise Store::VERSION"
    );
}
