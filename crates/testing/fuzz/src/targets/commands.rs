//! Commands and queries, each after its length, into both state machines by every route.

use std::collections::BTreeMap;

use gridlog_metadata::api::{Op, partition_of};
use gridlog_protocol::{
    Moment, PartitionId, Position, Reading, Route, StateMachine, codec, transact_without_log,
};

/// The last participant is the catalogue of the namespace.
fn run<S: StateMachine>(participants: [PartitionId; 3], input: &[u8], spans: fn(&[u8]) -> bool) {
    let (mut machines, mut position) = (BTreeMap::from(participants.map(|id| (id, S::new(id)))), 1);
    for command in codec::decode_each::<&[u8]>(input).map_while(Result::ok) {
        let (width, log_ms) = (command.len().max(1) as u32, position * 10);
        let at = Moment::new(Position(position), width, log_ms, 0);
        position += u64::from(width);
        (S::PARTS.transactions.locks)(command, spans(command), &mut Default::default());
        if spans(command) {
            transact_without_log(&mut machines, at, &participants, command);
            continue;
        }
        for machine in machines.values_mut() {
            S::prefetch(&[(machine, command)]);
            let mut answer = Vec::new();
            machine.read(log_ms, command, &mut answer);
            let readings = [Reading { machine: &*machine, log_ms, query: command }];
            S::read_all(&readings, |_, again| {
                assert_eq!(again, answer);
                std::ops::ControlFlow::Continue(())
            });
            // A clone has none of the hints that the reads have left, and no result may depend on those.
            let (mut clone, mut results) = (machine.clone(), [Vec::new(), Vec::new()]);
            clone.apply(at, command, &mut results[0]);
            machine.apply(at, command, &mut results[1]);
            assert_eq!((&results[0], clone.digest()), (&results[1], machine.digest()));
        }
    }
    for (&partition, machine) in &machines {
        let mut checkpoint = Vec::new();
        machine.checkpoint(&mut checkpoint).unwrap();
        assert_eq!(S::restore(partition, &mut &checkpoint[..]).unwrap().digest(), machine.digest());
    }
}

pub fn fuzz(input: &[u8]) {
    // What does not decode goes either way, as a client that lies about the route could send it.
    let spans = |command: &[u8]| match codec::decode::<Op>(command) {
        Ok(op) => matches!(op.route(), Route::Many(_)) || op.is_about_layout() && !op.is_read(),
        Err(_) => command.len().is_multiple_of(2),
    };
    run::<gridlog_metadata::Namespace>(["/a", "/b", "/"].map(partition_of), input, spans);
    let keys = [b"a", b"b", b"c"].map(|key| gridlog_kv::partition_of(key));
    run::<gridlog_kv::Store>(keys, input, |command| command.len().is_multiple_of(2));
}
