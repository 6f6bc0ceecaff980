//! The threaded executor under many thread schedules, each chosen by a seed.
//!
//! The simulator runs the executor without threads. These tests run the real threads, locks and
//! queues, one step at a time, and compare all that they report with an inline executor. A deadlock
//! shows as a schedule that runs out of steps.
//!
//! `SCHEDULES=1000..50000 cargo test -p gridlog-replica --lib` tries other seeds.

mod disk;
#[allow(dead_code, reason = "only the membership is needed here")]
#[path = "../../../tests/replica/log.rs"]
pub(crate) mod log;
mod replica;
mod scheduler;
pub(crate) mod time;
mod workload;

use std::ops::Range;
use std::time::Duration;

use gridlog_protocol::{ShardId, Slot, Ticket};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use shuttle::{Config, FailurePersistence, MaxSteps, Runner};

use self::replica::Replica;
use self::scheduler::Stalling;
use self::workload::Workload;
use crate::sync::thread;
use crate::{Event, Hold, Job, Report, Task};

const DEFAULT_SEEDS: Range<u64> = 0..200;
const MAX_STEPS: usize = 2_000_000;
const STACK_BYTES: usize = 1 << 20;

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("SCHEDULES") else { return DEFAULT_SEEDS };
    let (start, end) = text.split_once("..").expect("write SCHEDULES as START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

fn check_schedules(scenario: fn(&mut Workload)) {
    for seed in seeds() {
        let mut config = Config::new();
        config.stack_size = STACK_BYTES;
        config.max_steps = MaxSteps::FailAfter(MAX_STEPS);
        config.failure_persistence = FailurePersistence::None;
        config.silence_warnings = true;
        let run = move || scenario(&mut Workload::new(SmallRng::seed_from_u64(seed)));
        let outcome =
            std::panic::catch_unwind(|| Runner::new(Stalling::new(seed), config).run(run));
        assert!(outcome.is_ok(), "to repeat this schedule, set SCHEDULES={seed}..{}", seed + 1);
    }
}

/// Gives each replica the same rounds, with pauses in which it sometimes falls idle.
fn run_rounds(workload: &mut Workload, replicas: &mut [&mut Replica], count: usize) {
    for _ in 0..count {
        let round = workload.round();
        for replica in &mut *replicas {
            workload.submit(replica.run(&round));
        }
        let pause_ms = [0, 0, 20, 200][workload.rng.random_range(0..4)];
        thread::sleep(Duration::from_millis(pause_ms));
    }
}

/// Restarts a stopped replica, and checks that it then behaves as the oracle does.
fn check_recovery(workload: &mut Workload, replica: &mut Replica) {
    replica.restart(workload);
    run_rounds(workload, &mut [replica], 3);
    replica.finish_rounds();
}

#[test]
fn lanes_that_share_reads_and_trade_partitions_answer_as_one_lane_does() {
    check_schedules(|workload| {
        let mut replica = Replica::start(ShardId(0), workload);
        run_rounds(workload, &mut [&mut replica], 25);
        replica.finish_rounds();
    });
}

#[test]
fn what_was_reported_durable_survives_power_cuts_beside_checkpoints_and_a_reading_peer() {
    check_schedules(|workload| {
        let mut replica = Replica::start(ShardId(0), workload);
        for _ in 0..2 {
            for _ in 0..workload.rng.random_range(1..8) {
                run_rounds(workload, &mut [&mut replica], 2);
                let holds = [Hold::Nothing, Hold::Journal, Hold::Everything];
                replica.submit(Job::Hold(holds[workload.rng.random_range(0..3)]));
                replica
                    .ask_for_journal(Slot(workload.rng.random_range(0..=replica.saved.durable.0)));
            }
            replica.cut_power(&mut workload.rng);
            check_recovery(workload, &mut replica);
        }
    });
}

#[test]
fn a_full_disk_stops_no_round_and_all_becomes_durable_once_it_has_room() {
    check_schedules(|workload| {
        let mut replica = Replica::start(ShardId(0), workload);
        run_rounds(workload, &mut [&mut replica], 4);
        replica.disk.set_capacity(Some(replica.disk.used_bytes()));
        while !replica.saved.lapsed {
            run_rounds(workload, &mut [&mut replica], 1);
        }
        replica.disk.set_capacity(None);
        run_rounds(workload, &mut [&mut replica], 4);
        if workload.rng.random() {
            let end = replica.end();
            replica.run_until(|replica| replica.saved.durable == end);
        }
        replica.cut_power(&mut workload.rng);
        check_recovery(workload, &mut replica);
    });
}

#[test]
fn a_shutdown_at_any_moment_ends_every_thread_and_leaves_a_sound_disk() {
    check_schedules(|workload| {
        let mut replica = Replica::start(ShardId(0), workload);
        let rounds = workload.rng.random_range(0..12);
        run_rounds(workload, &mut [&mut replica], rounds);
        replica.shut_down();
        check_recovery(workload, &mut replica);
    });
}

#[test]
fn partitions_that_move_between_running_shards_arrive_whole_and_durable() {
    check_schedules(|workload| {
        let [mut source, mut target] = [0, 1].map(|id| Replica::start(ShardId(id), workload));
        run_rounds(workload, &mut [&mut source, &mut target], 4);
        workload.begin_move();
        target.is_receiving_partitions = true;
        run_rounds(workload, &mut [&mut source, &mut target], 1);
        let began = target.end();
        migrate(&mut [&mut source, &mut target], |replicas, index, task| {
            match replicas[index].oracle.run(Job::Migration(task)).unwrap().pop() {
                Some(Event::Migration(report)) => report,
                other => panic!("{other:?} is not a report"),
            }
        });
        target.finish_rounds();
        migrate(&mut [&mut source, &mut target], |replicas, index, task| {
            replicas[index].submit(Job::Migration(task));
            run_rounds(workload, replicas, 1);
            replicas[index].next_report()
        });
        while target.saved.manifest_slot < began {
            run_rounds(workload, &mut [&mut source, &mut target], 1);
        }
        target.finish_rounds();
        target.is_receiving_partitions = false;
        workload.finish_move();
        run_rounds(workload, &mut [&mut source, &mut target], 4);
        for replica in [&mut source, &mut target] {
            replica.cut_power(&mut workload.rng);
            replica.restart(workload);
        }
        run_rounds(workload, &mut [&mut source, &mut target], 3);
        source.finish_rounds();
        target.finish_rounds();
    });
}

/// Copies partitions from the first replica to the second until it needs no more, as the replica
/// role would. `perform` has one of the two do a task, and returns its report.
fn migrate(
    replicas: &mut [&mut Replica; 2],
    mut perform: impl FnMut(&mut [&mut Replica; 2], usize, Task) -> Report,
) {
    const SOURCE: usize = 0;
    const TARGET: usize = 1;
    while let Report::Needs(Some((_, wanted))) = perform(replicas, TARGET, Task::Review) {
        let pack = Task::Export { id: Ticket(0), wanted };
        if let Report::Exported { chunk: Some(chunk), .. } = perform(replicas, SOURCE, pack) {
            perform(replicas, TARGET, Task::Import(chunk.bytes));
        }
    }
}
