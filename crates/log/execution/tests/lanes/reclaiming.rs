//! Partitions are counted, and what deletes leave behind is given back.

use std::io;

use gridlog_execution::Snapshot;
use gridlog_machine::parts::{Parts, Reclaiming};
use gridlog_protocol::{Moment, PartitionId, ShardId, StateMachine};

use crate::harness::{Cluster, OWNER, Reply, Write, lanes, one};

const ID: PartitionId = PartitionId(1);

/// A command's first byte becomes its contents. It notes the position of the last, which only a query shows.
#[derive(Clone)]
struct Noting {
    contents: u8,
    note: u64,
}

impl StateMachine for Noting {
    const NAME: &str = "noting";
    const VERSION: u32 = 1;
    const PARTS: Parts<Self> = Parts::NONE.with_reclaiming();

    fn new(_: PartitionId) -> Noting {
        Noting { contents: 0, note: 0 }
    }

    fn apply(&mut self, at: Moment, command: &[u8], _: &mut Vec<u8>) {
        *self = Noting { contents: command[0], note: at.position.0 };
    }

    fn read(&self, _: u64, _: &[u8], result: &mut Vec<u8>) {
        result.extend([self.contents, u8::from(self.note > 0)]);
    }

    fn digest(&self) -> u64 {
        self.contents.into()
    }

    fn size_bytes(&self) -> u64 {
        u64::from(self.contents) + u64::from(self.note > 0)
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        to.write_all(&[self.contents]).and_then(|()| to.write_all(&self.note.to_le_bytes()))
    }

    fn restore(_: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Noting> {
        let mut bytes = [0; 9];
        from.read_exact(&mut bytes)?;
        let [contents, note @ ..] = bytes;
        Ok(Noting { contents, note: u64::from_le_bytes(note) })
    }
}

impl Reclaiming for Noting {
    fn is_dormant(&self) -> bool {
        self.contents < 2
    }
}

/// Writes to a thousand partitions, and has the results swept.
fn set_all(cluster: &mut Cluster<Noting>, contents: u8) -> u64 {
    let client = cluster.open();
    for id in 1..=1000 {
        cluster.add(&Write { bytes: vec![contents], ..Write::new(client, 1, one(id)) });
    }
    cluster.tick(0);
    let digest = cluster.lanes[0].digest();
    cluster.add_close(OWNER, client);
    cluster.tick(1000);
    assert_eq!(cluster.lanes[0].digest(), digest);
    cluster.lanes[0].size_bytes()
}

fn read(cluster: &mut Cluster<Noting>) -> Reply {
    let tag = cluster.read_at(cluster.slot(), ID, b"");
    cluster.replies[&tag].clone()
}

#[test]
fn a_partition_with_little_in_it_is_counted_and_charged_to_its_account() {
    let mut cluster = Cluster::new(1, 1);
    assert!(set_all(&mut cluster, 2) > 1000 * 400);
    let usage = cluster.lanes[0].measure().usage;
    assert_eq!(usage.accounts.iter().map(|it| it.1).sum::<u64>(), usage.state_bytes);
}

#[test]
fn a_dormant_partition_takes_little_and_keeps_its_digest_and_answers_through_a_restart() {
    let mut cluster = Cluster::new(1, 1);
    assert!((1000 * 9..1000 * 100).contains(&set_all(&mut cluster, 1)));
    assert_eq!(read(&mut cluster), Reply::Result(vec![1, 1]));

    let digest = cluster.lanes[0].digests().find(|it| it.0 == ID).unwrap().1;
    let mut saved = Vec::new();
    cluster.lanes[0].snapshot(ID).unwrap().write_to(&mut saved).unwrap();
    cluster.lanes = lanes(ShardId(0), 1, cluster.lanes[0].global());
    cluster.lanes[0].install(Snapshot::read_from(&mut &saved[..]).unwrap());
    assert_eq!(
        (read(&mut cluster), cluster.lanes[0].digest()),
        (Reply::Result(vec![1, 1]), digest)
    );
}

#[test]
fn a_partition_whose_results_were_swept_while_it_ran_or_loaded_is_saved_again() {
    for contents in [0, 2] {
        let mut cluster = Cluster::<Noting>::new(1, 1);
        let client = cluster.open();
        for seq in 1..=100 {
            cluster.write(&Write {
                floor: 1,
                bytes: vec![contents],
                ..Write::new(client, seq, one(1))
            });
        }
        let mut old = cluster.lanes[0].snapshot(ID).unwrap();
        cluster.add_close(OWNER, client);
        cluster.tick(1000);
        assert_eq!(cluster.lanes[0].changed_since(old.slot()), [ID]);

        let manifest = cluster.lanes[0].global().clone();
        old.sweep(&manifest);
        assert!(old.size_bytes() < 10);
        cluster.lanes = lanes(ShardId(0), 1, &manifest);
        cluster.lanes[0].install(old);
        cluster.tick(1000);
        assert_eq!(cluster.lanes[0].changed_since(manifest.slot()), [ID]);
        let saved = cluster.slot();
        cluster.tick(1000);
        assert_eq!(cluster.lanes[0].changed_since(saved), []);
    }
}
