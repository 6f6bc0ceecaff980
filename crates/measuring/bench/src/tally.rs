//! What a generator counts in one trial. Tallies of threads, processes and machines add up.

use std::collections::BTreeMap;

use gridlog_client::routing::Counts;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use strum::EnumCount;

use crate::recovery::History;
use crate::report::SERVICE_LIMIT_MS;
use crate::traffic::{MILLISECOND, Nanos, Verb, Verdict, Wrong};

/// The length of one step of the timeline.
pub const TICK_MS: u64 = 100;
const EXAMPLES: usize = 10;
const LONGEST_LATENCY_US: u64 = 200_000_000;

/// Times count from the end of the warm-up, so those within it are negative. Latencies belong to
/// the trial if the request was due in it; rates and gaps go by when the answer came.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tally {
    pub length_ms: u64,
    pub writes: Side,
    pub reads: Side,
    /// How many of each [`Verb`] were answered.
    pub verbs: [u64; Verb::COUNT],
    /// Writes that were rightly answered with an error.
    pub declined: u64,
    pub linearized: u64,
    pub listed_entries: u64,
    /// Counted in the warm-up too.
    pub wrong: u64,
    pub wrong_examples: Vec<String>,
    pub generator_cpu_ns: u64,
    pub timeline: Vec<Tick>,
    /// How long the things that scripts time took, by name. Those given up count as refused.
    #[serde(default)]
    pub timed: BTreeMap<String, Side>,
    #[serde(default)]
    pub routing: Routing,
    /// Kept only in a trial that is to show a recovery, because it is large.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<History>,
}

/// How many operations took more than one request to one partition.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Routing {
    pub transactions: u64,
    /// By the kind of redirect. An operation counts once under each kind that it got.
    pub redirected: BTreeMap<String, u64>,
}

/// The latencies of the writes, of the reads, or of one thing that scripts time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Side {
    #[serde(with = "packed::histogram")]
    pub latency_us: Histogram<u64>,
    /// Refused, timed out, or never sent because too much was outstanding.
    pub refused: u64,
    /// A bit for each millisecond in which an answer came.
    #[serde(with = "packed::bytes")]
    pub answered_in: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tick {
    pub due: u64,
    pub writes: u64,
    pub reads: u64,
    pub refused: u64,
    /// Over the answers that came in this tick.
    pub total_latency_us: u64,
    pub max_latency_us: u64,
    /// The answers that took over [`SERVICE_LIMIT_MS`].
    #[serde(default)]
    pub slow: u64,
}

/// Nanoseconds since the end of the warm-up.
pub type Offset = i64;

impl Side {
    fn new(length_ms: u64) -> Side {
        let latency_us =
            Histogram::new_with_max(LONGEST_LATENCY_US, 3).expect("the bounds are constant");
        Side { latency_us, refused: 0, answered_in: vec![0; length_ms.div_ceil(8) as usize] }
    }

    /// A small one, which is exact to 1% and grows to fit what is recorded.
    pub(crate) fn coarse() -> Side {
        let latency_us = Histogram::new(2).expect("the precision is constant");
        Side { latency_us, refused: 0, answered_in: Vec::new() }
    }

    pub(crate) fn add(&mut self, other: &Side) {
        self.latency_us.auto(true);
        self.latency_us.add(&other.latency_us).expect("it grows to fit");
        self.refused += other.refused;
        self.answered_in.iter_mut().zip(&other.answered_in).for_each(|(ours, its)| *ours |= its);
    }

    /// `None` stands for infinitely slow, as every refused request is.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let answered = self.latency_us.len() as f64;
        let rank = (quantile * (answered + self.refused as f64)).ceil();
        let among_answered = rank / answered.max(1.0);
        (rank <= answered).then(|| self.latency_us.value_at_quantile(among_answered) as f64 / 1e3)
    }

    /// How many requests were refused, or were answered after more than `limit_ms`.
    pub fn refused_or_slower_than(&self, limit_ms: u64) -> u64 {
        self.refused + self.latency_us.len() - self.latency_us.count_between(0, limit_ms * 1000)
    }

    /// The most milliseconds in a row without an answer. Zero if nothing was asked.
    pub fn longest_gap_ms(&self, length_ms: u64) -> u64 {
        if self.latency_us.is_empty() && self.refused == 0 {
            return 0;
        }
        let answered = |ms: u64| self.answered_in[ms as usize / 8] >> (ms % 8) & 1 == 1;
        let gaps = (0..length_ms).scan(0, |gap, ms| {
            *gap = if answered(ms) { 0 } else { *gap + 1 };
            Some(*gap)
        });
        gaps.max().unwrap_or_default()
    }
}

