//! One pass of a move: many surveys and transfers at once.
//!
//! A survey finds how much of a range fits in one transfer. That part is transferred, while the rest
//! is divided into parts of about the same size, which can all be surveyed at once. A child that is
//! too large for any transfer is *opened*: it is split, its entry and
//! its contents move separately, and it is merged again at the destination. The work waits on a
//! stack, so nothing recurses on the tree's depth and few directories are open at a time. Only
//! [hot](super::Heat) ranges jump that queue.
//!
//! A move has no rate. Each source partition keeps a small window of steps under way, so it goes as fast as the cluster
//! answers. Where that would delay clients, flow control gives it a tenant's share.

use std::cell::Cell;
use std::collections::BTreeMap;

use futures_util::StreamExt;
use futures_util::stream::{self, FuturesUnordered};
use gridlog_metadata::api::{self, Answer, Op, Sizes, Survey};
use gridlog_protocol::PartitionId;

use super::{Heat, Mover};

use crate::Writer;
use crate::interval::{Interval, Names, ancestors, join, successor};
use crate::limits::MAX_CUT_DEPTH;
use crate::requests::{self, Error};
use crate::table::Span;

/// The steps that are under way may be worth this many full transfers, or one if the move can wait.
/// Their entries wait in the home partition's lock queue, and must leave room there for clients.
const WINDOW_TRANSFERS: u64 = 12;
/// One source's window in a [gentle](super::Progress::is_gentle) move.
const GENTLE_TRANSFERS: u64 = 2;
/// Any other step counts as this fraction of a full transfer. A survey reads as much as a transfer
/// does, so a burst of them would stall the thread too.
const STEPS_PER_TRANSFER: u64 = 8;
/// A range is divided into parts that should fill this share of a transfer, so that most do fit.
const PART_SHARE: f64 = 0.9;
/// A range is nearly empty if this many like it would fit in one transfer.
const SMALL_RANGES_PER_TRANSFER: u32 = 32;

enum Step {
    Survey(Span),
    /// Divides the span into parts of about this many entries.
    Divide(Span, u64),
    Transfer(Span, Survey),
    /// Opens the child that the span starts with.
    Open(Span),
    /// Moves the contents of a child that has been opened, and then merges it.
    Descend(Span),
    Merge(String),
}

impl Step {
    /// How much of the window it takes, if a full transfer takes `full_bytes`.
    fn bytes(&self, full_bytes: u64) -> u64 {
        let moved = if let Step::Transfer(_, survey) = self { survey.bytes } else { 0 };
        moved.max(full_bytes / STEPS_PER_TRANSFER)
    }

    fn heat(&self, heat: &Heat) -> usize {
        match self {
            Step::Survey(span)
            | Step::Divide(span, _)
            | Step::Transfer(span, _)
            | Step::Open(span)
            | Step::Descend(span) => heat.of(span),
            Step::Merge(_) => 0,
        }
    }
}

struct Task {
    step: Step,
    to: PartitionId,
    /// The index of the open directory that it is part of moving.
    within: Option<usize>,
}

/// Invariant: `unfinished` counts the tasks within it, and the open directories directly in it.
struct OpenDirectory {
    path: String,
    within: Option<usize>,
    unfinished: usize,
}

struct Agenda<'a> {
    heat: &'a Heat,
    /// A stack for each degree of heat. None is empty.
    waiting: BTreeMap<usize, Vec<Task>>,
    open: Vec<OpenDirectory>,
}

impl Agenda<'_> {
    fn push(&mut self, task: Task) {
        self.waiting.entry(task.step.heat(self.heat)).or_default().push(task);
    }

    fn pop(&mut self) -> Option<Task> {
        let mut hottest = self.waiting.last_entry()?;
        if hottest.get().len() > 1 { hottest.get_mut().pop() } else { hottest.remove().pop() }
    }

    fn add(&mut self, mut task: Task) {
        task.within.inspect(|&index| self.open[index].unfinished += 1);
        if let Step::Descend(span) = &task.step {
            let (path, within) = (span.directory.clone(), task.within.replace(self.open.len()));
            self.open.push(OpenDirectory { path, within, unfinished: 1 });
        }
        self.push(task);
    }

    fn finish(&mut self, within: Option<usize>, to: PartitionId) {
        let Some(directory) = within.map(|index| &mut self.open[index]) else { return };
        directory.unfinished -= 1;
        if directory.unfinished == 0 {
            let step = Step::Merge(std::mem::take(&mut directory.path));
            let within = directory.within;
            self.push(Task { step, to, within });
        }
    }
}

