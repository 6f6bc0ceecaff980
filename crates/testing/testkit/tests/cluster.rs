//! Flaws that show only in a cluster, where a transaction takes time and can be aborted.

use std::io;
use std::time::SystemTime;

use gridlog_machine::parts::{Parts, Transactions};
use gridlog_machine::{Actions, Moment, PartitionId, Route, StateMachine, Transaction, Voting};
use gridlog_testkit::rand::Rng;
use gridlog_testkit::rand::rngs::StdRng;
use gridlog_testkit::{Flaw, Kit, Request, check};

const SOUND: u8 = 0;
const FORGETS_RESERVATIONS: u8 = 1;
const NEVER_EXPECTS_AN_ABORT: u8 = 2;
const STAMPS_MESSAGES: u8 = 3;

/// Counts the transactions that have committed, and the messages that they have sent.
#[derive(Clone, Default)]
struct Counter<const BUG: u8> {
    count: u64,
    reserved: u64,
}

impl<const BUG: u8> StateMachine for Counter<BUG> {
    const NAME: &'static str = "counter";
    const VERSION: u32 = 1;
    const PARTS: Parts<Self> = Parts::NONE.with_transactions();

    fn new(_: PartitionId) -> Self {
        Counter::default()
    }

    fn apply(&mut self, _: Moment, _: &[u8], _: &mut Vec<u8>) {}

    fn read(&self, _: u64, _: &[u8], result: &mut Vec<u8>) {
        result.extend(self.count.to_le_bytes());
    }

    fn digest(&self) -> u64 {
        self.count
    }

    fn size_bytes(&self) -> u64 {
        size_of::<Self>() as u64
    }

    fn checkpoint(&self, to: &mut dyn io::Write) -> io::Result<()> {
        let reserved = if BUG == FORGETS_RESERVATIONS { 0 } else { self.reserved };
        to.write_all([self.count, reserved].map(u64::to_le_bytes).as_flattened())
    }

    fn restore(_: PartitionId, from: &mut dyn io::BufRead) -> io::Result<Self> {
        let mut fields = [[0; 8]; 2];
        from.read_exact(fields.as_flattened_mut())?;
        let [count, reserved] = fields.map(u64::from_le_bytes);
        Ok(Counter { count, reserved })
    }
}

impl<const BUG: u8> Transactions for Counter<BUG> {
    fn vote(&mut self, _: Moment, _: &Transaction<'_>, _: &mut Actions) -> Voting {
        self.reserved = 1;
        Voting::Cast(Vec::new())
    }

    fn commit(&mut self, _: Moment, it: &Transaction<'_>, result: &mut Vec<u8>, log: &mut Actions) {
        self.count += std::mem::take(&mut self.reserved);
        log.send(it.participants, Vec::new());
        result.push(1);
    }

    fn abort(&mut self, _: &Transaction<'_>, _: &mut Actions) {
        assert!(BUG != NEVER_EXPECTS_AN_ABORT, "an abort");
        self.reserved = 0;
    }

    fn on_message(
        &mut self,
        _: Moment,
        _: PartitionId,
        _: &[PartitionId],
        _: &[u8],
        _: &mut Actions,
    ) {
        self.count += match BUG {
            STAMPS_MESSAGES => SystemTime::UNIX_EPOCH.elapsed().unwrap().subsec_nanos().into(),
            _ => 1,
        };
    }
}

fn transaction(rng: &mut StdRng) -> Request {
    let [first, second] = [0..4, 4..8].map(|it| PartitionId(rng.random_range(it) * 8000));
    Request::Write { route: Route::two(first, second), command: vec![1] }
}

fn flaw_of<const BUG: u8>() -> Flaw {
    let finding = Kit::default().run::<Counter<BUG>>(transaction).unwrap_err();
    assert!(finding.to_string().contains("in the simulated cluster of seed"), "{finding}");
    finding.flaw
}

#[test]
fn a_sound_machine_with_transactions_and_messages_passes() {
    check::<Counter<SOUND>>(transaction);
}

#[test]
fn a_checkpoint_that_lacks_what_a_vote_reserved_is_caught() {
    assert!(matches!(flaw_of::<FORGETS_RESERVATIONS>(), Flaw::Diverged(_)));
}

#[test]
fn a_panic_in_an_abort_is_caught() {
    assert_eq!(flaw_of::<NEVER_EXPECTS_AN_ABORT>(), Flaw::Panic("an abort".into()));
}

#[test]
fn a_message_whose_effect_is_not_deterministic_is_caught() {
    assert!(matches!(flaw_of::<STAMPS_MESSAGES>(), Flaw::Diverged(_)));
}
