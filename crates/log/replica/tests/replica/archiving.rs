//! What a replica keeps for an archiver.

use std::time::Duration;

use gridlog_protocol::wire::catch_up::Question;
use gridlog_protocol::{Note, Slot};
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
