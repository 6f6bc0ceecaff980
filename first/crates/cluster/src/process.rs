//! A node's process, which never outlives its launcher.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;

use rustix::process::{Pid, Signal, kill_process};

/// Tells a process that its standard input is a pipe from its launcher.
const LIFELINE: &str = "GRIDLOG_LIFELINE";

/// In a process that a [`LocalCluster`](crate::LocalCluster) started, arranges to exit when the
/// launcher does, even if that is killed: the kernel then closes the pipe between them.
pub fn exit_with_launcher() {
    if std::env::var_os(LIFELINE).is_some() {
        thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            let _ = kill_process(rustix::process::getpid(), Signal::KILL);
        });
    }
}

/// Dropping it kills the process.
#[derive(Debug)]
pub struct Process(Child);

impl Process {
    pub fn spawn(mut command: Command, log: File) -> io::Result<Process> {
        // In a group of its own, it does not get the terminal's Ctrl-C before the launcher has
        // decided what to do. And if it is paused when it is orphaned, the kernel wakes it.
        command.process_group(0).env(LIFELINE, "1").stdin(Stdio::piped());
        command.stdout(log.try_clone()?).stderr(log).spawn().map(Process)
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    pub fn signal(&mut self, signal: Signal) {
        // Once it has been reaped, its ID may be another's.
        if self.exit_status().is_none() {
            let _ = kill_process(Pid::from_child(&self.0), signal);
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