impl<W: Writer> Mover<'_, W> {
    /// Moves each span to its partition. It goes on past failures, and returns the last.
    ///
    /// The sources share the window, so that its steps do not all queue on one thread.
    pub(super) async fn transfer_all(&self, spans: Vec<(Span, PartitionId)>) -> Result<(), Error> {
        // A window of one transfer cannot be divided.
        let source_of = |span: &Span| (!self.can_wait).then_some(span.owner);
        let mut sources = BTreeMap::<_, Vec<_>>::new();
        spans.into_iter().for_each(|it| sources.entry(source_of(&it.0)).or_default().push(it));
        let window = if self.can_wait { 1 } else { WINDOW_TRANSFERS };
        let unfinished = &Cell::new(sources.len() as u64);
        let share = || window / unfinished.get().min(window);
        let sending = stream::iter(sources.into_values()).map(|spans| async move {
            let outcome = self.transfer_from_one(spans, share).await;
            unfinished.update(|count| count - 1);
            outcome
        });
        sending.buffer_unordered(window as usize).fold(Ok(()), async |all, one| one.and(all)).await
    }

    async fn transfer_from_one(
        &self,
        spans: Vec<(Span, PartitionId)>,
        most_transfers: impl Fn() -> u64,
    ) -> Result<(), Error> {
        let mut agenda = Agenda { heat: &self.heat, waiting: BTreeMap::new(), open: Vec::new() };
        let (mut running, mut outcome) = (FuturesUnordered::new(), Ok(()));
        for (span, to) in spans {
            agenda.add(Task { step: Step::Survey(span), to, within: None });
        }
        let (mut running_bytes, full_bytes) = (0, u64::from(self.limits.transfer_bytes));
        loop {
            let window = match self.progress.is_gentle.get() {
                true => most_transfers().min(GENTLE_TRANSFERS),
                false => most_transfers(),
            };
            while running_bytes < window * full_bytes
                && let Some(Task { step, to, within }) = agenda.pop()
            {
                let bytes = step.bytes(full_bytes);
                running_bytes += bytes;
                running.push(async move { (self.take(step, to).await, to, within, bytes) });
            }
            let Some((next, to, within, bytes)) = running.next().await else {
                return outcome;
            };
            running_bytes -= bytes;
            match next {
                Ok(steps) => {
                    steps.into_iter().for_each(|step| agenda.add(Task { step, to, within }))
                }
                Err(error) => outcome = Err(error),
            }
            agenda.finish(within, to);
        }
    }

    /// Takes one step, and returns those that follow from it, the most urgent last.
    async fn take(&self, step: Step, to: PartitionId) -> Result<Vec<Step>, Error> {
        match step {
            Step::Survey(span) | Step::Descend(span) => self.survey(span).await,
            Step::Divide(span, stride) => self.divide(span, stride).await,
            Step::Open(span) => self.open(span, to).await,
            Step::Transfer(span, survey) => {
                self.transfer(&span, &survey, to).await.map(|()| Vec::new())
            }
            Step::Merge(path) => {
                self.merge(&path, to).await;
                Ok(Vec::new())
            }
        }
    }

    /// Gives each range of these directories that is nearly empty to the owner of the one before,
    /// if that `may_take` it from its owner.
    pub async fn join_small_ranges(
        &self,
        directories: &[String],
        may_take: impl Fn(PartitionId, PartitionId) -> bool,
    ) -> Result<(), Error> {
        let (table, mut outcome) = (self.table().await?, Ok(()));
        let most_bytes = self.limits.transfer_bytes / SMALL_RANGES_PER_TRANSFER;
        for directory in directories {
            let mut spans = table.spans(&Interval::below(directory)).into_iter();
            let Some(mut before) = spans.next().map(|first| first.owner) else { continue };
            for span in spans.take_while(|span| span.directory == *directory) {
                let joined = match self.fitting(&span, most_bytes).await {
                    Ok(survey) if survey.end.is_none() && may_take(before, span.owner) => {
                        self.transfer(&span, &survey, before).await.map(|()| true)
                    }
                    other => other.map(|_| false),
                };
                before = if joined == Ok(true) { before } else { span.owner };
                outcome = joined.and(outcome);
            }
        }
        outcome
    }

    async fn fitting(&self, span: &Span, most_bytes: u32) -> Result<Survey, Error> {
        let (path, Names { start, end }) = (&span.directory, &span.names);
        let op = Op::Survey { path, start, end: end.as_deref(), most_bytes };
        match requests::read(self.env, span.owner, op).await? {
            Answer::Survey(survey) => Ok(survey),
            _ => Err(Error::Unreadable),
        }
    }

    async fn survey(&self, span: Span) -> Result<Vec<Step>, Error> {
        let most_bytes = self.limits.transfer_bytes;
        let survey = self.fitting(&span, most_bytes).await?;
        let Some(name) = &survey.end else { return Ok(vec![Step::Transfer(span, survey)]) };
        let (fitting, rest) = cut(&span, name);
        let entries_per_byte = survey.entries as f64 / survey.bytes as f64;
        let stride = (f64::from(most_bytes) * PART_SHARE * entries_per_byte) as u64;
        let rest = rest.map(|rest| match survey.first_is_too_large {
            true => Step::Open(rest),
            false => Step::Divide(rest, stride),
        });
        Ok(rest.into_iter().chain(fitting.map(|span| Step::Transfer(span, survey))).collect())
    }

    async fn divide(&self, span: Span, stride: u64) -> Result<Vec<Step>, Error> {
        let Sizes { groups, next } = requests::sizes(self.env, &span, stride).await?;
        let (mut head, rest) = next.map_or((Some(span.clone()), None), |next| cut(&span, &next));
        let mut steps = Vec::from_iter(rest.map(|rest| Step::Divide(rest, stride)));
        for group in groups.iter().skip(1).rev() {
            let (earlier, part) = head.map_or((None, None), |head| cut(&head, &group.first));
            steps.extend(part.map(Step::Survey));
            head = earlier;
        }
        steps.extend(head.map(Step::Survey));
        Ok(steps)
    }

    async fn open(&self, span: Span, to: PartitionId) -> Result<Vec<Step>, Error> {
        let child = join(&span.directory, &span.names.start);
        if ancestors(&child).count() >= MAX_CUT_DEPTH {
            return Ok(alone(&span));
        }
        match self.split(&child, span.owner).await {
            Ok(()) => {}
            Err(Error::Rejected(api::Error::NotADirectory | api::Error::Invalid)) => {
                return Ok(alone(&span));
            }
            Err(error) => return Err(error),
        }
        // The entry must be at the destination by the time that its contents are, for the merge.
        let contents = Span { directory: child, names: Names::ALL, owner: span.owner };
        let mut steps = self.survey(span.clone()).await?;
        if matches!(steps.last(), Some(Step::Open(_))) {
            // The entry itself has more data than a transfer should carry.
            steps = alone(&span);
        }
        match steps.pop() {
            Some(Step::Transfer(first, survey)) => self.transfer(&first, &survey, to).await?,
            _ => return Err(Error::Changed),
        }
        steps.push(Step::Descend(contents));
        Ok(steps)
    }

    async fn transfer(&self, span: &Span, survey: &Survey, to: PartitionId) -> Result<(), Error> {
        let (path, Names { start, end }) = (&span.directory, &span.names);
        let op = Op::Transfer { path, start, end: end.as_deref(), to };
        let on_one_shard =
            self.placement.is_some_and(|it| it.count_shards_seeing(&[span.owner, to]) == 1);
        requests::write(self.env, &[span.owner, to], op, on_one_shard).await?;
        self.progress.transfers.update(|count| count + 1);
        self.progress.moved_entries.update(|count| count + survey.entries);
        self.progress.proven.borrow_mut().insert((span.owner, to));
        self.count(|counts| {
            counts.transfers += 1;
            counts.moved_bytes += survey.bytes;
        });
        Ok(())
    }
}

/// The parts of a span before a name, and from it on.
fn cut(span: &Span, name: &str) -> (Option<Span>, Option<Span>) {
    let part = |start, end| {
        let names = Names::new(start, end)?.intersection(&span.names)?;
        Some(Span { names, directory: span.directory.clone(), owner: span.owner })
    };
    (part("", Some(name)), part(name, None))
}

/// The steps for a span whose first child is too large and cannot be split, because it is a file
/// or its path is too long or deep. That child is sent alone, and may yet fit in the largest transfer.
fn alone(span: &Span) -> Vec<Step> {
    let (child, rest) =
        successor(&span.names.start).map_or((Some(span.clone()), None), |next| cut(span, &next));
    let survey = Survey { end: None, bytes: 0, entries: 1, first_is_too_large: true };
    let child = child.map(|child| Step::Transfer(child, survey));
    rest.map(Step::Survey).into_iter().chain(child).collect()
}
