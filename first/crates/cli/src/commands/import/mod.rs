mod bookmark;
mod listing;
mod packer;
mod sender;

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use gridlog_client::Namespace;
use gridlog_cluster::Machine;
use gridlog_metadata::api::{Kind, MAX_PATH_BYTES, volume_of};
use gridlog_metadata::{NewEntry, Path};
use indicatif::{ProgressBar, ProgressStyle};

use self::bookmark::{Bookmark, Position};
use self::listing::Line;
use self::packer::Packer;
use self::sender::Sender;
use crate::common::{ConfigPath, say, seconds};
use crate::errors::PATH_RULES;

const MAX_LINE_BYTES: u64 = 2 * MAX_PATH_BYTES as u64;

/// Load an existing namespace from a listing, thousands of entries to a command
///
/// Missing volumes and directories are made, and a name that exists is left as it is. If it is
/// stopped, run it again: it goes on from where it was, by LISTING.progress. It is fastest when
/// each directory's entries are together, as `find` prints them.
#[derive(clap::Args)]
#[command(after_long_help = HELP)]
pub struct Args {
    /// The listing, or - for standard input
    listing: PathBuf,
    /// The directory that the listing's paths are below
    #[arg(long, value_name = "PATH", default_value = "/", value_parser = super::files::path)]
    into: String,
    /// How long to retry each command
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    timeout: Duration,
}

const HELP: &str = r"Each line of the listing is one of:
  /PATH                            an empty file
  /PATH/                           a directory
  KIND SIZE MODE OWNER MTIME PATH  KIND is f or d (others are passed over), MODE is octal,
                                   and MTIME is in seconds since 1970

Example:
  find /srv/acme -printf '%y %s %m %U %T@ %P\n' > acme.list
  gridlog import acme.list --into /acme";

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster = config.cluster_of(Machine::Metadata)?;
    let bookmark = Bookmark::beside(&args.listing, config.load()?.cluster, &args.into);
    let start = bookmark.as_ref().and_then(Bookmark::load).unwrap_or_default();
    let input =
        open(&args, start).with_context(|| format!("cannot read {}", args.listing.display()))?;
    let bar = progress_bar(bookmark.as_ref().map(Bookmark::listing_bytes), start)?;

    // The client has a thread of its own, because this one blocks on the listing.
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let client = runtime.block_on(async { cluster.client() }).with_timeout(args.timeout);
    let mut import = Import {
        sender: Sender::new(Namespace::from(client), bookmark, bar, start),
        packer: Packer::new(""),
        volumes: HashSet::new(),
        read: start,
        unsupported: 0,
    };
    let began = Instant::now();
    let outcome = runtime.block_on(import.all(input, args.into.trim_end_matches('/')));
    let created = import.sender.finish(outcome.is_ok());
    outcome.map_err(|error| {
        anyhow!("{error:#}; what came before is kept, so run it again to go on")
    })?;
    if import.unsupported > 0 {
        eprintln!(
            "passed over {} entries that are neither files nor directories",
            import.unsupported
        );
    }
    let (lines, took) = (import.read.lines - start.lines, began.elapsed().as_secs_f64());
    Ok(say!("read {lines} lines and created {created} entries in {took:.1} s")?)
}

fn open(args: &Args, start: Position) -> io::Result<Box<dyn BufRead>> {
    if args.listing.as_os_str() == "-" {
        return Ok(Box::new(io::stdin().lock()));
    }
    let mut file = File::open(&args.listing)?;
    if start.bytes > 0 {
        eprintln!("resuming after line {}", start.lines);
        file.seek(SeekFrom::Start(start.bytes))?;
    }
    Ok(Box::new(BufReader::with_capacity(1 << 20, file)))
}

fn progress_bar(total_bytes: Option<u64>, start: Position) -> anyhow::Result<ProgressBar> {
    let (bar, template) = match total_bytes {
        Some(total) => (ProgressBar::new(total), "{wide_bar} {percent}%  {msg}  {eta} left"),
        None => (ProgressBar::new_spinner(), "{spinner} {bytes}  {msg}"),
    };
    Ok(bar.with_style(ProgressStyle::with_template(template)?).with_position(start.bytes))
}

struct Import {
    sender: Sender,
    packer: Packer,
    /// Those known to exist.
    volumes: HashSet<String>,
    /// All of the listing up to here has been packed.
    read: Position,
    unsupported: u64,
}

impl Import {
    async fn all(&mut self, mut input: impl BufRead, into: &str) -> anyhow::Result<()> {
        let (mut line, mut path) = (Vec::new(), String::new());
        while (&mut input).take(MAX_LINE_BYTES).read_until(b'\n', &mut line)? > 0 {
            match locate(&line, into, &mut path) {
                Ok(Line::Entry(entry)) => self.add(&path, entry).await?,
                Ok(Line::Unsupported) => self.unsupported += 1,
                Ok(Line::Nothing) => {}
                Err(fault) => {
                    self.flush().await?;
                    return Err(fault.context(format!("line {}", self.read.lines + 1)));
                }
            }
            self.read =
                Position { lines: self.read.lines + 1, bytes: self.read.bytes + line.len() as u64 };
            line.clear();
        }
        self.flush().await
    }

    async fn add(&mut self, path: &str, entry: NewEntry<'_>) -> anyhow::Result<()> {
        let volume = &path[..1 + volume_of(path).len()];
        if volume != self.packer.volume() {
            self.sender.send(self.packer.switch_to(volume), self.read).await?;
            if self.volumes.insert(volume.into()) {
                let attributes = if volume == path { entry } else { NewEntry::directory("") };
                self.sender.make_volume(volume, attributes).await?;
            }
        }
        if volume != path {
            for batch in self.packer.push(path, entry) {
                self.sender.send(batch, self.read).await?;
            }
        }
        Ok(())
    }

    async fn flush(&mut self) -> anyhow::Result<()> {
        self.sender.send(self.packer.take(), self.read).await?;
        self.sender.settle(0).await
    }
}

/// Parses a line, and leaves the whole path of its entry in `path`.
fn locate<'a>(line: &'a [u8], into: &str, path: &mut String) -> anyhow::Result<Line<'a>> {
    ensure!((line.len() as u64) < MAX_LINE_BYTES, "it is too long: {PATH_RULES}");
    let line = listing::parse(line).map_err(|fault| anyhow!(fault))?;
    if let Line::Entry(entry) = &line {
        path.clear();
        path.extend([into, "/", entry.name]);
        let parsed =
            Path::parse(path).map_err(|_| anyhow!("{path:?} is not a path: {PATH_RULES}"))?;
        ensure!(
            entry.kind == Kind::Directory || parsed.depth() > 1,
            "the file {path} is not inside a volume; name one with --into"
        );
    }
    Ok(line)
}
