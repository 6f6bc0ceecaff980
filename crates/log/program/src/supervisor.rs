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
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::Duration;

use gridlog_cluster::{Process, Processes, command_for, node_args, open_log, terminate};
use gridlog_node::is_claimed;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::common::{EXIT_REMOVED, ignore_hangups, interrupted, remark};
use crate::residents::Residents;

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

    /// Runs the `residents`. Returns after a signal to stop, or once the machine has no node left.
    ///
    /// It never stops a node, since the membership that it has heard of may be old. A node exits by its own.
    pub async fn keep_running(self, residents: &Residents<'_>) -> anyhow::Result<()> {
        let mut interrupted = pin!(interrupted()?);
        ignore_hangups()?;
        let mut nodes = Processes::default();
        // The nodes that have exited as removed, until they lose their folders or are seen to have left.
        let mut removed = BTreeSet::new();
        loop {
            for (name, exit) in &nodes.reap() {
                let is_removed = exit.code() == Some(EXIT_REMOVED.into());
                let is_resident = residents.has(name);
                removed.extend(is_removed.then(|| name.clone()));
                self.remark(match exit.success() {
                    _ if is_removed => {
                        format!("{name} has been removed from the cluster, and stays down")
                    }
                    _ if !is_resident => {
                        format!("{name} has left this host, and stays down")
                    }
                    true => format!("{name} was stopped; stop the host to keep it down"),
                    false => format!("{name} died ({exit}); see its log"),
                });
            }
            let names = residents.names();
            removed.retain(|name| names.contains(name) && is_claimed(&self.data.join(name)));
            nodes.forget_where_others_stay(|name| names.iter().all(|it| it != name));
            let mut due = names.clone();
            due.retain(|it| !removed.contains(it) && nodes.get(it).is_none() && residents.has(it));
            for members in residents.processes(&due) {
                if let Some(process) = self.start(&members) {
                    nodes.add(members, process);
                }
            }
            if nodes.is_empty() && names.is_empty() || timeout(POLL, &mut interrupted).await.is_ok()
            {
                break;
            }
        }
        terminate(nodes.take_all());
        drop(self.lines);
        _ = timeout(POLL, self.written).await;
        Ok(())
    }

    fn start(&self, members: &[String]) -> Option<Process> {
        let name = members.join(", ");
        match self.spawn(members) {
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

    fn spawn(&self, members: &[String]) -> io::Result<Process> {
        let name = &members[0];
        let path = self.data.join(format!("{name}.log"));
        let log = open_log(&path).or_else(|cause| {
            self.remark(format!("cannot open {}, so {name} logs here: {cause}", path.display()));
            io::stderr().as_fd().try_clone_to_owned().map(Into::into)
        })?;
        let mut command = command_for(&self.program);
        command.arg("node").args(node_args(members, &self.data));
        command.args(&self.node_args);
        Process::spawn(command, log)
    }

    fn remark(&self, text: String) {
        _ = self.lines.try_send(Line::Remark(text));
    }
}
