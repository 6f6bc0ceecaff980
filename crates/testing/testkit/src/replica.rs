//! One simulated replica, which holds every partition.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};

use gridlog_machine::{
    MAX_ANSWER_BYTES, PartitionId, Reading, Route, StateMachine, transact_without_log,
};

use crate::log::{Entry, shown};
use crate::{Flaw, Request};

/// In a replica's files, other data follows a partition's checkpoint.
const FOLLOWING_BYTES: &[u8] = b"the next partition";

#[derive(Clone)]
pub struct Replica<S> {
    pub partitions: BTreeMap<PartitionId, S>,
}

/// All that one request shows of a replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// `None` for a transaction that aborted.
    pub result: Option<Vec<u8>>,
    /// Of the request's partitions, afterwards.
    pub digests: Vec<u64>,
}

impl Outcome {
    pub fn difference_from(&self, expected: &Outcome) -> Option<String> {
        let show = |it: &Outcome| it.result.as_deref().map_or("an abort".into(), shown);
        if self.result != expected.result {
            return Some(format!("gave {} where another gave {}", show(self), show(expected)));
        }
        (self.digests != expected.digests).then(|| "came to another digest than its peer".into())
    }
}

impl<S: StateMachine> Replica<S> {
    pub fn new() -> Self {
        Replica { partitions: BTreeMap::new() }
    }

    pub fn partition(&mut self, id: PartitionId) -> &mut S {
        self.partitions.entry(id).or_insert_with(|| S::new(id))
    }

    pub fn run(&mut self, Entry { at, request, .. }: &Entry) -> Result<Outcome, Flaw> {
        let result = match request {
            Request::Read { partition, query } => {
                Some(read(self.partition(*partition), at.log_ms, query)?)
            }
            Request::Write { route: Route::One(partition), command } => {
                let (machine, mut result) = (self.partition(*partition), Vec::new());
                S::prefetch(&[(machine, command)]);
                machine.apply(*at, command, &mut result);
                Some(result)
            }
            Request::Write { route, command } => {
                transact_without_log(&mut self.partitions, *at, route.partitions(), command)
            }
        };
        if let Some(long) = result.as_ref().filter(|it| it.len() > MAX_ANSWER_BYTES) {
            return Err(Flaw::LongAnswer(long.len()));
        }
        let digests = request.partitions().iter().map(|&id| self.partition(id).digest()).collect();
        Ok(Outcome { result, digests })
    }

    pub fn digests(&self) -> Vec<u64> {
        self.partitions.values().map(S::digest).collect()
    }

    /// The replica that would start from this one's checkpoint.
    pub fn restored(self) -> Result<Self, Flaw> {
        let restored = self.partitions.into_iter().map(|(id, it)| Ok((id, restore(id, it)?)));
        Ok(Replica { partitions: restored.collect::<Result<_, _>>()? })
    }
}

/// Answers a query in both of the ways that a replica may.
pub fn read<S: StateMachine>(machine: &S, log_ms: u64, query: &[u8]) -> Result<Vec<u8>, Flaw> {
    let (mut alone, mut again, mut in_group) = (Vec::new(), Vec::new(), None);
    machine.read(log_ms, query, &mut alone);
    machine.read(log_ms, query, &mut again);
    S::read_all(&[Reading { machine, log_ms, query }], |_, answer| {
        in_group = Some(answer.to_vec());
        ControlFlow::Continue(())
    });
    match in_group {
        _ if again != alone => Err(Flaw::Nondeterministic("one query had two answers".into())),
        Some(answer) if answer == alone => Ok(alone),
        _ => Err(Flaw::WrongShortcut("read_all", "read")),
    }
}

fn restore<S: StateMachine>(id: PartitionId, machine: S) -> Result<S, Flaw> {
    let failed = |method| move |error| Flaw::InexactRestore(format!("`{method}` failed: {error}"));
    let (digest, mut written, mut consumed) = (machine.digest(), Vec::new(), Vec::new());
    machine.audit().map_err(Flaw::FalseAlarm)?;
    machine.checkpoint(&mut written).map_err(failed("checkpoint"))?;
    machine.into_checkpoint(&mut consumed).map_err(failed("into_checkpoint"))?;
    if written != consumed {
        return Err(Flaw::WrongShortcut("into_checkpoint", "checkpoint"));
    }
    written.extend_from_slice(FOLLOWING_BYTES);
    let mut rest = written.as_slice();
    let restored = S::restore(id, &mut rest);
    if rest.len() < FOLLOWING_BYTES.len() || (restored.is_ok() && rest != FOLLOWING_BYTES) {
        let why = "`restore` must read exactly what `checkpoint` wrote, since other data follows";
        return Err(Flaw::InexactRestore(why.into()));
    }
    let restored = restored.map_err(failed("restore"))?;
    if restored.digest() != digest {
        return Err(Flaw::InexactRestore(format!("partition {id} came back with another digest")));
    }
    restored.audit().map_err(|why| Flaw::InexactRestore(format!("`audit` then failed: {why}")))?;
    Ok(restored)
}

/// Turns a panic of the machine into a flaw.
pub fn guarded<T>(work: impl FnOnce() -> Result<T, Flaw>) -> Result<T, Flaw> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        Err(Flaw::Panic(text.or(panic.downcast_ref().copied()).unwrap_or("no message").into()))
    })
}
