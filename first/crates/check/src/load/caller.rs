//! One recorded client.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use gridlog_client::{Client, Cluster, Failure, Identity, Namespace, Options};
use gridlog_protocol::Seq;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::Tape;
use super::team::Team;
use crate::history::{OwnedOp, Reply};

const LONGEST_PAUSE: Duration = Duration::from_millis(3);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    /// Leaves retries to the library.
    Patient,
    /// Gives up early, and so puts "did not happen" and "unknown" to the test.
    Hasty,
    /// Names each write, and repeats it through either of two clients until it is answered.
    /// Sometimes it goes on after that.
    Insistent,
}

impl Manner {
    pub const TEAM: [Manner; 4] = [Self::Patient, Self::Hasty, Self::Insistent, Self::Insistent];

    fn options(self) -> Options {
        let (timeout_ms, retry_refusals) = match self {
            Manner::Patient => (10_000, true),
            Manner::Hasty => (400, false),
            Manner::Insistent => (700, true),
        };
        Options { timeout: Duration::from_millis(timeout_ms), retry_refusals, ..Options::default() }
    }
}

pub struct Caller {
    number: u32,
    manner: Manner,
    clients: Vec<Namespace>,
    /// Of its last named write.
    identity: Option<Identity>,
    rng: StdRng,
}

impl Caller {
    pub fn new(cluster: &Cluster, number: u32, manner: Manner, seed: u64) -> Caller {
        let count = if manner == Manner::Insistent { 2 } else { 1 };
        let clients = (0..count).map(|_| Client::new(cluster, manner.options()).into()).collect();
        Caller { number, manner, clients, identity: None, rng: StdRng::seed_from_u64(seed) }
    }

    pub async fn run(mut self, team: Arc<Team>, tape: Arc<Tape>, pulse: Arc<AtomicU64>) {
        while !tape.is_stopping() {
            let (group, op) = team.next_op();
            let reply = if self.manner == Manner::Insistent && !op.get().is_read() {
                self.insist(&tape, &group, &op).await
            } else {
                self.attempt(&tape, &group, &op, None).await
            };
            if matches!(reply, Reply::Answered(_)) && !op.get().is_read() {
                pulse.fetch_add(1, Relaxed);
            }
            team.learn(&group, &op, &reply);
            if self.rng.random() {
                sleep(LONGEST_PAUSE.mul_f64(self.rng.random())).await;
            }
        }
    }

    async fn insist(&mut self, tape: &Tape, group: &str, op: &OwnedOp) -> Reply {
        let identity = match self.next_identity().await {
            Ok(identity) => identity,
            Err(failure) => return Reply::Refused(failure.to_string()),
        };
        loop {
            let reply = self.attempt(tape, group, op, Some(identity)).await;
            match &reply {
                Reply::Answered(_) if self.rng.random_bool(0.9) => return reply,
                Reply::Unknown(reason) if *reason == format!("{:?}", Failure::SessionExpired) => {
                    self.identity = None;
                    return reply;
                }
                _ if tape.is_stopping() => return reply,
                _ => {}
            }
        }
    }

    async fn next_identity(&mut self) -> Result<Identity, Failure> {
        let next = match self.identity {
            Some(last) => Identity { seq: Seq(last.seq.0 + 1), ..last },
            None => {
                Identity { client: self.clients[0].client().open_session().await?, seq: Seq(1) }
            }
        };
        Ok(*self.identity.insert(next))
    }

    async fn attempt(
        &mut self,
        tape: &Tape,
        group: &str,
        op: &OwnedOp,
        identity: Option<Identity>,
    ) -> Reply {
        let client = &self.clients[self.rng.random_range(0..self.clients.len())];
        let reply = tape.attempt((self.number, client), group, op, identity).await;
        if !matches!(reply, Reply::Answered(_)) {
            sleep(PAUSE_AFTER_FAILURE).await;
        }
        reply
    }
}
