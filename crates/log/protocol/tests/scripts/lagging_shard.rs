//! A shard whose slow replica would fill the log slows its own writes.

use std::sync::Arc;

use gridlog_protocol::access::{Credentials, Rights};
use gridlog_protocol::disk::DiskEvent;
use gridlog_protocol::wire::frontend::Refusal;
use gridlog_protocol::{LogFormat, Principal, Slot, Tag};
use gridlog_replica::{Event, Saved};

use crate::harness::{Client, Cluster, MAJORITY, Reply, Shape, writes};

/// `r1` and `r2` have the first shard, and `r3` and `r4` the second.
const TWO_SHARDS: Shape = Shape { shards: 2, ..MAJORITY };
const STEP_MS: u64 = 20;
/// The heavy tenant sends so many writes in each step.
const HEAVY_WRITES: usize = 8;

/// A cluster in which `r2` saves only so many writes in each step.
struct Lagging {
    c: Cluster,
    writes_saved_each_step: usize,
    credit: usize,
    saved: Slot,
    heavy: Client,
    quiet: Client,
    elsewhere: Client,
    /// The heavy tenant's writes to the first shard, and all the requests that nothing may refuse.
    heavy_writes: Vec<Tag>,
    spared: Vec<Tag>,
}

impl Lagging {
    fn new(mut c: Cluster, writes_saved_each_step: usize) -> Lagging {
        ["r1", "r3", "r4"].into_iter().for_each(|replica| c.save_at_once(replica));
        c.host("b1").cx.is_renewal = |command| command == b"renew";
        let mut connect = |tenant, partition| {
            let (principal, rights) = (Principal(tenant), Rights::Volumes(Arc::default()));
            c.connect_with(Credentials { principal, rights }, "b1", partition)
        };
        let (heavy, quiet, elsewhere) = (connect(1, 0), connect(2, 0), connect(1, u16::MAX));
        let (credit, saved, heavy_writes, spared) = Default::default();
        Lagging {
            c,
            writes_saved_each_step,
            credit,
            saved,
            heavy,
            quiet,
            elsewhere,
            heavy_writes,
            spared,
        }
    }

    fn set_half_full(&mut self, is_half_full: bool) {
        self.c.host("a1").on_disk(DiskEvent::HalfFull(is_half_full));
    }

    fn run_seconds(&mut self, seconds: u64) {
        for step in 0..seconds * 1000 / STEP_MS {
            let (c, text) = (&mut self.c, "x".repeat(200));
            self.heavy_writes.extend([(); HEAVY_WRITES].map(|()| c.write_as(self.heavy, &text)));
            self.spared.extend([c.read_as(self.heavy), c.write_as(self.elsewhere, "y")]);
            if step % 5 == 0 {
                self.spared.extend([c.write_as(self.quiet, "x"), c.write_as(self.heavy, "renew")]);
            }
            c.run_ms(STEP_MS);
            c.forget_sent();
            self.save();
        }
    }

    fn save(&mut self) {
        self.credit += self.writes_saved_each_step;
        while let Some(value) = self.c.log("r2").get(self.saved.0 as usize)
            && let Some(left) = self.credit.checked_sub(writes(value).len())
        {
            (self.credit, self.saved) = (left, self.saved.next());
        }
        self.c
            .host("r2")
            .on_replica(Event::Saved(Saved { durable: self.saved, ..Saved::default() }));
    }

    fn slots_behind(&self) -> u64 {
        self.c.applied("r1").since(self.saved)
    }

    /// How many of the heavy tenant's writes have been refused since the last call.
    fn take_refused(&mut self) -> usize {
        let is_answered = |&tag: &Tag| matches!(self.c.reply(tag), Some(Reply::Result(_)));
        assert!(self.spared.iter().all(is_answered), "another request has suffered");
        let refusal = Some(Reply::Refused(Refusal::Overloaded));
        self.heavy_writes.drain(..).filter(|&tag| self.c.reply(tag) == refusal).count()
    }
}

#[test]
fn only_the_heavy_writes_of_a_lagging_shard_are_slowed_and_only_while_the_log_is_half_full() {
    let mut it = Lagging::new(Cluster::new(TWO_SHARDS), HEAVY_WRITES / 2);
    it.run_seconds(12);
    assert_eq!(it.take_refused(), 0);

    it.set_half_full(true);
    it.run_seconds(12);
    it.take_refused();
    // `r2` is still at the slots from before the limit. It saves half of the load, so about that must pass.
    it.run_seconds(20);
    let (sent, refused) = (it.heavy_writes.len(), it.take_refused());
    assert!((sent / 2..sent * 5 / 6).contains(&refused), "{refused} of {sent} were refused");
    it.run_seconds(6);
    let behind = it.slots_behind();
    it.run_seconds(10);
    assert!(it.slots_behind() < behind, "it went from {behind} to {} behind", it.slots_behind());

    it.set_half_full(false);
    it.run_seconds(15);
    it.take_refused();
    it.run_seconds(2);
    assert_eq!(it.take_refused(), 0);
}

#[test]
fn a_shard_whose_replica_saves_nothing_or_is_gaining_is_not_slowed() {
    for writes_saved_each_step in [0, HEAVY_WRITES * 3 / 2] {
        let mut it = Lagging::new(Cluster::new(TWO_SHARDS), 0);
        it.run_seconds(10);
        it.set_half_full(true);
        it.writes_saved_each_step = writes_saved_each_step;
        it.run_seconds(18);
        assert_eq!(it.take_refused(), 0, "with {writes_saved_each_step}");
    }
}

#[test]
fn a_shard_with_a_steady_lag_is_not_slowed_for_another_that_has_stopped_saving() {
    let mut c = Cluster::new(TWO_SHARDS);
    c.crash("r4");
    let mut it = Lagging::new(c, 0);
    it.run_seconds(3);
    it.writes_saved_each_step = HEAVY_WRITES;
    it.run_seconds(10);
    it.set_half_full(true);
    it.run_seconds(15);
    assert_eq!(it.take_refused(), 0);
}

#[test]
fn replicas_are_not_told_of_a_half_full_log_before_format_6() {
    for (format, is_told) in [(LogFormat::V5, false), (LogFormat::V6, true)] {
        let mut c = Cluster::formatted(MAJORITY);
        c.formats.oldest = format;
        c.restart_all_with(|first| first.format = format);
        c.host("a1").on_disk(DiskEvent::HalfFull(true));
        c.run_ms(1500);
        assert_eq!(!c.sent("a1 > r1 LogHalfFull").is_empty(), is_told, "in format {format}");
    }
}