impl Routing {
    pub fn between(before: &Counts, after: &Counts) -> Routing {
        let since = |(&kind, count): (&&str, &u64)| (kind.into(), count - before.redirected[kind]);
        Routing {
            transactions: after.transactions - before.transactions,
            redirected: after.redirected.iter().map(since).filter(|it| it.1 > 0).collect(),
        }
    }

    pub fn add(&mut self, other: &Routing) {
        self.transactions += other.transactions;
        for (kind, count) in &other.redirected {
            *self.redirected.entry(kind.clone()).or_default() += count;
        }
    }
}

impl Tally {
    pub fn new(length_ms: u64) -> Tally {
        Tally {
            length_ms,
            writes: Side::new(length_ms),
            reads: Side::new(length_ms),
            verbs: [0; Verb::COUNT],
            declined: 0,
            linearized: 0,
            listed_entries: 0,
            wrong: 0,
            wrong_examples: Vec::new(),
            generator_cpu_ns: 0,
            timeline: vec![Tick::default(); length_ms.div_ceil(TICK_MS) as usize],
            timed: BTreeMap::new(),
            routing: Routing::default(),
            history: None,
        }
    }

    /// The millisecond of the trial that `at` falls in, if any.
    #[inline]
    fn millisecond(&self, at: Offset) -> Option<u64> {
        Nanos::try_from(at).ok().map(|at| at / MILLISECOND).filter(|&ms| ms < self.length_ms)
    }

    #[inline]
    fn tick(&mut self, at: Offset) -> Option<&mut Tick> {
        self.millisecond(at).map(|ms| &mut self.timeline[(ms / TICK_MS) as usize])
    }

    #[inline]
    fn side(&mut self, is_read: bool) -> &mut Side {
        if is_read { &mut self.reads } else { &mut self.writes }
    }

    #[inline]
    pub fn on_due(&mut self, due: Offset) {
        if let Some(tick) = self.tick(due) {
            tick.due += 1;
        }
    }

    pub fn on_refused(&mut self, is_read: bool, due: Offset, now: Offset) {
        if self.millisecond(due).is_some() {
            self.side(is_read).refused += 1;
        }
        if let Some(tick) = self.tick(now) {
            tick.refused += 1;
        }
        if let Some(history) = &mut self.history {
            history.on_refused(is_read, due, now);
        }
    }

    #[inline]
    pub fn on_answer(
        &mut self,
        verb: Verb,
        due: Offset,
        now: Offset,
        verdict: Result<Verdict, Wrong>,
    ) {
        let verdict = match verdict {
            Ok(Verdict::NoSpace) => return self.on_refused(verb.is_read(), due, now),
            Ok(verdict) => verdict,
            Err(wrong) => return self.on_wrong(wrong),
        };
        let latency_us = (now - due).max(0) as u64 / 1000;
        if let Some(history) = &mut self.history {
            history.on_answer(verb.is_read(), due, now);
        }
        if self.millisecond(due).is_some() {
            self.side(verb.is_read()).latency_us.saturating_record(latency_us);
            self.verbs[verb as usize] += 1;
            match verdict {
                Verdict::Declined => self.declined += 1,
                Verdict::Linearized => self.linearized += 1,
                Verdict::Listed(entries) => self.listed_entries += u64::from(entries),
                Verdict::Succeeded | Verdict::NoSpace => {}
            }
        }
        if let Some(ms) = self.millisecond(now) {
            self.side(verb.is_read()).answered_in[ms as usize / 8] |= 1 << (ms % 8);
            let tick = &mut self.timeline[(ms / TICK_MS) as usize];
            *if verb.is_read() { &mut tick.reads } else { &mut tick.writes } += 1;
            tick.total_latency_us += latency_us;
            tick.slow += u64::from(latency_us > SERVICE_LIMIT_MS * 1000);
            tick.max_latency_us = tick.max_latency_us.max(latency_us);
        }
    }

