//! Writes to a volume that is spread over three partitions.

use gridlog_execution::MAX_LOCK_QUEUE_COMMANDS;
use gridlog_metadata::Namespace;
use gridlog_metadata::api::{Error, Op, ROOT_PARTITION, Reply, decode_reply, partition_of};
use gridlog_protocol::wire::feed::Scope;
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::wire::value::Broadcast;
use gridlog_protocol::{PartitionId, Tag, codec};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::world::World;

const A: PartitionId = PartitionId(1);
const B: PartitionId = PartitionId(2);
const C: PartitionId = PartitionId(3);

fn home() -> PartitionId {
    partition_of("/v")
}

fn mkdir(path: &str) -> Vec<u8> {
    codec::encode(&Op::Mkdir { path, mode: None, owner: None })
}

fn create(path: &str) -> Vec<u8> {
    codec::encode(&Op::Create { path, size: Some(10), mode: None, owner: None })
}

fn touch(path: &str) -> Vec<u8> {
    let (size, owner, if_version, token) = Default::default();
    codec::encode(&Op::SetAttr { path, size, mode: Some(0o600), owner, if_version, token })
}

fn delete(path: &str) -> Vec<u8> {
    codec::encode(&Op::Delete { path, if_version: None, token: None })
}

fn rename(from: &str, to: &str) -> Vec<u8> {
    codec::encode(&Op::Rename { from, to, replace: false, token: None, to_token: None })
}

impl World<Namespace> {
    #[track_caller]
    fn reply(&self, tag: Tag) -> Reply {
        decode_reply(self.agreed(tag).expect("no answer").as_ref().expect("a refusal")).unwrap()
    }

    #[track_caller]
    fn has_succeeded(&self, tag: Tag) -> bool {
        matches!(self.reply(tag), Reply::Ok(_))
    }
}

/// `/v/a`, `/v/b` and `/v/c` are in the partitions A, B and C, and each has the files `0` to `9`.
fn volume(lanes: &[usize]) -> World<Namespace> {
    let mut it = World::new(lanes);
    let mut prepare = |owner, command: Vec<u8>| {
        let tag = it.send(&[home(), owner], &command);
        it.settle();
        assert!(it.has_succeeded(tag));
    };
    prepare(ROOT_PARTITION, mkdir("/v"));
    prepare(A, codec::encode(&Op::Split { path: "/v", most_split_directories: 1 }));
    for (to, start) in [(A, "a"), (B, "b"), (C, "c")] {
        let end = Some(&*format!("{start}!"));
        prepare(to, codec::encode(&Op::Transfer { path: "/v", start, end, to }));
        prepare(to, mkdir(&format!("/v/{start}")));
        (0..10).for_each(|file| prepare(to, create(&format!("/v/{start}/{file}"))));
    }
    it
}

#[test]
fn a_rename_survives_a_restart_from_snapshots_before_and_after_it() {
    let mut it = volume(&[2, 2]);
    let mut disk = it.replicas[1].save();
    let tag = it.send(&[A, B], &rename("/v/a/0", "/v/b/new"));
    it.settle();
    disk.files.insert(A, it.replicas[1].save().files.remove(&A).unwrap());
    it.replicas[1].recover(&disk, &it.log);
    assert!(it.has_succeeded(tag));
    let tag = it.send(&[B], &touch("/v/b/new"));
    it.settle();
    assert!(it.has_succeeded(tag));
}

/// The feed asserts that it is given changes in the order of their positions.
#[test]
fn a_rename_and_a_later_write_of_its_slot_are_recorded_in_order() {
    let mut it = volume(&[2]);
    it.batch.push_broadcast(&Broadcast::Watch(Scope::All));
    it.tick(0);
    let tags = [it.send(&[A, B], &rename("/v/a/0", "/v/b/new")), it.send(&[A], &touch("/v/a/1"))];
    it.settle();
    assert!(tags.iter().all(|&tag| it.has_succeeded(tag)));
}

#[test]
fn of_two_renames_of_a_file_in_one_slot_the_first_succeeds_whichever_is_wider() {
    let routes: [&[_]; 2] = [&[A, B], &[A, B, home()]];
    for [first, second] in [routes, [routes[1], routes[0]]] {
        let mut it = volume(&[2, 3]);
        let first = it.send(first, &rename("/v/a/0", "/v/b/first"));
        let second = it.send(second, &rename("/v/a/0", "/v/b/second"));
        it.tick(0);
        it.replicas[1].restart();
        it.settle();
        assert!(it.has_succeeded(first));
        assert_eq!(it.reply(second), Reply::Err(Error::NotFound));
    }
}

#[test]
fn transactions_that_meet_at_both_ends_do_not_wait_for_each_other() {
    let mut it = volume(&[2]);
    it.send(&[A, C, home()], &rename("/v/a/0", "/v/c/new"));
    let first = it.send(&[A, B], &rename("/v/a/1", "/v/b/new"));
    let second = it.send(&[A, B, home()], &rename("/v/a/0", "/v/b/new"));
    it.settle();
    assert!(it.has_succeeded(first) && !it.has_succeeded(second));
}

#[test]
fn undecided_renames_count_against_a_tenants_share_also_after_a_restart() {
    let mut it = volume(&[2, 2]);
    it.send(&[A, C, home()], &rename("/v/a/0", "/v/c/new"));
    (0..MAX_LOCK_QUEUE_COMMANDS / 2 - 4).for_each(|_| _ = it.send(&[A], &touch("/v/a/0")));
    for file in 1..4 {
        it.send(&[A, B], &rename(&format!("/v/a/{file}"), &format!("/v/b/new{file}")));
    }
    it.tick(0);
    it.replicas[1].restart();
    let tag = it.send(&[A], &delete("/v/a/0"));
    it.tick(0);
    assert_eq!(it.agreed(tag), Some(&Err(Refusal::Again)));
    it.time_out();
    assert_eq!(it.agreed(tag), Some(&Err(Refusal::Again)));
}

