//! Requests that the load generator does not make: odd names, tight quotas, short leases, details, a
//! trash, collection, split directories, old formats, a lack of memory and garbled bytes. The writes of a
//! group depend on each other.

use std::io::{self, Write};

use gridlog_machine::{Growth, LogFormat, Moment, PartitionId, Position, codec};
use gridlog_metadata::api::{
    Answer, Collection, Fields, Guard, Kind, LeaseAction, Op, Options, ROOT_PARTITION, Reply,
    Xattrs, decode_reply, partition_of,
};
use rand::prelude::*;

use crate::replay::Partitions;
use crate::{Request, Round};

const ROUNDS: u64 = 240;
const GUEST: PartitionId = PartitionId(1);

struct Chooser {
    rng: StdRng,
    prefixes: Vec<String>,
    /// How many names a prefix has.
    spread: u32,
    directories: Vec<String>,
    leases: Vec<(String, u64)>,
    at: Moment,
}

impl Chooser {
    fn maybe(&mut self, bits: u32) -> Option<u64> {
        let number = self.rng.random::<u64>() >> self.rng.random_range(64 - bits..64);
        self.rng.random::<bool>().then_some(number)
    }

    fn path(&mut self) -> String {
        let Chooser { rng, directories, prefixes, spread, .. } = self;
        let parent = directories.choose(rng).unwrap().clone();
        let name = format!("{}{}", prefixes.choose(rng).unwrap(), rng.random_range(0..*spread));
        match rng.random_range(0..100) {
            0 => {
                let odd = ["", ".", "..", ".a", "a//b", "a\0", "a/", "../v", &"n".repeat(256)];
                format!("{parent}/{}", odd.choose(rng).unwrap())
            }
            1..20 => {
                let names = ["a", "b", "c-c-c-c-c-c", &"d".repeat(43), &"e".repeat(44)];
                let path = format!("{parent}/{}", names.choose(rng).unwrap());
                if directories.len() < 16 && !directories.contains(&path) {
                    directories.push(path.clone());
                }
                path
            }
            20..60 => format!("/v/{name}"),
            _ => format!("{parent}/{name}"),
        }
    }

    fn write(&mut self, is_growing: bool) -> Vec<u8> {
        let (mut path, to, mut token) = (self.path(), &self.path(), None);
        if self.rng.random_ratio(1, 7) {
            let leased = self.leases.choose(&mut self.rng).unwrap().clone();
            (path, token) = (leased.0, Some(leased.1));
        }
        let (path, bits) = (&path, if self.spread.is_multiple_of(2) { 20 } else { 55 });
        let (size, names, mtime_ms) = (self.maybe(bits), self.maybe(14), self.maybe(54));
        let [mode, owner, group] = [0; 3].map(|_| self.maybe(32).map(|it| it as u32));
        let (rng, is_directory) = (&mut self.rng, !path.ends_with(char::is_numeric));
        let if_version = rng.random_bool(0.05).then(|| self.at.position.0 - rng.random_range(0..9));
        let to_token = token.filter(|_| rng.random_bool(0.1));
        let op = match (rng.random_range(0..20), token) {
            (0..8, Some(token)) => Op::LeaseRenew { path, token, ttl_ms: names },
            (8..11, Some(token)) => Op::LeaseRelease { path, token },
            (0..6, _) if is_directory => Op::Mkdir { path, mode, owner },
            (6, _) if is_directory => Op::QuotaSet { path, names, bytes: size.map(|it| it * 50) },
            (1..10, _) if is_growing => Op::Create { path, size, mode, owner },
            (0..12, _) => Op::Delete { path, if_version, token },
            (12..15, _) => Op::SetAttr { path, size, mode, owner, if_version, token },
            (15..18, _) => Op::Rename { from: path, to, replace: rng.random(), token, to_token },
            _ => Op::LeaseAcquire { path, ttl_ms: rng.random_range(0..40) },
        };
        let data =
            vec![b'x'; if rng.random_ratio(1, 30) { 4096 } else { rng.random_range(0..150) }];
        let names =
            ["a", "b"].map(|it| (it, rng.random::<bool>().then(|| &data[data.len() / 2..])));
        let xattrs = Xattrs::from_iter(names.into_iter().filter(|_| rng.random_bool(0.2)));
        let data = rng.random::<bool>().then_some(&data[..]);
        let fields = Fields { size, mode, owner, group, mtime_ms, data, xattrs: xattrs.changes() };
        let guard = Guard { if_id: None, if_version, token };
        let mut command = codec::encode(&match op.general() {
            _ if rng.random_bool(0.6) => op,
            Op::Make { kind: Kind::File, .. } if rng.random_bool(0.2) => {
                Op::Make { path, kind: Kind::Symlink, fields: Fields { size: None, ..fields } }
            }
            Op::Make { kind: kind @ Kind::File, .. } => Op::Make { path, kind, fields },
            Op::Update { .. } if token.is_some() => Op::UpdateHeld { path, fields, guard },
            Op::Update { .. } => Op::Update { path, fields, guard },
            Op::Lease { action: action @ LeaseAction::Renew { .. }, .. } => {
                Op::LeaseHeld { path, if_id: None, action }
            }
            Op::Remove { .. } if rng.random_bool(0.02) => {
                Op::RemoveAll { path, guard, is_permanent: rng.random() }
            }
            Op::Move { .. } if rng.random_bool(0.1) => {
                Op::Exchange { from: path, to, guard, to_guard: Guard::default() }
            }
            general => general,
        });
        if rng.random_bool(0.1) {
            Options { may_trash: rng.random(), ..Options::default() }.append_to(&mut command);
        }
        command
    }

