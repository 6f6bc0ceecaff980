use gridlog_kv::{Answer, Op, PARTITIONS, Store, partition_of};
use gridlog_protocol::{Moment, PartitionId, Position, Route, Side, StateMachine};

const NOW: Moment =
    Moment { position: Position(1), width: 1, log_ms: 0, wall_ms: 0, may_grow: true };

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
            Route::Two(first, second) => {
                let one = self.at(first).facts(at, Side::First, &bytes);
                let other = self.at(second).facts(at, Side::Second, &bytes);
                self.at(first).conclude(at, Side::First, &bytes, [&one, &other], &mut result);
                self.at(second).conclude(at, Side::Second, &bytes, [&one, &other], &mut Vec::new());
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
    for route in [Route::One(home), Route::Two(home, wrong)] {
        stores.expect_routed(NOW, route, Op::Swap { first, second }, Answer::Invalid);
    }
    stores.expect(Op::Get { key: first }, Answer::Value(Some(b"1")));
    assert_eq!(stores.at(wrong).digest(), 0);
}

#[test]
fn a_shard_short_of_memory_refuses_puts_but_not_deletes() {
    let (mut stores, key, full) = (Stores::new(), b"key", Moment { may_grow: false, ..NOW });
    let route = Route::One(partition_of(key));
    stores.expect_routed(full, route, Op::Put { key, value: b"" }, Answer::NoRoom);
    stores.expect_routed(full, route, Op::Delete { key }, Answer::Done);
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
