//! What a replica keeps for an archiver.

use std::time::Duration;

use gridlog_kv::Op;
use gridlog_protocol::timeouts::ARCHIVER_OUTAGE;
use gridlog_protocol::wire::catch_up::{Answer, Question};
use gridlog_protocol::{Note, Slot};
use gridlog_replica::Tuning;
use gridlog_storage::Fs;

use crate::shard::Shard;

fn journal_files(shard: &Shard, index: usize) -> Vec<String> {
    let mut names = shard.nodes[index].fs.list().unwrap();
    names.retain(|it| it.starts_with("journal"));
    names
}

fn warm_shard() -> Shard {
    let mut shard = Shard::new(2);
    shard.churn(60);
    shard.run_for(Duration::from_secs(1));
    shard
}

fn follow(shard: &mut Shard, stored: Slot) {
    shard.ask(0, Question::Follow { archive: 1, stored, after: Some(stored) });
    shard.churn(1);
}

#[test]
fn an_archiver_that_keeps_up_holds_neither_checkpoints_nor_old_journal() {
    let mut shard = warm_shard();
    let mut most = [0, 0];
    for _ in 0..1000 {
        let stored = shard.replica(0).durable;
        follow(&mut shard, stored);
        most = [0, 1].map(|index| most[index].max(journal_files(&shard, index).len()));
    }
    assert!(most[0] <= most[1] + 2, "it had {most:?} files");
    assert!(2 * shard.count(0, Note::Checkpoints) > shard.count(1, Note::Checkpoints));
}

/// The limit goes by the journal's floor. So with a tiny floor, even a second's lag is a gap.
#[test]
fn the_journal_that_is_not_stored_outlasts_checkpoints_up_to_a_limit() {
    let mut shard = warm_shard();
    let (stored, before) = (shard.replica(0).durable, shard.count(0, Note::Checkpoints));
    shard.churn(1);
    shard.run_until(|shard| shard.replica(0).durable > stored);
    let [needed, peers] = [0, 1].map(|it| journal_files(&shard, it).into_iter().max().unwrap());
    while shard.count(0, Note::Checkpoints) < before + 2
        || journal_files(&shard, 1).contains(&peers)
    {
        follow(&mut shard, stored);
    }
    assert!(journal_files(&shard, 0).contains(&needed));
    (0..1000).for_each(|_| follow(&mut shard, stored));
    assert!(!journal_files(&shard, 0).contains(&needed));
}

/// A spent file keeps its name until it is reused, so only a comparison shows that one was kept.
#[test]
fn a_file_that_the_archiver_has_not_stored_lasts_longer_than_one_that_it_has() {
    let [stored, unstored] = [true, false].map(|keeps_up| {
        let mut shard = warm_shard();
        let (first, mut slots) = (shard.replica(0).durable, 0);
        follow(&mut shard, first);
        shard.run_until(|shard| shard.replica(0).durable > first);
        let needed = journal_files(&shard, 0).into_iter().max().unwrap();
        while journal_files(&shard, 0).contains(&needed) && slots < 1000 {
            let stored = if keeps_up { shard.replica(0).durable } else { first };
            follow(&mut shard, stored);
            slots += 1;
        }
        slots
    });
    assert!(unstored > stored, "it lasted {unstored} slots, and {stored} once it was stored");
}

const CAPACITY: u64 = 500_000;

fn answer(shard: &mut Shard, question: Question) -> Answer {
    shard.answer = None;
    shard.ask(0, question);
    shard.run_until(|shard| shard.answer.is_some());
    shard.answer.take().unwrap()
}

/// Whether an archiver that has stored the log up to `stored` can read all the rest.
fn can_follow(shard: &mut Shard, stored: Slot) -> bool {
    let mut after = stored;
    shard.run_until(|shard| shard.replica(0).durable == shard.log.end());
    while after < shard.log.end() {
        match answer(shard, Question::Follow { archive: 1, stored, after: Some(after) }) {
            Answer::Slots { values, .. } => after = after.plus(values.len() as u64),
            _ => return false,
        }
    }
    true
}

/// One replica, which has been told that the archive has all of its log.
fn followed(tuning: Tuning) -> (Shard, Slot) {
    let mut shard = Shard::new(1);
    shard.nodes[0].tuning = tuning;
    shard.restart(0);
    shard.churn(60);
    shard.run_for(Duration::from_secs(1));
    let stored = shard.log.end();
    answer(&mut shard, Question::Follow { archive: 1, stored, after: None });
    shard.run_for(Duration::from_secs(1));
    (shard, stored)
}

fn patient() -> Tuning {
    Tuning { outlasts_archiver_outages: true, ..Tuning::tiny() }
}

#[test]
fn a_checkpoint_that_is_quicker_than_a_save_leaves_no_hole_in_the_journal() {
    let (mut shard, stored) = followed(patient());
    let before = shard.count(0, Note::Checkpoints);
    shard.nodes[0].checkpoints = false;
    shard.churn(300);
    (shard.nodes[0].saves, shard.nodes[0].checkpoints) = (false, false);
    shard.churn(5);
    shard.nodes[0].checkpoints = true;
    shard.run_for(Duration::from_secs(1));
    shard.nodes[0].saves = true;
    shard.run_until(|shard| shard.count(0, Note::Checkpoints) > before);
    assert!(can_follow(&mut shard, stored));
}

#[test]
fn the_journal_outlasts_an_archivers_outage_and_a_restart_but_not_the_archivers_end() {
    for (restarts, away) in [false, true].into_iter().flat_map(|it| [(it, 0.9), (it, 1.1)]) {
        let (mut shard, stored) = followed(patient());
        shard.churn(1000);
        if restarts {
            // This is a restart of the process, and not a power cut.
            shard.start(0);
        }
        shard.churn(100);
        shard.skip(ARCHIVER_OUTAGE.mul_f64(away));
        shard.churn(1000);
        assert_eq!(can_follow(&mut shard, stored), away < 1.0, "{restarts} {away}");
    }
}

#[test]
fn the_journal_of_an_absent_archiver_gives_way_before_the_disk_fills() {
    let (mut shard, stored) = followed(patient());
    shard.nodes[0].fs.set_capacity(Some(CAPACITY));
    for _ in 0..3000 {
        shard.log.write(Op::Put { key: b"key", value: &[1; 300] });
        shard.tick();
        assert!(shard.nodes[0].fs.free_bytes().unwrap() > CAPACITY / 4);
    }
    assert_eq!(shard.count(0, Note::JournalLapses), 0);
    assert!(!can_follow(&mut shard, stored));
}

#[test]
fn a_hold_for_an_answer_on_its_way_ends_with_the_next_question() {
    for asks_again in [true, false] {
        let (mut shard, stored) = followed(Tuning { page_bytes: 1 << 20, ..Tuning::tiny() });
        shard.nodes[0].checkpoints = false;
        for _ in 0..100 {
            shard.log.write(Op::Put { key: b"key", value: &[1; 10_000] });
            shard.run_until(|shard| shard.replica(0).durable == shard.log.end());
        }
        assert!(matches!(answer(&mut shard, Question::After(stored)), Answer::Slots { .. }));
        if asks_again {
            answer(&mut shard, Question::Hold { snapshots: false });
        }
        shard.nodes[0].checkpoints = true;
        shard.churn(1000);
        assert_eq!(can_follow(&mut shard, stored), !asks_again);
    }
}
