//! Sequences of dependent steps, on the thread's connections or from clients that come and go.
//!
//! A sequence acts on a file that it creates and that nobody else touches, so it knows every answer
//! exactly, except that its lease may run out.

use std::rc::Rc;

use gridlog_metadata::api::{Answer, Error, Kind, Op, Outcome};

use super::client::{Client, Stop, create, mkdir, require, unexpected, wrong};
use super::{Scenario, Script};
use crate::namespace::Folder;
use crate::traffic::page::check_attributes;
use crate::traffic::{MILLISECOND, Nanos, shortest_term};
use crate::workload::{Sequence, SequenceStep};

impl Scenario for Sequence {
    fn requests_per_script(&self) -> f64 {
        self.steps.len() as f64
    }

    fn script(self: Rc<Self>, client: Client) -> Script {
        Box::pin(async move {
            let run = async |client: Client| client.timed(&self.name, run(&self, &client)).await;
            if self.new_client { client.as_new_client(run).await } else { run(client).await }
        })
    }
}

async fn run(sequence: &Sequence, client: &Client) -> Result<(), Stop> {
    let folder = client.choose().popular_folder();
    let ttl_ms = client.choose().workload().leases.ttl_ms;
    let (path, old_path) = Default::default();
    let mut file = File {
        client,
        ttl_ms,
        folder,
        next_folder: None,
        path,
        old_path,
        id: 0,
        size: 0,
        version: 0,
        lease: None,
    };
    for (number, &step) in sequence.steps.iter().enumerate() {
        if number > 0 {
            client.sleep_until(client.now() + sequence.pause_ms * MILLISECOND).await;
        }
        file.take(step).await?;
    }
    Ok(())
}

/// The sequence's file, as the answers so far say that it must be. Validation has made sure that
/// no step comes before the `create`, the lease or the old path that it needs.
struct File<'a> {
    client: &'a Client,
    ttl_ms: u64,
    folder: Folder,
    next_folder: Option<Folder>,
    path: String,
    old_path: String,
    id: u64,
    size: u64,
    version: u64,
    lease: Option<Lease>,
}

#[derive(Clone, Copy)]
struct Lease {
    token: u64,
    /// An answer that arrives before this time must show the lease alive.
    lives_until: Nanos,
}