#[test]
fn a_rename_waits_for_one_whose_target_is_above_or_below_its_own() {
    for [held, next] in [["/v/b/new", "/v/b/new/x"], ["/v/b/new/x", "/v/b/new"]] {
        let mut it = volume(&[2, 2]);
        it.send(&[A, B], &rename("/v/a/0", held));
        it.tick(0);
        it.replicas[1].restart();
        let tag = it.send(&[A, B], &rename("/v/a/1", next));
        it.tick(0);
        it.tick(600);
        assert_eq!(it.votes.len(), 2, "only the first has been voted on");
        it.replicas[0].restart();
        it.settle();
        assert_eq!(it.has_succeeded(tag), next == "/v/b/new");
    }
}

/// Only the replica that has loaded has a hint for the directory.
#[test]
fn a_number_with_a_needless_last_byte_is_refused_whatever_hints_a_replica_has() {
    let mut it = volume(&[1, 1]);
    it.send(&[A], &mkdir("/v/a/d"));
    it.send(&[A], &rename("/v/a/d", "/v/a/e"));
    it.settle();
    it.replicas[1].restart();
    let tag = it.send(&[A], b"\x01\x08/v/a/e/z\x01\x7f\x01\xff\xff\xff\xff\x8f\x00\x00");
    it.tick(0);
    assert_eq!(it.reply(tag), Reply::Err(Error::Invalid));
}

fn odd_write(rng: &mut SmallRng) -> Vec<u8> {
    let names = ["0", "1", "2", "x", "y", "z", "w", ".", "..", "", "0/x", "é"];
    let numbers =
        [0, 1, 127, 128, 4000, 0o7777, 0o10000, 1 << 31, 1 << 40, 1 << 53, (1 << 56) - 1, u64::MAX];
    let path = &format!("/v/a/{}", names.choose(rng).unwrap());
    let [one, two, three] = [(); 3].map(|()| *numbers.choose(rng).unwrap());
    let (size, mode, token) = (Some(one), Some(two as u32), Some(three).filter(|it| it % 2 == 1));
    let mut bytes = codec::encode(&match rng.random_range(0..6) {
        0 => Op::Create { path, size, mode, owner: None },
        1 => Op::SetAttr { path, size, mode, owner: mode, if_version: None, token },
        2 => Op::Delete { path, if_version: None, token },
        3 => Op::LeaseAcquire { path, ttl_ms: one },
        4 => Op::LeaseRenew { path, token: three, ttl_ms: size },
        _ => Op::LeaseRelease { path, token: three },
    });
    let at = rng.random_range(0..bytes.len());
    match rng.random_range(0..6) {
        0 => bytes[at] = rng.random(),
        1 => drop(bytes.splice(at..=at, [bytes[at] | 0x80, 0])),
        _ => {}
    }
    bytes
}

#[test]
fn odd_and_garbled_writes_do_the_same_on_a_replica_that_keeps_restarting() {
    let rng = &mut SmallRng::seed_from_u64(1);
    for _ in 0..50 {
        let mut it = volume(&[1, 2]);
        let quota = Op::QuotaSet { path: "/v/a", names: Some(14), bytes: Some(5000) };
        it.send(&[home(), A], &codec::encode(&quota));
        it.settle();
        for _ in 0..200 {
            let tag = it.send(&[A], &odd_write(rng));
            it.tick(3);
            assert!(it.agreed(tag).is_some());
            if rng.random_bool(0.05) {
                it.replicas[1].restart();
            }
        }
    }
}

/// Paths collide and nest, some routes are wrong, and votes come late.
#[test]
fn contended_renames_do_the_same_on_replicas_that_restart_from_uneven_snapshots() {
    let rng = &mut SmallRng::seed_from_u64(2);
    let place = |rng: &mut SmallRng| {
        let &(top, owner) = [("a", A), ("b", B), ("c", C)].choose(rng).unwrap();
        let below = ["0", "1", "2", "00", "x", "x/0", "x/y", "x/y/0"].choose(rng).unwrap();
        (format!("/v/{top}/{below}"), if rng.random_bool(0.05) { home() } else { owner })
    };
    for _ in 0..30 {
        let (mut it, mut tags) = (volume(&[1, 2, 3]), Vec::new());
        let mut disk = it.replicas[2].save();
        for _ in 0..100 {
            for _ in 0..rng.random_range(0..4) {
                let ((path, owner), (to, other)) = (place(rng), place(rng));
                tags.push(match [mkdir, create, touch, delete].get(rng.random_range(0..8)) {
                    Some(write) => it.send(&[owner], &write(&path)),
                    None if owner == other => it.send(&[owner], &rename(&path, &to)),
                    None => it.send(&[owner, other], &rename(&path, &to)),
                });
            }
            if rng.random_bool(0.4) {
                it.send_votes();
            }
            it.tick(15);
            match rng.random_range(0..10) {
                0 => it.replicas[1].restart(),
                1 => disk = it.replicas[2].save(),
                2 => {
                    let later = it.replicas[2].save().files;
                    disk.files.extend(later.into_iter().filter(|_| rng.random()));
                    it.replicas[2].recover(&disk, &it.log);
                }
                _ => {}
            }
        }
        it.settle();
        assert!(tags.iter().all(|&tag| it.agreed(tag).is_some()));
    }
}
