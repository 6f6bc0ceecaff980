//! Keeps a machine's nodes running.
//!
//! The nodes end with this process. So once they have started, only SIGINT or SIGTERM may end it:
//! not its output, which may fail or block, and not a node that cannot be started.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::pin::pin;
use std::process::Command;
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::Duration;

use gridlog_cluster::{Process, open_log, terminate};
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use crate::common::{EXIT_REMOVED, ignore_hangups, interrupted, remark};

const POLL: Duration = Duration::from_secs(1);
/// How many lines may wait for output that is blocked. Later ones are dropped.
const WAITING_LINES: usize = 1024;

pub struct Supervisor {
    program: PathBuf,
    data: PathBuf,
    node_args: Vec<OsString>,
    lines: SyncSender<Line>,
    /// Closes once the last line has been written.
    written: oneshot::Receiver<()>,
}

enum Line {
    Result(String),
    Remark(String),
}

impl Supervisor {
    /// Each node gets a folder and a log in `data`, and also `node_args`.
    pub fn new(data: PathBuf, node_args: Vec<OsString>) -> io::Result<Supervisor> {
        let (lines, waiting) = mpsc::sync_channel(WAITING_LINES);
        let (writing, written) = oneshot::channel();
        thread::Builder::new().name("output".into()).spawn(move || {
            for line in waiting {
                match line {
                    Line::Result(text) => _ = writeln!(io::stdout(), "{text}"),
                    Line::Remark(text) => remark!("{text}"),
                }
            }
            drop(writing);
        })?;
        Ok(Supervisor { program: std::env::current_exe()?, data, node_args, lines, written })
    }

    /// Runs each node that appears in `names`. Returns after a signal to stop, or once
    /// every node has been removed from the cluster.
    pub async fn keep_running(self, names: watch::Receiver<Vec<String>>) -> anyhow::Result<()> {
        let mut interrupted = pin!(interrupted()?);
        ignore_hangups()?;
        let mut known = BTreeSet::new();
        let mut start_new = || {
            let new = names.borrow().clone().into_iter().filter(|name| known.insert(name.clone()));
            Vec::from_iter(new.map(|name| (name.clone(), self.start(&name))))
        };
        let mut nodes = start_new();
        while !nodes.is_empty() && timeout(POLL, &mut interrupted).await.is_err() {
            nodes.retain_mut(|(name, process)| self.tend(name, process));
            nodes.extend(start_new());
        }
        terminate(nodes.into_iter().filter_map(|(_, process)| process).collect());
        drop(self.lines);
        _ = timeout(POLL, self.written).await;
        Ok(())
    }

    /// Starts the node again if it is not running. Returns false if it is to stay down.
    fn tend(&self, name: &str, process: &mut Option<Process>) -> bool {
        match process.as_mut().map(Process::exit_status) {
            Some(None) => return true,
            Some(Some(exit)) if exit.code() == Some(EXIT_REMOVED.into()) => {
                self.remark(format!("{name} has been removed from the cluster, and stays down"));
                return false;
            }
            Some(Some(exit)) if exit.success() => {
                self.remark(format!("{name} was stopped; stop the host to keep it down"));
            }
            Some(Some(exit)) => self.remark(format!("{name} died ({exit}); see its log")),
            None => {}
        }
        *process = self.start(name);
        true
    }

    fn start(&self, name: &str) -> Option<Process> {
        match self.spawn(name) {
            Ok(process) => {
                let line = format!("started {name} as process {}", process.pid());
                _ = self.lines.try_send(Line::Result(line));
                Some(process)
            }
            Err(cause) => {
                let program = self.program.display();
                self.remark(format!(
                    "cannot run {program} for {name}, and will try again: {cause}"
                ));
                None
            }
        }
    }

    fn spawn(&self, name: &str) -> io::Result<Process> {
        let path = self.data.join(format!("{name}.log"));
        let log = open_log(&path).or_else(|cause| {
            self.remark(format!("cannot open {}, so {name} logs here: {cause}", path.display()));
            io::stderr().as_fd().try_clone_to_owned().map(Into::into)
        })?;
        let mut command = Command::new(&self.program);
        command.args(["node", "--name", name, "--data"]).arg(self.data.join(name));
        command.args(&self.node_args);
        Process::spawn(command, log)
    }

    fn remark(&self, text: String) {
        _ = self.lines.try_send(Line::Remark(text));
    }
}
