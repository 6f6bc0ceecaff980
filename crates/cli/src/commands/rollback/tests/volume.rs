//! One volume of the real state machine, without a cluster.

use std::collections::{BTreeMap, VecDeque};

use gridlog_machine::parts::Transactions;
use gridlog_machine::{
    Actions, LogFormat, Moment, PartitionId, Position, StateMachine, Tally, Transaction, Vote,
    Voting, codec,
};
use gridlog_metadata::Namespace;
use gridlog_metadata::api::{
    Answer, Attributes, Collection, DeadRow, Details, Fields, FullEntry, Guard, Kind, Op, Options,
    Outcome, Redirect, Reply, decode_reply, partition_of,
};

use crate::commands::rollback::then::Then;

pub const VOLUME: &str = "/v";

#[derive(Clone)]
pub struct Volume {
    partitions: BTreeMap<PartitionId, Namespace>,
    pub at: Moment,
}

/// The live entries by their paths.
pub type Listing = BTreeMap<String, FullEntry>;

pub fn is_in(path: &str, top: &str) -> bool {
    path.strip_prefix(top).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

/// What a rollback must give back of an entry. Only a file must return with its ID.
pub fn essence(entry: &FullEntry) -> (Attributes, &Details) {
    let Attributes { kind, id, .. } = entry.attributes;
    let id = if kind == Kind::File { id } else { 0 };
    (Attributes { id, ctime_ms: 0, version: 0, lease: None, ..entry.attributes }, &entry.details)
}

impl Volume {
    /// It keeps a trash.
    pub fn new(format: LogFormat, collection: Option<Collection>) -> Volume {
        let at = Moment { format, ..Moment::new(Position(1), 1, 1, 1) };
        let mut volume = Volume { partitions: BTreeMap::new(), at };
        volume.make(VOLUME, Kind::Directory, "").unwrap();
        volume.run(Op::TrashSet { path: VOLUME, keep_s: 1_000_000 }).unwrap();
        volume.run(Op::CollectSet { path: VOLUME, collection }).unwrap();
        volume
    }

    /// A file has as many bytes as its data.
    pub fn make(&mut self, path: &str, kind: Kind, data: &str) -> Outcome {
        let size = (kind == Kind::File).then_some(data.len() as u64);
        let fields = Fields { size, data: Some(data.as_bytes()), ..Fields::default() };
        self.run(Op::Make { path, kind, fields })
    }

    pub fn rename(&mut self, from: &str, to: &str, token: Option<u64>) -> Outcome {
        let guard = Guard { token, ..Guard::default() };
        self.run(Op::Move { from, to, replace: true, guard, to_guard: Guard::default() })
    }

    pub fn delete(&mut self, path: &str, is_permanent: bool) -> Outcome {
        self.run(Op::RemoveAll { path, guard: Guard::default(), is_permanent })
    }

    pub fn run(&mut self, op: Op<'_>) -> Outcome {
        let (mut command, route) = (codec::encode(&op), op.route());
        let reply = if op.is_read() {
            let (log_ms, mut result) = (self.at.log_ms, Vec::new());
            self.partition(route.first()).read(log_ms, &command, &mut result);
            decode_reply(&result).unwrap()
        } else {
            match self.transact(route.partitions(), &command, op.width()) {
                Reply::Redirect(Redirect::KeepsTrash) => {
                    Options { may_trash: true, ..Options::default() }.append_to(&mut command);
                    self.transact(route.partitions(), &command, op.width())
                }
                reply => reply,
            }
        };
        match reply {
            Reply::Ok(answer) => Ok(answer),
            Reply::Err(error) => Err(error),
            other => panic!("{op:?} got {other:?}"),
        }
    }

    fn partition(&mut self, id: PartitionId) -> &mut Namespace {
        self.partitions.entry(id).or_insert_with(|| Namespace::new(id))
    }

    /// Logs a command, and then its votes.
    fn transact(&mut self, participants: &[PartitionId], command: &[u8], width: u32) -> Reply {
        (self.at.log_ms, self.at.wall_ms) = (self.at.log_ms + 1, self.at.wall_ms + 1);
        let mut at = Moment { width, commit: self.at.position, ..self.at };
        self.at.position.0 += u64::from(width);
        let begun = Transaction::begin(at.position, command, participants);
        let (mut asked, mut votes) = (VecDeque::from(participants.to_vec()), Vec::new());
        let (mut actions, mut result) = (Actions::default(), Vec::new());
        while let Some(voter) = asked.pop_front() {
            let shown = if votes.len() < participants.len() { &[] } else { &votes[..] };
            match self.partition(voter).vote(
                at,
                &Transaction { votes: shown, ..begun },
                &mut actions,
            ) {
                Voting::Answer(answer) => return decode_reply(&answer).unwrap(),
                Voting::Cast(bytes) => {
                    at.commit = Position(self.at.position.0 + u64::from(at.late_width()));
                    self.at.position.0 = at.commit.0 + 1;
                    votes.push(Vote { voter, position: at.commit, bytes: bytes.into() });
                }
                _ => panic!("a transaction that runs alone waits for nothing"),
            }
            let tally = asked
                .is_empty()
                .then(|| Namespace::tally(at, &Transaction { votes: &votes, ..begun }));
            if let Some(Tally::Ask(voter)) = tally {
                asked.push_back(voter);
            }
        }
        for &id in participants {
            result.clear();
            self.partition(id).commit(
                at,
                &Transaction { votes: &votes, ..begun },
                &mut result,
                &mut actions,
            );
        }
        decode_reply(&result).unwrap()
    }

    pub fn stat(&mut self, path: &str) -> Option<FullEntry> {
        let Answer::FullStat(attributes, details) = self.run(Op::StatFull { path }).ok()? else {
            panic!()
        };
        Some(FullEntry { name: path.rsplit('/').next()?.into(), attributes, details: *details })
    }

    /// Each directory is followed by all that is below it.
    fn walk(&mut self, top: &str) -> Vec<(String, FullEntry)> {
        let mut waiting = Vec::from_iter(self.stat(top).map(|it| (top.to_owned(), it)));
        let mut all = Vec::new();
        while let Some((path, entry)) = waiting.pop() {
            let mut after = (entry.attributes.kind == Kind::Directory).then(String::new);
            while let Some(last) = &after {
                let op = Op::ListFull { path: &path, after: Some(last), limit: None };
                let Ok(Answer::FullPage { entries, more }) = self.run(op) else { panic!() };
                after = entries.last().filter(|_| more).map(|it| it.name.clone());
                waiting.extend(entries.into_iter().map(|it| (format!("{path}/{}", it.name), it)));
            }
            all.push((path, entry));
        }
        all
    }

    pub fn listing(&mut self, top: &str) -> Listing {
        self.walk(top).into_iter().collect()
    }

    /// For each ID in the trash, at any depth, the ID and the path of the entry that was deleted. It looks by undeleting all in a copy.
    pub fn trash(&self) -> BTreeMap<u64, (u64, String)> {
        let (mut copy, mut all) = (self.clone(), BTreeMap::new());
        copy.run(Op::QuotaSet { path: VOLUME, names: None, bytes: None }).unwrap();
        let op = Op::TrashList { path: VOLUME, after: None, limit: None };
        let Ok(Answer::Trash(page)) = copy.run(op) else { panic!() };
        for deleted in page.entries {
            let to = &format!("{VOLUME}/undeleted-{}", deleted.id);
            copy.run(Op::Undelete { to, id: deleted.id }).unwrap();
            all.extend(
                copy.walk(to)
                    .iter()
                    .map(|it| (it.1.attributes.id, (deleted.id, deleted.path.clone()))),
            );
        }
        all
    }

    pub fn can_revive(&mut self, id: u64) -> bool {
        let from = DeadRow { queue: partition_of(VOLUME), position: 0, id: 0 };
        let op = Op::Remains { path: VOLUME, from, limit: u32::MAX };
        let Ok(Answer::Remains(remains)) = self.run(op) else { panic!() };
        remains.young.iter().any(|(row, file)| row.id == id && !file.is_overwrite)
    }

    /// What a rollback would read from a backup of it.
    pub fn backup(&mut self, top: &str) -> Then {
        let mut then = Then::new(top, self.at.position.0 - 1, self.at.wall_ms + 1);
        self.walk(top).into_iter().for_each(|(path, entry)| then.add(&path, entry).unwrap());
        let above = top.match_indices('/').skip(1).filter_map(|(end, _)| self.stat(&top[..end]));
        then.ancestors = above.map(|it| it.attributes.id).collect();
        then.add_holder(&self.partitions[&partition_of(VOLUME)], self.at.log_ms);
        then
    }
}
