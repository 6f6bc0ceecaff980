//! Runs the real program in a folder of its own.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, ChildStdin, ChildStdout, Command, Output, Stdio};
use std::time::{Duration, Instant};

use gridlog_cluster::{CONFIG_FILE, Config, resume_records};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// A working directory, with at most one `gridlog up` running in it.
pub struct Shell {
    up: Option<Child>,
    folder: TempDir,
}

/// Dropping it kills it.
pub struct Process(pub Child);

pub struct Pipe {
    _process: Process,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

impl Shell {
    pub fn new() -> Shell {
        Shell { up: None, folder: tempfile::tempdir().unwrap() }
    }

    pub fn with_cluster(flags: &str) -> Shell {
        let mut shell = Shell::new();
        shell.up(flags);
        shell
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Removes what the acceptors' processes have left in the machine's memory, as a reboot does.
    pub fn forget_resume_records(&self) {
        let config = Config::load(self.path("gridlog-data/cluster.toml")).unwrap();
        for acceptor in config.membership().grid.acceptors() {
            fs::remove_file(resume_records::path(config.cluster, acceptor)).unwrap();
        }
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path(name), contents).unwrap();
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_gridlog"));
        command
            .args(line.split_whitespace())
            .current_dir(&self.folder)
            .env("XDG_STATE_HOME", self.path(".state"))
            .env_remove("GRIDLOG_CONFIG");
        command
    }

    /// Runs a command that must succeed, and returns its results.
    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        let Output { status, stdout, stderr } = self.command(line).output().unwrap();
        assert!(status.success(), "gridlog {line}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap().trim_end().into()
    }

    /// Runs a command that must fail, and say `complaint`.
    #[track_caller]
    pub fn fail(&self, line: &str, complaint: &str) {
        let Output { status, stderr, .. } = self.command(line).output().unwrap();
        let said = String::from_utf8_lossy(&stderr);
        assert!(
            matches!(status.code(), Some(1 | 2)) && said.contains(complaint),
            "gridlog {line}: {status}: {said}"
        );
    }

    /// Starts `gridlog up`, and waits until it is ready. What else it says goes to `up.log`.
    pub fn up(&mut self, flags: &str) {
        let mut command = self.command(&format!("up {flags}"));
        command.stdout(Stdio::piped()).stderr(File::create(self.path("up.log")).unwrap());
        let stdout = self.up.insert(command.spawn().unwrap()).stdout.take().unwrap();
        let first = BufReader::new(stdout).lines().next();
        assert!(
            first.is_some_and(|line| line.unwrap().starts_with("ready")),
            "{}",
            self.read("up.log")
        );
    }

    /// Starts `gridlog up` with all its output going into a closed pipe.
    pub fn up_unheard(&mut self, flags: &str) {
        let (_, closed) = std::io::pipe().unwrap();
        let mut command = self.command(&format!("up {flags}"));
        self.up = Some(command.stdout(closed.try_clone().unwrap()).stderr(closed).spawn().unwrap());
    }

    /// Signals `gridlog up`, and returns whether it then exited with success.
    pub fn end_up(&mut self, signal: Signal) -> bool {
        let mut up = self.up.take().unwrap();
        kill_process(Pid::from_child(&up), signal).unwrap();
        up.wait().unwrap().success()
    }

    /// Starts a node by hand, as `gridlog up` says to.
    pub fn start_node(&self, name: &str) -> Process {
        let mut command = self.command(&format!("node --name {name} --data gridlog-data/{name}"));
        Process(command.stderr(Stdio::null()).spawn().unwrap())
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&self.run("status --json")).unwrap()
    }

    pub fn nodes(&self) -> Vec<Value> {
        self.status()["nodes"].as_array().unwrap().clone()
    }

    pub fn node(&self, name: &str) -> Value {
        self.nodes().into_iter().find(|node| node["name"] == name).unwrap()
    }

    pub fn pid(&self, name: &str) -> Pid {
        pid_of(&self.node(name))
    }

    pub fn pipe(&self, flags: &str) -> Pipe {
        let mut command = self.command(&format!("pipe {flags}"));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (input, output) = (child.stdin.take().unwrap(), child.stdout.take().unwrap());
        Pipe { _process: Process(child), input, output: BufReader::new(output) }
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        if self.up.is_some() {
            self.end_up(Signal::TERM);
        }
        let below = fs::read_dir(&self.folder).into_iter().flatten().flatten().map(|it| it.path());
        for folder in below.chain([self.path("")]) {
            if let Ok(config) = Config::load(folder.join(CONFIG_FILE)) {
                resume_records::remove(config.cluster);
            }
        }
    }
}

impl Pipe {
    pub fn ask(&mut self, request: Value) -> Value {
        self.ask_raw(request.to_string().as_bytes())
    }

    pub fn ask_raw(&mut self, line: &[u8]) -> Value {
        self.input.write_all(&[line, b"\n"].concat()).unwrap();
        let mut answer = String::new();
        self.output.read_line(&mut answer).unwrap();
        serde_json::from_str(&answer).unwrap()
    }

    #[track_caller]
    pub fn ok(&mut self, request: Value) -> Value {
        let answer = self.ask(request.clone());
        assert_eq!(answer["ok"], true, "{request}: {answer}");
        answer
    }

    #[track_caller]
    pub fn refused(&mut self, request: Value, error: &str) {
        let answer = self.ask(request.clone());
        assert!(answer["ok"] == false && answer["error"] == error, "{request}: {answer}");
        assert!(answer["message"].is_string());
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn pid_of(node: &Value) -> Pid {
    Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap()
}

/// One process. Its ID alone would not do, since Linux soon gives that to another process or thread.
pub struct Watched {
    pid: Pid,
    began: String,
}

impl Watched {
    /// Places in what `stat_of` returns.
    const STATE: usize = 0;
    const THREADS: usize = 17;
    const START_TIME: usize = 19;

    pub fn new(pid: Pid) -> Watched {
        Watched { pid, began: stat_of(pid).expect("it is running").remove(Self::START_TIME) }
    }

    pub fn node(node: &Value) -> Watched {
        Watched::new(pid_of(node))
    }

    /// A process that has exited counts as gone, even if nobody has reaped it. But its first thread
    /// may exit before the others, and its ports stay taken until the last has.
    pub fn is_running(&self) -> bool {
        stat_of(self.pid).is_some_and(|stat| {
            let has_exited = stat[Self::STATE] == "Z" && stat[Self::THREADS] == "1";
            stat[Self::START_TIME] == self.began && !has_exited
        })
    }
}

/// The fields of `/proc/PID/stat` that follow the program's name.
fn stat_of(pid: Pid) -> Option<Vec<String>> {
    let stat = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero())).ok()?;
    Some(stat.rsplit_once(") ")?.1.split(' ').map(String::from).collect())
}

#[track_caller]
pub fn eventually(what: &str, mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_so() {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