    /// Counts something that a script timed, if it began within the trial.
    pub fn on_timed(&mut self, name: String, began: Offset, ended: Option<Offset>) {
        if self.millisecond(began).is_some() {
            let timed = self.timed.entry(name).or_insert_with(|| Side::new(0));
            match ended {
                Some(ended) => {
                    timed.latency_us.saturating_record((ended - began).max(0) as u64 / 1000)
                }
                None => timed.refused += 1,
            }
        }
    }

    #[cold]
    pub fn on_wrong(&mut self, wrong: Wrong) {
        self.wrong += 1;
        if self.wrong_examples.len() < EXAMPLES {
            self.wrong_examples.push(wrong.0);
        }
    }

    /// Both must be of the same stretch of time.
    pub fn add(&mut self, other: &Tally) {
        self.writes.add(&other.writes);
        self.reads.add(&other.reads);
        self.verbs.iter_mut().zip(other.verbs).for_each(|(ours, its)| *ours += its);
        self.declined += other.declined;
        self.linearized += other.linearized;
        self.listed_entries += other.listed_entries;
        self.wrong += other.wrong;
        self.wrong_examples.extend_from_slice(&other.wrong_examples);
        self.wrong_examples.truncate(EXAMPLES);
        self.generator_cpu_ns += other.generator_cpu_ns;
        self.routing.add(&other.routing);
        match (&mut self.history, &other.history) {
            (Some(ours), Some(its)) => ours.add(its),
            (ours @ None, its) => ours.clone_from(its),
            (Some(_), None) => {}
        }
        for (name, its) in &other.timed {
            self.timed.entry(name.clone()).or_insert_with(|| Side::new(0)).add(its);
        }
        for (ours, its) in self.timeline.iter_mut().zip(&other.timeline) {
            ours.due += its.due;
            ours.writes += its.writes;
            ours.reads += its.reads;
            ours.refused += its.refused;
            ours.slow += its.slow;
            ours.total_latency_us += its.total_latency_us;
            ours.max_latency_us = ours.max_latency_us.max(its.max_latency_us);
        }
    }

    /// How many more requests were outstanding in the trial's last fifth than in its first.
    pub fn backlog_growth(&self) -> f64 {
        let changes = self
            .timeline
            .iter()
            .map(|tick| tick.due as f64 - (tick.writes + tick.reads + tick.refused) as f64);
        let backlog: Vec<f64> = changes
            .scan(0.0, |backlog, change| {
                *backlog += change;
                Some(*backlog)
            })
            .collect();
        let fifth = backlog.len().div_ceil(5);
        let mean = |ticks: &[f64]| ticks.iter().sum::<f64>() / fifth as f64;
        mean(&backlog[backlog.len() - fifth..]) - mean(&backlog[..fifth])
    }
}

/// Bulky fields go into JSON as Base64.
mod packed {
    pub mod bytes {
        use base64::prelude::{BASE64_STANDARD, Engine};
        use serde::{Deserialize, Deserializer, Serializer, de};

        pub fn serialize<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
            to.serialize_str(&BASE64_STANDARD.encode(bytes))
        }

        pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<u8>, D::Error> {
            BASE64_STANDARD.decode(String::deserialize(from)?).map_err(de::Error::custom)
        }
    }

    /// In HdrHistogram's own compressed format, which its other tools read.
    pub mod histogram {
        use hdrhistogram::Histogram;
        use hdrhistogram::serialization::{self, Serializer as _, V2DeflateSerializer};
        use serde::{Deserializer, Serializer, de, ser};

        pub fn serialize<S: Serializer>(value: &Histogram<u64>, to: S) -> Result<S::Ok, S::Error> {
            let mut bytes = Vec::new();
            V2DeflateSerializer::new().serialize(value, &mut bytes).map_err(ser::Error::custom)?;
            super::bytes::serialize(&bytes, to)
        }

        pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Histogram<u64>, D::Error> {
            let bytes = super::bytes::deserialize(from)?;
            serialization::Deserializer::new()
                .deserialize(&mut &bytes[..])
                .map_err(de::Error::custom)
        }
    }
}
