//! What many commands share.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{bail, ensure};
use gridlog_cluster::{CONFIG_FILE, Config};
use gridlog_log_client::{Client, Cluster, ClusterWith, Options, Routes};
use gridlog_protocol::{MachineId, Membership, Role};
use tokio::signal::unix::{SignalKind, signal};

/// Where a bare `gridlog up` keeps its cluster.
pub const DEFAULT_DIR: &str = "gridlog-data";
/// The exit status of a node that has been removed, so that its keeper does not start it for ever.
pub const EXIT_REMOVED: u8 = 3;

/// `println!`, but a reader that has gone away is an error and not a panic.
#[macro_export]
macro_rules! say {
    ($($format:tt)*) => {{
        use std::io::Write;
        writeln!(std::io::stdout(), $($format)*)
    }};
}
pub use say;

/// `eprintln!`, but it carries on when its output fails. A full disk or a lost terminal must not
/// end a process that serves, nor a command between two of its steps.
#[macro_export]
macro_rules! remark {
    ($($format:tt)*) => {{
        _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($format)*)));
    }};
}
pub use {remark, remark as eprintln};

// The options that say which cluster a command is for. A doc comment would replace the program's help.
#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct ConfigPath {
    /// The cluster's configuration [default: gridlog-data/cluster.toml, as `gridlog up` makes]
    #[arg(long, global = true, env = "GRIDLOG_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// Whose certificate to show, if the cluster uses TLS [default: admin]
    #[arg(long = "as", global = true, env = "GRIDLOG_AS", value_name = "NAME")]
    holder: Option<String>,
}

impl ConfigPath {
    pub fn path(&self) -> PathBuf {
        self.config.clone().unwrap_or_else(|| Path::new(DEFAULT_DIR).join(CONFIG_FILE))
    }

    pub fn load(&self) -> anyhow::Result<Config> {
        static WARNED: std::sync::Once = std::sync::Once::new();
        let config = Config::load(self.path())?;
        WARNED.call_once(|| {
            config
                .slips()
                .iter()
                .for_each(|it| remark!("warning: {}: {it}", self.path().display()));
        });
        self.with_holder(config)
    }

    /// Makes `config` show the certificate that `--as` names.
    pub fn with_holder(&self, mut config: Config) -> anyhow::Result<Config> {
        match (&mut config.tls, &self.holder) {
            (Some(tls), Some(holder)) => tls.client = Some(holder.clone()),
            (None, Some(_)) => bail!("--as names a certificate, and this cluster does not use TLS"),
            (_, None) => {}
        }
        Ok(config)
    }

    pub fn cluster(&self) -> anyhow::Result<Cluster> {
        Ok(Cluster::new(&self.load()?)?)
    }

    /// The cluster, provided that it runs `machine`: another would misread the commands.
    pub fn cluster_of<R: Routes>(&self, machine: MachineId) -> anyhow::Result<ClusterWith<R>> {
        let config = self.load()?;
        ensure!(
            config.machine == machine,
            "this command is for a {name} cluster, and {} is of a {} cluster ({}, not {machine}); \
             make one with `gridlog up --machine {name} --dir DIR`",
            self.path().display(),
            config.machine.name(),
            config.machine,
            name = machine.name(),
        );
        Ok(ClusterWith::new(&config)?)
    }
}

#[derive(clap::Args)]
pub struct Timeout {
    /// How long to retry a request
    #[arg(long, global = true, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    timeout: Duration,
}

impl Timeout {
    pub fn client(&self, cluster: &ClusterWith<impl Routes>) -> Client {
        Client::new(cluster, Options { timeout: self.timeout, ..Options::default() })
    }
}

/// Parses a flag that is a length of time.
pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let number = text.parse().ok().filter(|seconds| (1e-3..=1e9).contains(seconds));
    number.map(Duration::from_secs_f64).ok_or("give a number of seconds above zero, such as 2.5")
}

/// Reads a time with units, such as 48h. It refuses `m` and `M`, which some tools take for minutes and
/// others for months.
pub fn duration(text: &str) -> Result<Duration, String> {
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit.eq_ignore_ascii_case("m")) {
        return Err(
            "m could mean minutes or months; write min for minutes, or days as in 30d".into()
        );
    }
    humantime::parse_duration(text)
        .map_err(|_| "give a number and a unit, such as 30s, 15min, 48h or 30d".into())
}

/// Replaces a file of metrics in one step, since a collector may read it at any time.
pub fn replace_metrics(file: &Path, text: &str) -> anyhow::Result<()> {
    let draft = file.with_extension("new");
    let written = std::fs::write(&draft, text).and_then(|()| std::fs::rename(&draft, file));
    written.map_err(|cause| anyhow::anyhow!("cannot write {}: {cause}", file.display()))
}

/// Runs a command's asynchronous part on this thread.
pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(work);
    // A name lookup that hangs must not keep the program alive.
    runtime.shutdown_background();
    outcome
}

/// Catches SIGINT and SIGTERM from now on, and resolves at the first.
pub fn interrupted() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Keeps SIGHUP from ending the process. Tools that rotate logs send it, and systemd would take
/// that end for a planned stop. Call this inside a runtime.
pub fn ignore_hangups() -> io::Result<()> {
    // The handler outlives the stream.
    signal(SignalKind::hangup()).map(drop)
}

/// Every node serves the page. A batcher's outlives the death of a leader.
pub fn announce_page(membership: &Membership) {
    if let Some(batcher) = membership.with_role(Role::Batcher).next() {
        remark!("Status page: http://{}/", membership.nodes[&batcher].http);
    }
}
