//! A cluster in a temporary folder.

use std::path::Path;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use gridlog_client::admin::{self, Survey};
use gridlog_client::{Cluster, Namespace};
use gridlog_cluster::{Layout, LocalCluster, Tuning};
use gridlog_protocol::ShardId;
use gridlog_protocol::grid::Standing;
use tempfile::TempDir;

pub const GRIDLOG: &str = env!("CARGO_BIN_EXE_gridlog");
pub const LONG: Duration = Duration::from_secs(60);

pub struct Site {
    pub nodes: LocalCluster,
    pub cluster: Cluster,
    pub files: Namespace,
    pub dir: TempDir,
}

/// Three nodes, each with every role.
pub fn small() -> Layout {
    Layout { plain: true, lanes: Some(1), ..Layout::default() }
}

pub fn sharded(shards: u16) -> Layout {
    Layout { shards: Some(shards), unbatchers: Some(0), lanes: Some(2), ..Layout::default() }
}

impl Site {
    /// It trims and compacts within seconds.
    pub async fn new(layout: &Layout) -> Site {
        Site::start(tempfile::tempdir().unwrap(), layout, |tuning| {
            tuning.journal_floor_kib = Some(64)
        })
        .await
    }

    /// Its journals reach back to the first slot for as long as any test runs.
    pub async fn with_long_journals(layout: &Layout) -> Site {
        Site::start(tempfile::tempdir().unwrap(), layout, |_| {}).await
    }

    /// As [`new`](Self::new), with replicas whose state may take this much.
    pub async fn with_memory_limit(layout: &Layout, mib: u64) -> Site {
        Site::start(tempfile::tempdir().unwrap(), layout, |tuning| {
            (tuning.journal_floor_kib, tuning.memory_limit_mib) = (Some(64), Some(mib));
        })
        .await
    }

    pub async fn with_tuning(layout: &Layout, tune: impl FnOnce(&mut Tuning)) -> Site {
        Site::start(tempfile::tempdir().unwrap(), layout, tune).await
    }

    /// Runs `gridlog restore` with these flags, and starts what it made.
    pub async fn restored(mut restore: Command, flags: &str) -> Site {
        let dir = tempfile::tempdir().unwrap();
        succeed(restore.args(flags.split(' ')).arg("--dir").arg(dir.path().join("cluster")));
        Site::start(dir, &Layout::default(), |_| {}).await
    }

    /// Starts the cluster in `dir/cluster`, first making it if there is none.
    pub async fn start(dir: TempDir, layout: &Layout, tune: impl FnOnce(&mut Tuning)) -> Site {
        let opened =
            LocalCluster::open_with(GRIDLOG, dir.path().join("cluster"), layout, None, |config| {
                config.tuning.trim_slack_s = 1;
                tune(&mut config.tuning);
            });
        let nodes = opened.unwrap();
        let cluster = Cluster::new(nodes.config()).unwrap();
        let files = cluster.client().with_timeout(LONG).into();
        let mut site = Site { nodes, cluster, files, dir };
        site.recover().await;
        site
    }

    /// Starts whatever is down, and waits until every node is at work.
    pub async fn recover(&mut self) {
        self.nodes.names().iter().for_each(|name| self.nodes.start(name).unwrap());
        self.wait_for("every node", |survey| {
            let at_work = survey.up().filter(|(.., status)| {
                status.replica.as_ref().is_none_or(|replica| replica.serving)
                    && status.acceptor.as_ref().is_none_or(|it| it.standing == Standing::Voter)
            });
            (at_work.count() == survey.nodes.len()).then_some(())
        })
        .await;
    }

    pub async fn wait_for<T>(&self, what: &str, find: impl Fn(&Survey) -> Option<T>) -> T {
        let deadline = Instant::now() + LONG;
        loop {
            let survey = admin::status(&self.cluster).await;
            if let Some(found) = survey.as_ref().ok().and_then(&find) {
                return found;
            }
            assert!(Instant::now() < deadline, "waited in vain for {what}: {survey:#?}");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    pub async fn leader(&self) -> String {
        self.wait_for("a leader", |survey| survey.leader_name().map(String::from)).await
    }

    pub fn replicas(&self, shard: u16) -> Vec<String> {
        let membership = self.nodes.membership();
        membership.replicas_of(ShardId(shard)).map(|id| membership.name_of(id).into()).collect()
    }

    /// Does nothing if it is there already.
    pub fn move_volume(&self, volume: &str, shard: u16) {
        self.run(&format!("volume move {volume} {shard}"));
    }

    pub async fn check_replicas_agree(&self) {
        let verdict = admin::verify(&self.cluster, LONG).await.unwrap();
        assert!(
            verdict.agrees() && verdict.shards.iter().all(|it| it.down.is_empty()),
            "{verdict:#?}"
        );
    }

    /// `gridlog`, to run in the site's folder.
    pub fn command(&self, words: &str) -> Command {
        let mut command = gridlog(self.dir.path(), words);
        command.env("GRIDLOG_CONFIG", self.nodes.config_path());
        command
    }

    #[track_caller]
    pub fn run(&self, words: &str) -> String {
        succeed(&mut self.command(words))
    }

    #[track_caller]
    pub fn refuses(&self, words: &str, saying: &str) {
        refuses(&mut self.command(words), saying);
    }
}

pub fn gridlog(folder: &Path, words: &str) -> Command {
    let mut command = Command::new(GRIDLOG);
    command.args(words.split(' ')).current_dir(folder).env_remove("GRIDLOG_CONFIG");
    // No folder can be made there. So each restore is as on a new machine, and has only the records to go by.
    command.env("XDG_STATE_HOME", "/dev/null");
    command
}

#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{command:?}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

#[track_caller]
pub fn refuses(command: &mut Command, saying: &str) {
    let Output { status, stderr, .. } = command.output().unwrap();
    let said = String::from_utf8_lossy(&stderr);
    assert!(status.code() == Some(1) && said.contains(saying), "{command:?}: {status}: {said}");
}

pub async fn eventually(what: &str, mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + LONG;
    while !is_so() {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
