//! Puts and gets for the key-value machine.

use gridlog_kv::{Answer, Op};
use gridlog_protocol::codec;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Nanos, Request, Traffic, Verb, Verdict, Wrong};
use crate::random::{Zipf, hash};
use crate::workload::Keys;

/// A value is a random word, and then words that follow from it and from its key.
pub const MIN_VALUE_BYTES: u32 = 16;
const RECENT_KEYS: usize = 4096;

#[derive(Clone, Copy, Debug)]
pub enum Ticket {
    Put { key: u64 },
    Get { key: u64, was_put: bool },
}

pub struct KeyTraffic {
    keys: Keys,
    popularity: Zipf,
    /// Keys whose puts were answered lately, and so must be there.
    recent: Box<[u64]>,
    rng: SmallRng,
    value: Vec<u8>,
}

impl KeyTraffic {
    pub fn new(keys: &Keys, seed: u64) -> KeyTraffic {
        KeyTraffic {
            keys: keys.clone(),
            popularity: Zipf::new(keys.skew),
            recent: vec![0; RECENT_KEYS].into(),
            rng: SmallRng::seed_from_u64(seed),
            value: Vec::new(),
        }
    }

    fn make_value(&mut self, key: u64, mut word: u64) {
        self.value.clear();
        while self.value.len() < self.keys.value_bytes as usize {
            self.value.extend_from_slice(&word.to_le_bytes());
            word = hash(key, word);
        }
        self.value.truncate(self.keys.value_bytes as usize);
    }

    fn could_have_put(&mut self, key: u64, value: &[u8]) -> bool {
        value.first_chunk().is_some_and(|&word| {
            self.make_value(key, u64::from_le_bytes(word));
            self.value == value
        })
    }
}

impl Traffic for KeyTraffic {
    type Ticket = Ticket;

    fn next(&mut self, _now: Nanos, command: &mut Vec<u8>) -> Request<Ticket> {
        let rank = self.popularity.sample(&mut self.rng, self.keys.count);
        // Workloads with other sizes of value have other keys.
        let key = hash(self.keys.value_bytes.into(), rank);
        let bytes = key.to_le_bytes();
        let (verb, op, ticket) = if self.skip() {
            let was_put = self.recent[key as usize % RECENT_KEYS] == key;
            (Verb::Get, Op::Get { key: &bytes }, Ticket::Get { key, was_put })
        } else {
            let word = self.rng.random();
            self.make_value(key, word);
            (Verb::Put, Op::Put { key: &bytes, value: &self.value }, Ticket::Put { key })
        };
        codec::append(&op, command);
        Request { verb, route: op.route(), ticket }
    }

    fn judge(&mut self, ticket: Ticket, _now: Nanos, result: &[u8]) -> Result<Verdict, Wrong> {
        match (ticket, Answer::decode(result)) {
            (Ticket::Put { key }, Ok(Answer::Done)) => {
                self.recent[key as usize % RECENT_KEYS] = key
            }
            (Ticket::Put { .. }, Ok(Answer::NoRoom)) => return Ok(Verdict::NoSpace),
            (Ticket::Get { was_put: false, .. }, Ok(Answer::Value(None))) => {}
            (Ticket::Get { key, .. }, Ok(Answer::Value(Some(value))))
                if self.could_have_put(key, value) => {}
            (_, answer) => return Err(Wrong(format!("{ticket:x?} got {answer:x?}"))),
        }
        Ok(Verdict::Succeeded)
    }

    fn skip(&mut self) -> bool {
        self.rng.random::<f64>() < self.keys.reads
    }
}
