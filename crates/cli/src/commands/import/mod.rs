//! `gridlog import`: loads a listing of an existing tree, and accounts for every entry in it.
//!
//! Only the namespace can say whether an earlier run's entries are still there, so every run sends
//! every entry. The exception is a file with data, which is made at most once: see [`notes`].

mod batch;
mod destination;
mod detailed;
mod doubt;
mod dropped;
mod earlier;
mod existing;
mod listing;
mod notes;
mod packer;
mod sender;
mod spread;

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use gridlog_client::Namespace;
use gridlog_cluster::stock;
use gridlog_metadata::api::{Kind, MAX_NAME_BYTES, MAX_PATH_BYTES, volume_of};
use gridlog_metadata::{NewEntry, Path};
use indicatif::{ProgressBar, ProgressStyle};

use self::batch::Batch;
pub use self::batch::is_within;
use self::destination::Destinations;
pub use self::detailed::write_record;
use self::dropped::{Dropped, Reason};
use self::listing::{Extent, Listing, Position, Record, Terminator};
use self::packer::Packer;
use self::sender::{Section, Sender, Totals};
use self::spread::Spreader;
use crate::common::{ConfigPath, eprintln, say, seconds};

/// A batch is sent early once this many dropped entries wait to be reported with it.
const MAX_UNREPORTED_DROPS: usize = 4096;

/// Load an existing namespace from a listing, thousands of entries to a command
///
/// Missing volumes and directories are made, and a name that exists is left as it is, except that a
/// directory with the default mode and owner takes the listed ones, and one that then has the listed
/// mode and owner takes the listed time. An entry that cannot be
/// imported is dropped and named on standard error. The rest are still imported, and the
/// exit status is then 1. If it is stopped, run it again: it makes what is missing, including
/// what has been deleted since, but it never makes a file with data twice. It is fastest when each directory's entries are together,
/// as `find` prints them. A listing of several gigabytes is spread over partitions and shards as it
/// loads, if it is a file.
#[derive(clap::Args)]
#[command(after_long_help = HELP)]
pub struct Args {
    /// The listing, or - for standard input
    listing: PathBuf,
    /// The directory that the listing's paths are below
    #[arg(long, value_name = "PATH", default_value = "/", value_parser = super::files::path)]
    into: String,
    /// Exit with status 0 even if entries were dropped. They are still named
    #[arg(long)]
    allow_dropped: bool,
    /// Also make the missing files with data that an earlier import may have made. If such a file was
    /// renamed or deleted, a collector that goes by data can then erase a live file's contents
    #[arg(long)]
    remake: bool,
    /// Records end with LF or CRLF instead of NUL. Unsafe if others chose the names: one that holds
    /// a newline can forge records
    #[arg(long)]
    newlines: bool,
    /// How long to retry each command
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    timeout: Duration,
}

const HELP: &str = r#"Each record of the listing ends with a NUL byte, and is one of:
  /PATH                            an empty file
  /PATH/                           a directory
  KIND SIZE MODE OWNER MTIME PATH  KIND is f, d or l (others are dropped), MODE is octal, OWNER may
                                   be OWNER:GROUP, and MTIME is in seconds since 1970. PATH may be
                                   followed by //, and for a link by // and its target
  {"path":PATH,"kind":...}         JSON, with kind, mode, owner and mtime_ms, and any of size, group,
                                   data, xattrs and target, as in `gridlog pipe`

`gridlog export` writes such a listing. Example:
  find /srv/acme -printf '%y %s %m %U:%G %T@ %P//%l\0' > acme.list &&
    gridlog import acme.list --into /acme"#;

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster: gridlog_client::Cluster = config.cluster_of(stock::METADATA)?;
    let (input, bytes) =
        open(&args).with_context(|| format!("cannot read {}", args.listing.display()))?;
    let terminator = if args.newlines { Terminator::Newline } else { Terminator::Nul };
    let bar = progress_bar(bytes)?;

    // The client has a thread of its own, because this one blocks on the listing.
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let client = runtime.block_on(async { cluster.client() }).with_timeout(args.timeout);
    let namespace = Namespace::from(client.clone());
    let destinations = Destinations::new(namespace.clone(), config.load()?.origin(), args.remake);
    let sender = Sender::new(namespace, destinations, bar);
    let into = args.into.trim_end_matches('/');
    let spreader = runtime.block_on(Spreader::plan(cluster, &args.listing, terminator, into));
    let mut import = Import::new(sender, spreader, into);
    let began = Instant::now();
    let mut listing = Listing::new(input, terminator);
    let outcome = runtime.block_on(import.all(&mut listing));
    let Totals { created, dropped } = runtime.block_on(import.sender.finish());
    runtime.block_on(async { tokio::join!(client.close(), import.spreader.close()) });
    listing.warning().inspect(|warning| eprintln!("warning: {warning}"));
    outcome.map_err(|error| match import.read.records {
        0 => error,
        _ => anyhow!("{error:#}; what came before is kept, so run it again to go on"),
    })?;
    let (records, took) = (import.read.records, began.elapsed().as_secs_f64());
    say!("read {records} records, created {created} entries and dropped {dropped} in {took:.1} s")?;
    ensure!(
        dropped == 0 || args.allow_dropped,
        "{dropped} of the entries were dropped, as listed above, and all others are imported; \
         pass --allow-dropped to accept that"
    );
    Ok(())
}

