//! A node's process, which never outlives its launcher.

use std::ffi::OsString;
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

/// The processes that a launcher has started, each with the names of the members that it runs.
#[derive(Debug, Default)]
pub struct Processes(Vec<(Vec<String>, Process)>);

impl Processes {
    pub fn add(&mut self, names: Vec<String>, process: Process) {
        self.0.push((names, process));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn position(&self, name: &str) -> Option<usize> {
        self.0.iter().position(|(names, _)| names.iter().any(|it| it == name))
    }

    pub fn get(&self, name: &str) -> Option<&Process> {
        self.position(name).map(|at| &self.0[at].1)
    }

    pub fn get_mut(&mut self, name: &str) -> Option<&mut Process> {
        self.position(name).map(|at| &mut self.0[at].1)
    }

    /// Takes out the process that runs this member, whatever else it runs.
    pub fn take(&mut self, name: &str) -> Option<Process> {
        self.position(name).map(|at| self.0.remove(at).1)
    }

    pub fn take_all(&mut self) -> Vec<Process> {
        self.0.drain(..).map(|(_, process)| process).collect()
    }

    /// Forgets the members that have left, in those processes where others stay. They end by themselves.
    pub fn forget_where_others_stay(&mut self, has_left: impl Fn(&str) -> bool) {
        for (names, _) in &mut self.0 {
            if names.iter().any(|it| !has_left(it)) {
                names.retain(|it| !has_left(it));
            }
        }
    }

    /// Takes out the processes that have exited, and returns their members.
    pub fn reap(&mut self) -> Vec<(String, ExitStatus)> {
        let mut exited = Vec::new();
        self.0.retain_mut(|(names, process)| {
            let Some(status) = process.exit_status() else { return true };
            exited.extend(names.drain(..).map(|name| (name, status)));
            false
        });
        exited
    }
}

/// The arguments of `gridlog node` that name some members, whose folders are in `parent`.
pub fn node_args(names: &[String], parent: &Path) -> [OsString; 4] {
    let data = if let [name] = names { parent.join(name) } else { parent.into() };
    ["--name".into(), names.join(",").into(), "--data".into(), data.into()]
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
