//! A position never names two records, even across restores.

use gridlog_machine::{LogFormat, Moment, PartitionId, StateMachine, codec};
use gridlog_protocol::Generation;
use gridlog_stream::api::{Answer, Op, Request};
use gridlog_stream::{Batch, Rejection, Store};

const SECOND: u64 = 1 << 48;
const FOURTH: u64 = 3 << 48;

struct Cluster {
    name: &'static str,
    store: Store,
    at: Moment,
}

impl Cluster {
    fn new() -> Cluster {
        Cluster::with("s")
    }

    fn with(name: &'static str) -> Cluster {
        Cluster { name, store: Store::new(PartitionId::of(name.as_bytes())), at: start_of(0) }
    }

    fn restored_as(&self, generation: u8) -> Cluster {
        let mut saved = Vec::new();
        self.store.checkpoint(&mut saved).unwrap();
        let store = Store::restore(PartitionId::of(self.name.as_bytes()), &mut &saved[..]).unwrap();
        assert_eq!((store.digest(), store.audit()), (self.store.digest(), Ok(())));
        Cluster { name: self.name, store, at: start_of(generation) }
    }

    /// The first position in the answer, and the next one if it has that.
    fn run(&mut self, op: Op<'_>) -> Result<(u64, u64), Rejection> {
        let (request, mut result) = (Request { stream: self.name, op }, Vec::new());
        match request.is_read() {
            true => self.store.read(0, &codec::encode(&request), &mut result),
            false => self.store.apply(self.at, &codec::encode(&request), &mut result),
        }
        match codec::decode(&result).unwrap() {
            Answer::Rejected(rejection) => Err(rejection),
            Answer::Appended { first } => Ok((first, 0)),
            Answer::Page { first, next, .. } => Ok((first, next)),
            Answer::Info(info) => Ok((info.first, info.end)),
            _ => Ok((0, 0)),
        }
    }

    fn append(&mut self, count: usize, if_end: Option<u64>) -> Result<u64, Rejection> {
        let batch = Batch::of(vec!["record"; count]).unwrap();
        self.run(Op::Append { if_end, packed: batch.packed() }).map(|(first, _)| first)
    }

    fn read(&mut self, from: u64) -> Result<(u64, u64), Rejection> {
        self.run(Op::Read { from: Some(from), max_bytes: u32::MAX })
    }
}

fn start_of(generation: u8) -> Moment {
    Moment::new(Generation(generation).first_position(), 1, 0, 0)
}

#[test]
fn a_position_that_was_given_out_after_the_backup_is_refused_for_good() {
    // With no record, the stream was made only after the backup.
    for end in [3, 0] {
        let mut old = Cluster::new();
        (0..end).for_each(|_| _ = old.append(1, None));
        let mut new = old.restored_as(1);
        assert_eq!(new.append(6 - end as usize, Some(end)), Ok(SECOND));
        let now = SECOND + 6 - end;

        assert_eq!(new.read(5), Err(Rejection::BeyondEnd { end }));
        assert_eq!(new.run(Op::Trim { before: 5 }), Err(Rejection::BeyondEnd { end }));
        assert_eq!(new.append(1, Some(6)), Err(Rejection::EndMismatch { end: now }));
        assert_eq!(
            new.run(Op::Delete { if_end: Some(6) }),
            Err(Rejection::EndMismatch { end: now })
        );
        assert_eq!(new.read(end), Ok((SECOND, now)));
    }
}

#[test]
fn readers_trims_and_deletes_go_on_across_several_restores() {
    let mut cluster = Cluster::new();
    for generation in [1, 3, 4] {
        cluster.append(2, None).unwrap();
        cluster = cluster.restored_as(generation);
    }
    let pages = [0, 2, SECOND + 2, FOURTH + 2].map(|from| cluster.read(from).unwrap());
    assert_eq!(
        pages,
        [(0, 2), (SECOND, SECOND + 2), (FOURTH, FOURTH + 2), (FOURTH + 2, FOURTH + 2)]
    );
    assert_eq!(cluster.read(2 << 48), Err(Rejection::BeyondEnd { end: SECOND + 2 }));

    assert_eq!(cluster.run(Op::Trim { before: 2 }), Ok((SECOND, FOURTH + 2)));
    assert_eq!(cluster.read(1), Err(Rejection::Trimmed { first: SECOND }));
    assert_eq!(cluster.read(2), Ok((SECOND, SECOND + 2)));
    cluster.run(Op::Delete { if_end: None }).unwrap();
    assert_eq!(cluster.restored_as(5).read(0), Err(Rejection::Deleted { end: FOURTH + 2 }));
}

#[test]
fn positions_do_not_jump_in_format_4() {
    let mut cluster = Cluster::new().restored_as(1);
    cluster.at.format = LogFormat::V4;
    assert_eq!(cluster.append(2, None), Ok(0));
    cluster.at.format = LogFormat::V5;
    assert_eq!(cluster.append(2, Some(2)), Ok(SECOND));
}

#[test]
fn the_gap_outlasts_a_delete_however_long_the_name_is() {
    for name in ["s", "jobs/a-name-that-is-longer-than-its-hash"] {
        let mut old = Cluster::with(name);
        old.append(3, None).unwrap();
        let mut new = old.restored_as(1);
        new.append(1, None).and(new.run(Op::Delete { if_end: None })).unwrap();
        let mut new = new.restored_as(1);
        assert_eq!(new.append(1, None), Ok(SECOND + 1));
        assert_eq!(new.read(5), Err(Rejection::BeyondEnd { end: 3 }), "{name}");
    }
}

/// The old cluster made the second stream after its backup, and gave it as many records as the first.
#[test]
fn forgetting_another_stream_does_not_open_a_position_in_the_gap() {
    let mut old = Cluster::with("jobs/first");
    old.append(3, None).and(old.run(Op::Delete { if_end: None })).unwrap();
    let is_here = |it: &String| PartitionId::of(it.as_bytes()) == PartitionId::of(b"jobs/first");
    let second = (0..).map(|number| format!("jobs/{number}")).find(is_here).unwrap();
    let mut new = Cluster { name: "jobs", ..old.restored_as(1) };
    new.run(Op::Forget).unwrap();
    new.name = second.leak();
    assert_eq!(new.append(1, Some(3)), Err(Rejection::EndMismatch { end: SECOND }));
    assert_eq!(new.append(1, None), Ok(SECOND));
    assert_eq!(new.read(3), Err(Rejection::Trimmed { first: SECOND }));
}
