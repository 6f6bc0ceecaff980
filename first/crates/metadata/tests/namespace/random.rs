//! Random operations over few names, so that they collide in every way.

use gridlog_metadata::api::{Answer, Op, Outcome};
use gridlog_protocol::codec;
use rand::prelude::*;

use crate::service::{Service, neighbour_of};

pub struct Chooser {
    pub rng: StdRng,
    /// The first and the last share a partition.
    volumes: [String; 3],
    tokens: Vec<u64>,
}

impl Chooser {
    pub fn new(seed: u64) -> Chooser {
        let volumes = ["/v".into(), "/w".into(), neighbour_of("/v")];
        Chooser { rng: StdRng::seed_from_u64(seed), volumes, tokens: vec![0] }
    }

    pub fn path(&mut self) -> String {
        let mut path = self.volumes[*[0, 0, 0, 1, 2].choose(&mut self.rng).unwrap()].clone();
        for _ in 0..*[0, 1, 1, 1, 2, 2, 2, 3, 4].choose(&mut self.rng).unwrap() {
            path += *["/a", "/ab", "/.é"].choose(&mut self.rng).unwrap();
        }
        path
    }

    /// Any operation but an import, encoded.
    pub fn command(&mut self) -> Vec<u8> {
        let (path, to) = (&self.path(), &self.path());
        let (token, to_token) = (self.token(), self.token());
        let rng = &mut self.rng;
        let mut maybe = |most| rng.random_bool(0.5).then(|| rng.random_range(1..=most));
        let (size, names, bytes, ttl_ms) = (maybe(100), maybe(12), maybe(500), maybe(300));
        let (if_version, mode) = (maybe(2), maybe(0o777).map(|mode| mode as u32));
        codec::encode(&match rng.random_range(0..20) {
            0..3 => Op::Mkdir { path, mode, owner: None },
            3..6 => Op::Create { path, size, mode: None, owner: mode },
            6..8 => Op::SetAttr { path, size, mode, owner: None, if_version, token },
            8..11 => Op::Delete { path, if_version, token },
            11..15 => Op::Rename { from: path, to, replace: rng.random_bool(0.8), token, to_token },
            15 => Op::LeaseAcquire { path, ttl_ms: ttl_ms.unwrap_or(100) },
            16 => Op::LeaseRenew { path, token: token.unwrap_or(0), ttl_ms },
            17 => Op::LeaseRelease { path, token: token.unwrap_or(0) },
            18 => Op::QuotaSet { path, names, bytes },
            _ => Op::List { path, after: None, limit: mode },
        })
    }

    /// Runs a random operation, and checks that a failure changed nothing.
    pub fn step(&mut self, service: &mut Service) -> (Vec<u8>, Outcome) {
        let (command, digest) = (self.command(), service.digest());
        service.at.log_ms += 1;
        let outcome = service.run(codec::decode(&command).unwrap());
        match outcome {
            Ok(Answer::Leased { token }) => self.tokens.push(token),
            Ok(_) => {}
            Err(_) => assert_eq!(service.digest(), digest),
        }
        (command, outcome)
    }

    pub fn busy_service(&mut self) -> Service {
        let mut service = Service::new();
        for _ in 0..3000 {
            let _ = self.step(&mut service);
        }
        service
    }

    fn token(&mut self) -> Option<u64> {
        self.tokens.last().copied().filter(|_| self.rng.random_bool(0.2))
    }
}