    /// A change of the volume's settings or layout.
    fn transaction(&mut self) -> Vec<u8> {
        let (rng, volume) = (&mut self.rng, "/v");
        let path = self.directories.choose(rng).unwrap();
        let collections = [Collection::Files, Collection::FilesAndOverwrites];
        let to = *[GUEST, partition_of(volume)].choose(rng).unwrap();
        codec::encode(&match rng.random_range(0..8) {
            0 => Op::TrashSet { path: volume, keep_s: rng.random_range(0..2) },
            1 => Op::CollectSet { path: volume, collection: collections.choose(rng).copied() },
            2..4 => Op::Split { path: volume, most_split_directories: 4 },
            4..6 => Op::Split { path, most_split_directories: 4 },
            _ => Op::Transfer { path: volume, start: "b", end: Some("q"), to },
        })
    }

    fn read(&mut self) -> Vec<u8> {
        let (path, other, rng) = (&self.path(), self.path(), &mut self.rng);
        let (after, limit) = (other.get(3..), Some(rng.random_range(0..300)));
        let directory = self.directories.choose(rng).unwrap();
        codec::encode(&match rng.random_range(0..16) {
            0 => Op::List { path: directory, after, limit },
            1 => Op::List { path, after: None, limit: None },
            2 => Op::ListFull { path: directory, after, limit },
            3 => Op::QuotaGet { path: directory },
            4 => Op::FindLease {
                path: "/v",
                lease: gridlog_metadata::api::HeldLease { token: self.leases[0].1, id: None },
                among: None,
            },
            5..8 => Op::StatFull { path },
            8 => Op::Stat { path: &self.leases.choose(rng).unwrap().0 },
            _ => Op::Stat { path },
        })
    }

    /// One in fifty is garbled: a byte is changed, a number is padded, or the end is moved.
    fn request(&mut self, mut bytes: Vec<u8>, participants: &[PartitionId]) -> Request<Vec<u8>> {
        let (rng, home) = (&mut self.rng, partition_of("/v"));
        let at = rng.random_range(0..bytes.len());
        match rng.random_range(0..200) {
            _ if !participants.is_empty() => {}
            0 => bytes[at] = rng.random(),
            1 => drop(bytes.splice(at % 3..=at % 3, [bytes[at % 3] | 0x80, 0])),
            2 => bytes.truncate(at),
            3 => bytes.push(rng.random_range(0..2)),
            _ => {}
        }
        let width = codec::take::<Op<'_>>(&mut &bytes[..]).map_or(1, |op| op.width());
        let position = Position(self.at.position.0 + u64::from(self.at.width));
        self.at = Moment { position, commit: position, width, ..self.at };
        let partition = if rng.random_bool(0.15) { GUEST } else { home };
        Request { at: self.at, partition, participants: participants.into(), bytes }
    }
}

pub fn run(seed: u64, to: &mut impl Write) -> io::Result<()> {
    let mut rng = StdRng::seed_from_u64(seed);
    let prefixes = ["", "p", "é", "part-0000", &"x".repeat(38), &"y".repeat(245)].map(String::from);
    let mut chooser = Chooser {
        prefixes: prefixes.choose_multiple(&mut rng, 1 + seed as usize % 4).cloned().collect(),
        spread: *[6, 7, 100, 101, 3000].choose(&mut rng).unwrap(),
        directories: vec!["/v".into()],
        leases: vec![("/v/a".into(), 0)],
        at: Moment::new(Position(10 << rng.random_range(0..48)), 1, 1 << 20, 1_800_000_000_000),
        rng: StdRng::seed_from_u64(!seed),
    };
    let (mut partitions, home) = (Partitions::default(), partition_of("/v"));
    let (newest, is_old, has_settings) = (chooser.at.format, rng.random_bool(0.3), rng.random());
    for number in 0..ROUNDS {
        let formats = [LogFormat::V3, LogFormat::V3, LogFormat::V4, LogFormat::V5];
        let format = formats.get(number as usize / 20).filter(|_| is_old).unwrap_or(&newest);
        let growth = if number % 30 == 29 { Growth::Stopped } else { Growth::Allowed };
        let (log_ms, wall_ms) = (chooser.at.log_ms + 1, chooser.at.wall_ms + number % 3);
        chooser.at = Moment { format: *format, growth, log_ms, wall_ms, ..chooser.at };
        let mut round = Round { is_first: number == 0, is_timed: true, ..Round::default() };
        if number == 0 {
            let volume = codec::encode(&Op::Mkdir { path: "/v", mode: None, owner: None });
            round.writes.push(chooser.request(volume, &[home, ROOT_PARTITION]));
        } else if has_settings && number % 8 == 0 {
            let command = chooser.transaction();
            round.writes.push(chooser.request(command, &[GUEST, home]));
        }
        for _ in 0..rng.random_range(1..150) {
            let command = chooser.write(number % 120 < 70);
            let participants = if rng.random_bool(0.03) { &[GUEST, home][..] } else { &[] };
            round.writes.push(chooser.request(command, participants));
            let query = chooser.read();
            round.reads.push(chooser.request(query, &[]));
        }
        for request in &round.writes {
            let mut result = Vec::new();
            partitions.write(request, &mut result);
            if let Ok(Reply::Ok(Answer::Leased { token })) = decode_reply(&result)
                && let Ok(op) = codec::take::<Op<'_>>(&mut &request.bytes[..])
            {
                chooser.leases.insert(0, (op.path().into(), token));
                chooser.leases.truncate(20);
            }
        }
        round.write_to(to)?;
    }
    Ok(())
}
