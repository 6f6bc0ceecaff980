//! A node's process, which never outlives its launcher.

use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};

/// How long a node that was asked to stop may take before it is killed.
const GRACE: Duration = Duration::from_secs(5);
pub(crate) const POLL: Duration = Duration::from_millis(10);
/// Tells a process that its standard input is a pipe from its launcher.
pub(crate) const LIFELINE: &str = "GRIDLOG_LIFELINE";

/// A command that runs `program`. If that was this process's own file, an upgrade may have deleted it,
/// and the kernel's copy runs in its place.
pub fn command_for(program: &Path) -> Command {
    let is_own =
        |own: PathBuf| own.as_os_str().as_bytes().starts_with(program.as_os_str().as_bytes());
    let has_gone = !program.exists() && std::env::current_exe().is_ok_and(is_own);
    let mut command = Command::new(if has_gone { Path::new("/proc/self/exe") } else { program });
    command.arg0(program);
    command
}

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

/// A planned stop of them all: SIGTERM, and SIGKILL if that takes too long.
pub fn terminate(mut processes: Vec<Process>) {
    for process in &mut processes {
        process.signal(Signal::TERM);
        process.signal(Signal::CONT);
    }
    let deadline = Instant::now() + GRACE;
    while !processes.is_empty() && Instant::now() < deadline {
        thread::sleep(POLL);
        processes.retain_mut(|process| process.exit_status().is_none());
    }
}

/// Opens a node's log for appending. A new one is for its owner alone, since it may name volumes.
pub fn open_log(path: &Path) -> io::Result<File> {
    File::options().create(true).append(true).mode(0o600).open(path)
}

/// Raises this process's soft limit on open files to the hard one, and returns what it then is.
pub fn raise_file_limit() -> u64 {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into())
}
