//! Deleted streams take little memory and can be forgotten, and still no name gives out a position twice.

use gridlog_machine::{Growth, LogFormat, Moment, PartitionId, Position, StateMachine, codec};
use gridlog_stream::api::{Answer, Op, Request};
use gridlog_stream::{Batch, Rejection, Store};

const HERE: PartitionId = PartitionId(7);
const DELETE: Op<'_> = Op::Delete { if_end: None };

struct Partition {
    store: Store,
    at: Moment,
    /// What a follower that is waiting would send.
    next_poll: Op<'static>,
}

/// Names that begin so, and are all in one partition.
fn names<const N: usize>(prefix: &str) -> [String; N] {
    let all = (0..).map(|number| format!("{prefix}{number}"));
    let mut here = all.filter(|it| PartitionId::of(it.as_bytes()) == HERE);
    [(); N].map(|()| here.next().unwrap())
}

impl Partition {
    fn new() -> Partition {
        let next_poll = Op::Follow { from: None, last_delete: None };
        Partition { store: Store::new(HERE), at: Moment::new(Position(1), 1, 0, 0), next_poll }
    }

    /// Restarts after each request.
    fn run(&mut self, stream: &str, op: Op<'_>) -> Result<u64, Rejection> {
        let (request, mut result) = (Request { stream, op }, Vec::new());
        self.at.position.0 += 1;
        match request.is_read() {
            true => self.store.read(0, &codec::encode(&request), &mut result),
            false => self.store.apply(self.at, &codec::encode(&request), &mut result),
        }
        let restored = Store::restore(HERE, &mut &self.saved()[..]).unwrap();
        assert_eq!((restored.digest(), self.store.audit()), (self.store.digest(), Ok(())));
        self.store = restored;
        match codec::decode(&result).unwrap() {
            Answer::Rejected(rejection) => Err(rejection),
            Answer::Appended { first: number } | Answer::Count(number) => Ok(number),
            Answer::Page { first, .. } => Ok(first),
            Answer::Absent { end, last_delete } => {
                self.next_poll = Op::Follow { from: Some(end), last_delete: Some(last_delete) };
                Ok(end)
            }
            _ => Ok(0),
        }
    }

    fn saved(&self) -> Vec<u8> {
        let mut saved = Vec::new();
        self.store.checkpoint(&mut saved).unwrap();
        saved
    }

    fn append(&mut self, name: &str, count: usize) -> Result<u64, Rejection> {
        self.run(name, Op::Append { if_end: None, packed: Batch::of(vec!["x"; count])?.packed() })
    }
}

#[test]
fn from_format_5_a_long_name_is_not_kept_and_its_end_is() {
    for format in [LogFormat::V4, LogFormat::V5] {
        let (mut it, [name, other]) =
            (Partition::new(), names(&format!("jobs/{}", "n".repeat(200))));
        it.at.format = format;
        it.append(&name, 3).and(it.run(&name, DELETE)).unwrap();
        assert_eq!(it.saved().len() < 60, format == LogFormat::V5);
        assert_eq!(it.run(&name, Op::Info), Err(Rejection::Deleted { end: 3 }));
        assert_eq!(it.run(&other, Op::Info), Err(Rejection::NotFound));
        assert_eq!([it.append(&name, 1), it.append(&other, 1)], [Ok(3), Ok(0)]);
        assert_eq!(it.run("jobs", Op::CountDeleted), Ok(0));
    }
}

#[test]
fn a_forgotten_stream_repeats_no_position_and_other_volumes_are_left_alone() {
    let (mut it, [short, alive, new]) = (Partition::new(), names("jobs/"));
    let ([long], [foreign, unused]) = (names(&format!("jobs/{}", "n".repeat(50))), names("jobs2/"));
    for (name, count) in [(&short, 5), (&long, 3), (&foreign, 9)] {
        it.append(name, count).and(it.run(name, DELETE)).unwrap();
    }
    it.append(&alive, 1).unwrap();
    it.at.growth = Growth::Stopped;
    assert_eq!([it.run("jobs", Op::Forget), it.run("jobs", Op::Forget)], [Ok(2), Ok(0)]);
    let retain = Op::Retain { max_bytes: None, when_full: None };
    assert_eq!(it.run(&new, retain), Err(Rejection::NoSpace));

    it.at.growth = Growth::Allowed;
    assert_eq!([&long, &alive, &unused].map(|name| it.append(name, 1)), [5, 1, 0].map(Ok));
    let missed = it.run(&long, Op::Read { from: Some(2), max_bytes: 100 });
    assert_eq!(missed, Err(Rejection::Trimmed { first: 5 }));
    assert_eq!(it.run("", Op::Forget), Ok(2));
    assert_eq!([&short, &foreign].map(|name| it.append(name, 1)), [Ok(9); 2]);
}

#[test]
fn format_4_does_not_know_how_to_forget() {
    let mut it = Partition::new();
    it.at.format = LogFormat::V4;
    assert_eq!(
        ["jobs", "", "\n"].map(|name| it.run(name, Op::Forget)),
        [Err(Rejection::Invalid); 3]
    );
}

#[test]
fn a_waiting_follower_passes_over_a_floor_only_if_it_has_missed_nothing() {
    let packed = Batch::of(["x"]).unwrap();
    let (append, trim) =
        (Op::Append { if_end: None, packed: packed.packed() }, Op::Trim { before: 4 });
    for (between_polls, expected) in [
        (&[Op::Forget][..], Ok(3)),
        (&[Op::Forget, append], Ok(3)),
        (&[append, Op::Forget], Ok(0)),
        (&[Op::Forget, append, trim], Err(Rejection::Trimmed { first: 4 })),
        (&[Op::Forget, append, DELETE], Err(Rejection::Deleted { end: 4 })),
        (&[append, DELETE, Op::Forget], Err(Rejection::Deleted { end: 3 })),
        (&[append, DELETE, Op::Forget, append], Err(Rejection::Trimmed { first: 3 })),
    ] {
        for prefix in ["jobs/", "jobs/a-name-that-is-longer-than-its-hash-"] {
            let (mut it, [old, new]) = (Partition::new(), names(prefix));
            it.append(&old, 3).and(it.run(&old, DELETE)).unwrap();
            assert_eq!(it.run(&new, it.next_poll), Ok(0));
            for &op in between_polls {
                it.run(if op == Op::Forget { "jobs" } else { &new }, op).unwrap();
            }
            assert_eq!(it.run(&new, it.next_poll), expected, "{between_polls:?}");
        }
    }
}

#[test]
fn from_format_7_deletes_of_other_streams_do_not_end_a_waiting_follower() {
    let missed = Err(Rejection::Trimmed { first: 3 });
    for (format, deletes, is_own, expected) in [
        (LogFormat::V6, 1, false, missed),
        (LogFormat::V7, 1, false, Ok(3)),
        (LogFormat::V7, 8, false, Ok(3)),
        (LogFormat::V7, 9, false, missed),
        (LogFormat::V7, 3, true, missed),
    ] {
        let (mut it, all @ [new, ..]) = (Partition::new(), &names::<10>("jobs/"));
        it.at.format = format;
        assert_eq!(it.run(new, it.next_poll), Ok(0));
        for name in all.iter().skip(usize::from(!is_own)).take(deletes) {
            it.append(name, 3).and(it.run(name, DELETE)).unwrap();
        }
        it.run("jobs", Op::Forget).and(it.append(new, 1)).unwrap();
        assert_eq!(it.run(new, it.next_poll), expected, "{deletes} deletes in format {format}");
    }
}