/// Also returns the listing's size, if it is a file.
fn open(args: &Args) -> io::Result<(Box<dyn BufRead>, Option<u64>)> {
    if args.listing.as_os_str() == "-" {
        return Ok((Box::new(BufReader::new(gridlog_text::decoded(io::stdin()))), None));
    }
    let file = File::open(&args.listing)?;
    let bytes = Some(file.metadata()?).filter(fs::Metadata::is_file).map(|it| it.len());
    Ok((Box::new(BufReader::with_capacity(1 << 20, gridlog_text::decoded(file))), bytes))
}

fn progress_bar(total_bytes: Option<u64>) -> anyhow::Result<ProgressBar> {
    let (bar, template) = match total_bytes {
        Some(total) => (ProgressBar::new(total), "{wide_bar} {percent}%  {msg}  {eta} left"),
        None => (ProgressBar::new_spinner(), "{spinner} {bytes}  {msg}"),
    };
    Ok(bar.with_style(ProgressStyle::with_template(template)?))
}

struct Import {
    sender: Sender,
    spreader: Spreader,
    packer: Packer,
    /// The directory that paths are below, without a slash at its end.
    into: String,
    /// Those known to exist.
    volumes: HashSet<String>,
    /// Every entry up to here has been packed or dropped.
    read: Position,
    /// The entries dropped since the last batch was sent.
    dropped: Vec<Dropped>,
}

impl Import {
    fn new(sender: Sender, spreader: Spreader, into: &str) -> Import {
        let (packer, into) = (Packer::new(""), into.into());
        Import {
            sender,
            spreader,
            packer,
            into,
            volumes: HashSet::new(),
            read: Position::default(),
            dropped: Vec::new(),
        }
    }

    async fn all(&mut self, listing: &mut Listing<impl BufRead>) -> anyhow::Result<()> {
        let mut path = String::new();
        let end = loop {
            path.clone_from(&self.into);
            let entry = match listing.next() {
                Ok(Some(Record::Entry(entry, extent))) => {
                    path.extend(["/", entry.name]);
                    Some((entry, extent))
                }
                Ok(Some(Record::Unsupported(name, reason))) => {
                    self.drop_entry([path.as_bytes(), b"/", name].concat(), reason);
                    None
                }
                // The top of the tree becomes the directory that it is imported into, unless that
                // is the root.
                Ok(Some(Record::Top(top, extent))) => {
                    (!path.is_empty() && top.mode.is_some()).then_some((top, extent))
                }
                Ok(None) => break Ok(()),
                Err(fault) => break Err(fault),
            };
            if let Some((entry, extent)) = entry {
                let mut reason = check_path(&path, entry.kind).err();
                if reason.is_none() {
                    self.add(&path, entry, extent).await?;
                    reason = listing.is_time_clamped().then_some(Reason::TimeOutOfRange);
                }
                if let Some(reason) = reason {
                    self.drop_entry(path.clone().into(), reason);
                }
            }
            self.read = listing.position();
            if self.dropped.len() >= MAX_UNREPORTED_DROPS {
                self.send_unfinished().await?;
            }
        };
        self.send_unfinished().await?;
        self.sender.flush().await?;
        end
    }

    fn drop_entry(&mut self, path: Vec<u8>, reason: Reason) {
        self.dropped.push(Dropped { path, reason });
    }

    async fn add(&mut self, path: &str, entry: NewEntry<'_>, extent: Extent) -> anyhow::Result<()> {
        let volume = &path[..1 + volume_of(path).len()];
        if volume != self.packer.volume() {
            let batch = self.packer.switch_to(volume);
            self.send(batch).await?;
            if self.volumes.insert(volume.into()) && volume != path {
                self.sender.make_volume(volume, NewEntry::directory(""), Extent::Partial).await?;
            }
        }
        if volume == path {
            self.dropped.extend(self.sender.make_volume(volume, entry, extent).await?);
        } else {
            let full = self.packer.push(path, entry, extent);
            let is_due = !full.is_empty() && self.spreader.is_due(volume, path);
            for batch in full {
                self.send(batch).await?;
            }
            if is_due {
                self.send_unfinished().await?;
                self.sender.flush().await?;
                self.spreader.declare(volume).await;
            }
        }
        Ok(())
    }

    async fn send_unfinished(&mut self) -> anyhow::Result<()> {
        let batch = self.packer.take();
        self.send(batch).await
    }

    async fn send(&mut self, batch: Batch) -> anyhow::Result<()> {
        let dropped = std::mem::take(&mut self.dropped);
        self.sender.send(Section { batch, dropped, end: self.read }).await
    }
}

fn check_path(path: &str, kind: Kind) -> Result<(), Reason> {
    let is_too_long =
        || path.len() > MAX_PATH_BYTES || path.split('/').any(|name| name.len() > MAX_NAME_BYTES);
    match Path::parse(path) {
        Ok(parsed) if kind != Kind::Directory && parsed.depth() <= 1 => Err(Reason::OutsideVolumes),
        Ok(_) => Ok(()),
        Err(_) if is_too_long() => Err(Reason::TooLong),
        Err(_) => Err(Reason::BadName),
    }
}
