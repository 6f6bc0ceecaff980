//! The log of a process that serves.

use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

#[derive(clap::Args)]
pub struct Logging {
    /// What to log: a level, or a list such as info,gridlog_transport=debug
    #[arg(long, env = "GRIDLOG_LOG", default_value = "info", value_name = "FILTER", value_parser = filter)]
    log: String,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
}

impl Logging {
    pub fn start(&self) -> anyhow::Result<()> {
        let logs = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::try_new(&self.log)?)
            .with_writer(|| LossyStderr)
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

/// The library takes a mistyped level for the name of a module, and then logs nothing at all.
fn filter(text: &str) -> Result<String, String> {
    let parts = Vec::from_iter(text.split(',').map(str::trim).filter(|part| !part.is_empty()));
    let names_module = |part: &str| part.contains(['=', '_', ':', '[']) || part == "gridlog";
    match parts.iter().find(|it| !names_module(it) && it.parse::<LevelFilter>().is_err()) {
        Some(word) => Err(format!(
            "{word} is not a level; use error, warn, info, debug, trace or MODULE=LEVEL"
        )),
        None if parts.is_empty() => Ok("info".into()),
        None => Ok(parts.join(",")),
    }
}

/// Drops lines while nobody reads the pipe, socket or terminal that they go to. The event loop logs
/// too, so a collector of logs that stalls would otherwise stop the node.
struct LossyStderr;

impl Write for LossyStderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        static DROPPED: AtomicU64 = AtomicU64::new(0);
        /// A pipe that has any room takes this much without blocking.
        const SURE_BYTES: usize = 4096;

        let mut stderr = io::stderr().lock();
        let has_room = || {
            poll(&mut [PollFd::new(&io::stderr(), PollFlags::OUT)], Some(&Timespec::default()))
                != Ok(0)
        };
        if DROPPED.load(Ordering::Relaxed) > 0 && has_room() {
            let count = DROPPED.swap(0, Ordering::Relaxed);
            let note =
                format!("{{\"message\":\"the output was blocked\",\"dropped_lines\":{count}}}\n");
            stderr.write_all(note.as_bytes())?;
        }
        if has_room() {
            return stderr.write(&line[..line.len().min(SURE_BYTES)]);
        }
        DROPPED.fetch_add(1, Ordering::Relaxed);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