impl File<'_> {
    async fn take(&mut self, step: SequenceStep) -> Result<(), Stop> {
        match step {
            SequenceStep::Lookup => lookup(self.client).await,
            SequenceStep::Create => self.create().await,
            SequenceStep::Lease | SequenceStep::Renew => self.acquire_or_renew().await,
            SequenceStep::Release => self.release().await,
            SequenceStep::SetAttr => self.set_attr().await,
            SequenceStep::Rename => self.rename_into(self.folder).await,
            SequenceStep::Move => {
                let folder = self.next_folder.take().unwrap_or_else(|| self.other_folder());
                self.rename_into(folder).await
            }
            SequenceStep::Stat => self.stat().await,
            SequenceStep::StatOld => self.stat_old().await,
            SequenceStep::Delete => self.delete().await,
            SequenceStep::EnsureDirectory => self.ensure_directory().await,
        }
    }

    fn token(&self) -> Option<u64> {
        self.lease.map(|lease| lease.token)
    }

    /// Ends the sequence because an answer showed its lease gone. That is wrong within the term.
    fn lease_ended(&self, lease: Lease, outcome: &Outcome) -> Stop {
        if self.client.now() < lease.lives_until {
            return wrong(&self.path, "the lease ended early", outcome);
        }
        Stop::GaveUp
    }

    /// Sends a write that must succeed while the lease, if any, lives.
    async fn write<T>(&self, op: Op<'_>, read: impl Fn(&Answer) -> Option<T>) -> Result<T, Stop> {
        let outcome = self.client.call(op).await?;
        match (&outcome, self.lease) {
            (Err(Error::LeaseLost), Some(lease)) => Err(self.lease_ended(lease, &outcome)),
            _ => outcome.as_ref().ok().and_then(read).ok_or_else(|| unexpected(op, &outcome)),
        }
    }

    async fn create(&mut self) -> Result<(), Stop> {
        self.path = self.client.choose().fresh_path_in(self.folder);
        self.size = self.client.choose().size();
        let id =
            |answer: &Answer| if let Answer::Created { id } = *answer { Some(id) } else { None };
        self.id = self.write(create(&self.path, self.size), id).await?;
        self.version = self.id;
        Ok(())
    }

    async fn acquire_or_renew(&mut self) -> Result<(), Stop> {
        let (path, ttl_ms) = (&self.path, self.ttl_ms);
        let lives_until = self.client.now() + shortest_term(ttl_ms);
        let op = match self.token() {
            Some(token) => Op::LeaseRenew { path, token, ttl_ms: None },
            None => Op::LeaseAcquire { path, ttl_ms },
        };
        let token = |answer: &Answer| match *answer {
            Answer::Leased { token } if self.token().is_none_or(|old| old == token) => Some(token),
            _ => None,
        };
        self.lease = Some(Lease { token: self.write(op, token).await?, lives_until });
        Ok(())
    }

    async fn release(&mut self) -> Result<(), Stop> {
        let token = self.token().expect("the steps were validated");
        self.write(Op::LeaseRelease { path: &self.path, token }, done).await?;
        self.lease = None;
        Ok(())
    }

    async fn set_attr(&mut self) -> Result<(), Stop> {
        self.size = self.client.choose().size();
        let (path, size, token) = (&self.path, Some(self.size), self.token());
        let if_version = Some(self.version);
        let op = Op::SetAttr { path, size, mode: None, owner: None, if_version, token };
        let raised = |answer: &Answer| match *answer {
            Answer::Changed { version } if version > self.version => Some(version),
            _ => None,
        };
        self.version = self.write(op, raised).await?;
        Ok(())
    }

    fn other_folder(&self) -> Folder {
        self.client.choose().other_folder(self.folder)
    }

    async fn ensure_directory(&mut self) -> Result<(), Stop> {
        let folder = *self.next_folder.insert(self.other_folder());
        let child = self.client.choose().fresh_path_in(folder);
        let (path, _) = child.rsplit_once('/').expect("it is a path");
        let outcome = self.client.call(mkdir(path)).await?;
        require(outcome == Err(Error::Exists), path, "a loaded directory is missing", &outcome)
    }

    async fn rename_into(&mut self, folder: Folder) -> Result<(), Stop> {
        let (from, to) = (&self.path, self.client.choose().fresh_path_in(folder));
        let op = Op::Rename { from, to: &to, replace: false, token: self.token(), to_token: None };
        self.write(op, done).await?;
        (self.folder, self.old_path) = (folder, std::mem::replace(&mut self.path, to));
        Ok(())
    }

    async fn delete(&mut self) -> Result<(), Stop> {
        let (if_version, token) = (Some(self.version), self.token());
        self.write(Op::Delete { path: &self.path, if_version, token }, done).await?;
        (self.old_path, self.lease) = (std::mem::take(&mut self.path), None);
        Ok(())
    }

    async fn stat(&self) -> Result<(), Stop> {
        let op = Op::Stat { path: &self.path };
        let outcome = self.client.call(op).await?;
        let Ok(Answer::Stat(seen)) = outcome else { return Err(unexpected(op, &outcome)) };
        if let (Some(lease), None) = (self.lease, seen.lease) {
            return Err(self.lease_ended(lease, &outcome));
        }
        let token = seen.lease.map(|lease| lease.token);
        let is_exact = (seen.kind, seen.id, seen.size, seen.version, token)
            == (Kind::File, self.id, self.size, self.version, self.token());
        require(is_exact, &self.path, "the file is not as the earlier steps left it", &seen)
    }

    async fn stat_old(&self) -> Result<(), Stop> {
        let path = &self.old_path;
        let outcome = self.client.call(Op::Stat { path }).await?;
        require(outcome == Err(Error::NotFound), path, "the old name is still there", &outcome)
    }
}

fn done(answer: &Answer) -> Option<()> {
    (*answer == Answer::Done).then_some(())
}

async fn lookup(client: &Client) -> Result<(), Stop> {
    let (path, seed) = client.choose().popular_file();
    let op = Op::Stat { path: &path };
    match client.call(op).await? {
        Ok(Answer::Stat(seen)) => {
            check_attributes(seed, &seen).map_err(|fault| wrong(&path, fault, &seen))
        }
        outcome => Err(unexpected(op, &outcome)),
    }
}
