//! Random traffic with retries, late and repeated halves, and sessions that come and go.

use gridlog_protocol::{ClientId, Route, Slot, StateMachine, codec};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, Write};

pub const SLOTS: usize = 300;

pub struct Request {
    pub route: Route,
    pub is_read: bool,
    pub bytes: Vec<u8>,
}

pub trait Service: StateMachine {
    fn request(rng: &mut StdRng) -> Request;
}

impl Service for gridlog_kv::Store {
    fn request(rng: &mut StdRng) -> Request {
        use gridlog_kv::Op;
        let (key, other) = (&[rng.random_range(0..40)], &[rng.random_range(0..40)]);
        let value = &rng.random::<[u8; 8]>();
        let op = match rng.random_range(0..10) {
            0..3 => Op::Get { key },
            3..5 => Op::Put { key, value },
            5..8 => Op::Increment { key, by: 1 },
            8 => Op::Delete { key },
            _ => Op::Swap { first: key, second: other },
        };
        Request { route: op.route(), is_read: op.is_read(), bytes: codec::encode(&op) }
    }
}

impl Service for gridlog_metadata::Namespace {
    fn request(rng: &mut StdRng) -> Request {
        use gridlog_metadata::api::Op;
        let volume = &format!("/v{}", rng.random_range(0..12));
        let path = &format!("{volume}/f{}", rng.random_range(0..4));
        let to = &format!("/v{}/f{}", rng.random_range(0..12), rng.random_range(0..4));
        let op = match rng.random_range(0..20) {
            0 => Op::Mkdir { path: volume, mode: None, owner: None },
            1 => Op::Delete { path: volume, if_version: None, token: None },
            2..7 => Op::Create { path, size: Some(10), mode: None, owner: None },
            7..9 => Op::Delete { path, if_version: None, token: None },
            9 => Op::Rename { from: path, to, replace: true, token: None, to_token: None },
            10 => Op::LeaseAcquire { path, ttl_ms: 1000 },
            11 => Op::QuotaSet { path: volume, names: Some(3), bytes: None },
            12 => Op::List { path: "/", after: None, limit: None },
            _ => Op::Stat { path },
        };
        Request { route: op.route(), is_read: op.is_read(), bytes: codec::encode(&op) }
    }
}

/// Plays the same traffic for the same seed, and calls `after_slot` between slots.
pub fn play<S: Service>(
    cluster: &mut Cluster<S>,
    seed: u64,
    mut after_slot: impl FnMut(&Cluster<S>),
) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut clients: Vec<(ClientId, u64)> = (0..4).map(|_| (cluster.open(), 0)).collect();
    let mut sent: Vec<Write> = Vec::new();
    for _ in 0..SLOTS {
        for _ in 0..rng.random_range(0..24) {
            let Request { route, is_read, bytes } = S::request(rng);
            if let (true, Route::One(partition)) = (is_read, route) {
                let watermark = Slot(cluster.slot().0 - rng.random_range(0..3));
                cluster.read_at(watermark, partition, &bytes);
                continue;
            }
            let (client, seq) = &mut clients[rng.random_range(0..4)];
            *seq += 1;
            let write =
                Write { floor: seq.saturating_sub(30), bytes, ..Write::new(*client, *seq, route) };
            // One in ten is lost, and may turn up later as a retry.
            if rng.random_bool(0.9) {
                cluster.add(&write);
            }
            sent.push(write);
        }
        let recent = &sent[sent.len().saturating_sub(if rng.random() { 60 } else { 1500 })..];
        for retry in recent.choose_multiple(rng, 3) {
            cluster.add(retry);
        }
        for &(client, seq) in clients.iter().filter(|_| rng.random_bool(0.2)) {
            cluster.add_renew(client, seq.saturating_sub(60));
        }
        for half in std::mem::take(&mut cluster.halves) {
            if rng.random_bool(0.7) {
                cluster.add_common_bytes(&half);
                if rng.random_bool(0.8) {
                    continue;
                }
            }
            cluster.halves.push(half);
        }
        cluster.tick(rng.random_range(0..100));
        after_slot(cluster);
        if rng.random_bool(0.03) {
            clients[rng.random_range(0..4)] = (cluster.open(), 0);
        }
    }
    cluster.settle();
}
