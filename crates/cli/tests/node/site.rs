use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use gridlog_client::{Cluster, Namespace, admin};
use gridlog_cluster::{Config, Layout, LocalCluster};
use gridlog_protocol::Member;
use tempfile::TempDir;

pub const GRIDLOG: &str = env!("CARGO_BIN_EXE_gridlog");
pub const LONG: Duration = Duration::from_secs(60);

/// A formatted cluster in a temporary folder.
pub struct Site {
    pub nodes: LocalCluster,
    pub dir: TempDir,
}

/// Three nodes, each with every role.
pub fn small() -> Layout {
    Layout { plain: true, lanes: Some(1), ..Layout::default() }
}

impl Site {
    pub fn formatted(layout: &Layout) -> Site {
        let dir = tempfile::tempdir().unwrap();
        Site { nodes: LocalCluster::open(GRIDLOG, dir.path(), layout, None).unwrap(), dir }
    }

    pub async fn serving(layout: &Layout) -> Site {
        let mut site = Site::formatted(layout);
        site.nodes.start_all().unwrap();
        admin::wait_ready(&site.cluster(), LONG).await.unwrap();
        site
    }

    pub fn cluster(&self) -> Cluster {
        Cluster::new(self.nodes.config()).unwrap()
    }

    /// For a client that must hear a write's refusal. On a busy machine, one with the usual patience may
    /// leave its node first, and must then call the outcome unknown.
    pub fn patient_config(&self) -> Config {
        let mut config = self.nodes.config().clone();
        config.tuning.patience_ms = 5000;
        config
    }

    pub fn member(&self, index: usize) -> Member {
        self.nodes.membership().nodes.values().nth(index).unwrap().clone()
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(GRIDLOG);
        command.args(words.split(' ')).env("GRIDLOG_CONFIG", self.nodes.config_path());
        command.env_remove("GRIDLOG_INSECURE").current_dir(self.dir.path());
        command
    }

    #[track_caller]
    pub fn run(&self, words: &str) {
        let output = self.command(words).output().unwrap();
        assert!(output.status.success(), "{words}: {}", stderr(&output));
    }

    #[track_caller]
    pub fn refuses(&self, words: &str, saying: &str) {
        let output = self.command(words).output().unwrap();
        assert!(!output.status.success(), "{words} succeeded");
        assert!(stderr(&output).contains(saying), "{words}: {}", stderr(&output));
    }

    /// Copies a holder's files to a folder that no later command changes, and returns that.
    pub fn copy_key(&self, holder: &str) -> PathBuf {
        let (certs, copy) = (self.dir.path().join("certs"), self.dir.path().join("copied"));
        std::fs::create_dir_all(&copy).unwrap();
        for file in ["ca.pem", &format!("{holder}.pem")] {
            std::fs::copy(certs.join(file), copy.join(file)).unwrap();
        }
        copy
    }

    pub fn log(&self, name: &str) -> String {
        std::fs::read_to_string(self.nodes.log_path(name)).unwrap_or_default()
    }
}

fn stderr(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned()
}

pub fn namespace(cluster: &Cluster) -> Namespace {
    cluster.client().with_timeout(LONG).into()
}

#[track_caller]
pub fn eventually(mut done: impl FnMut() -> bool) {
    let deadline = Instant::now() + LONG;
    while !done() {
        assert!(Instant::now() < deadline, "it never happened");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// The status code and the body. The code is zero if nothing answers.
pub fn get(member: &Member, path: &str) -> (u16, String) {
    let exchange = || {
        let (mut socket, mut response) = (TcpStream::connect(&member.http).ok()?, String::new());
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).ok()?;
        socket.read_to_string(&mut response).ok()?;
        let (head, body) = response.split_once("\r\n\r\n")?;
        Some((head.split(' ').nth(1)?.parse().ok()?, body.to_owned()))
    };
    exchange().unwrap_or_default()
}

/// The most memory that a process has had resident.
pub fn peak_resident_bytes(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

pub fn metric(member: &Member, name: &str) -> Option<f64> {
    let (_, page) = get(member, "/metrics");
    let line = page.lines().find(|line| line.split('{').next() == Some(name))?;
    line.rsplit(' ').next()?.parse().ok()
}
