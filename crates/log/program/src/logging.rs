//! The log of a process that serves.

use std::io::{self, IsTerminal};

use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
pub struct Logging {
    /// What to log: a level, or a list such as info,gridlog_transport=debug
    #[arg(long, env = "GRIDLOG_LOG", default_value = "info", value_name = "FILTER")]
    log: String,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
}

impl Logging {
    pub fn start(&self) -> anyhow::Result<()> {
        let logs = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::try_new(&self.log)?)
            .with_writer(io::stderr)
            // A log on a full disk must not take the process down.
            .log_internal_errors(false);
        if self.log_json {
            logs.json().flatten_event(true).init();
        } else {
            logs.with_ansi(io::stderr().is_terminal()).init();
        }
        Ok(())
    }
}
