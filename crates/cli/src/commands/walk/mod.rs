//! The commands that go through a whole tree: `export`, `find` and `du`.

mod checked;
mod pattern;
mod renames;
mod search;
mod walker;

use std::cell::Cell;
use std::io::{self, BufWriter, Write};

use anyhow::ensure;
use gridlog_client::{Cluster, Error, Namespace};
use gridlog_cluster::stock;
use gridlog_metadata::api::{Attributes, FullEntry, Kind};
use gridlog_program::moment::Moment;
use indicatif::HumanBytes;

use self::search::Search;
use self::walker::{Found, Tree, Walker};
use super::import::write_record;
use super::past::{PastTree, out_of_reach};
use crate::common::{ConfigPath, Timeout, block_on, eprintln};
use crate::escape;
use crate::session::with_client;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the path of every entry at or below a path
    ///
    /// Paths are escaped as `ls` escapes names. Renames during the search count as they do for `export`.
    Find {
        #[command(flatten)]
        top: Top,
        #[command(flatten)]
        search: Search,
        /// The same options as find(1) spells them: -name, -type and -print0. They come last
        #[arg(allow_hyphen_values = true)]
        expression: Vec<String>,
    },
    /// Show the bytes and the number of entries below a directory, or in each volume
    ///
    /// The numbers are exact, and take no longer for a large directory.
    #[command(disable_help_flag = true)]
    Du {
        #[command(flatten)]
        top: Top,
        /// Show the bytes with a unit, as in 1.50 GiB
        #[arg(short, long)]
        human_readable: bool,
        /// Print help
        #[arg(long, action = clap::ArgAction::HelpLong)]
        help: Option<bool>,
    },
    /// Write a tree to standard output, as a listing that `import` reads
    ///
    /// It has every entry's attributes, data and extended attributes. It has no versions, leases
    /// or quotas. Each file that stays in the tree is listed once, at the path that it had at the start.
    /// If that is in doubt, as when a directory is renamed meanwhile, it says so and exits with status 1.
    /// Only a listing with --from is of one moment.
    #[command(mut_group("Moment", |group| group.requires("from")))]
    Export {
        #[command(flatten)]
        top: Top,
        /// List the tree as a backup or an archive has it, and ask no cluster. This needs the memory of
        /// one shard and of the volume, or for `/` of all shards
        #[arg(long, value_name = "PLACE")]
        from: Option<String>,
        #[command(flatten)]
        moment: Moment,
        /// Write every record as JSON, with the entry's ID. An import gives new IDs all the same
        #[arg(long)]
        ids: bool,
    },
}

#[derive(clap::Args)]
pub struct Top {
    #[arg(default_value = "/", value_parser = super::files::path)]
    path: String,
    #[command(flatten)]
    timeout: Timeout,
}

pub fn run(command: Command, config: &ConfigPath) -> anyhow::Result<()> {
    if let Command::Export { top, from: Some(from), moment, ids } = &command {
        let past = block_on(PastTree::open(from, moment, &top.path))?;
        let mut out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
        let export = Export::new(&top.path, *ids);
        let unread = past.walk(&top.path, &mut |path, FullEntry { attributes, details, .. }| {
            Ok(export.write(&Found { path: path.into(), attributes, details }, &mut out)?)
        })?;
        export.end(out)?;
        unread.iter().for_each(|path| eprintln!("{}", out_of_reach(path)));
        ensure!(
            unread.is_empty(),
            "{} of the directories could not be read, as listed above",
            unread.len()
        );
        return Ok(());
    }
    let cluster: Cluster = config.cluster_of(stock::METADATA)?;
    let (Command::Find { top, .. } | Command::Du { top, .. } | Command::Export { top, .. }) =
        &command;
    with_client(&top.timeout, &cluster, async |client| {
        let tree = Tree { files: &client.into(), cluster: &cluster, top: &top.path };
        let mut walker = Walker::new(tree);
        let walk = async || walker.next().await;
        match &command {
            Command::Find { search, expression, .. } => {
                let search = search.and(expression)?;
                checked::print(tree, walk, &|found, out| write_match(&search, found, out)).await
            }
            &Command::Du { human_readable, .. } => du(tree, human_readable).await,
            &Command::Export { ids, .. } => {
                let export = Export::new(tree.top, ids);
                let outcome = checked::print(tree, walk, &|it, out| export.write(it, out)).await;
                let ended = if walker.has_ended() { export.end(io::stdout()) } else { Ok(()) };
                outcome.and(ended.map_err(Into::into))
            }
        }
    })
}

fn write_match(search: &Search, found: &Found, out: &mut impl Write) -> io::Result<()> {
    let (path, last_name) = (&found.path, found.path.rsplit('/').next().unwrap_or_default());
    match (search.matches(last_name, found.attributes.kind), search.zero) {
        (false, _) => Ok(()),
        (true, false) => writeln!(out, "{}", escape::line(path)),
        (true, true) => write!(out, "{path}\0"),
    }
}

/// Writes a listing. A record gets its NUL only when the next begins or the walk has ended, so that `import`
/// refuses what an export left when it failed.
struct Export<'a> {
    top: &'a str,
    has_ids: bool,
    has_open_record: Cell<bool>,
}

impl Export<'_> {
    fn new(top: &str, has_ids: bool) -> Export<'_> {
        Export { top, has_ids, has_open_record: Cell::new(false) }
    }

    /// Paths are relative to the top, or to its directory if it is not one.
    fn write(&self, found: &Found, out: &mut impl Write) -> io::Result<()> {
        let (Found { path, attributes, details }, top) = (found, self.top);
        let relative = match attributes.kind {
            _ if path == "/" => return Ok(()),
            Kind::File | Kind::Symlink if path == top => top.rsplit('/').next(),
            _ => path[top.len()..].strip_prefix('/').or(Some(&path[top.len()..])),
        };
        if self.has_open_record.replace(true) {
            out.write_all(b"\0")?;
        }
        write_record(relative.unwrap_or_default(), attributes, details, self.has_ids, out)
    }

    fn end(self, mut out: impl Write) -> io::Result<()> {
        if self.has_open_record.get() {
            out.write_all(b"\0")?;
        }
        out.flush()
    }
}

async fn du(tree: Tree<'_>, has_units: bool) -> anyhow::Result<()> {
    let Tree { files, top, .. } = tree;
    let (mut paths, mut more) = (Vec::from_iter((top != "/").then(|| top.to_owned())), top == "/");
    while more {
        let after = paths.last().map(|path| &path[1..]);
        let volumes;
        (volumes, more) = files.list(top, after).await.map_err(|it| tree.explain(it, top))?;
        paths.extend(volumes.into_iter().map(|volume| format!("/{}", volume.name)));
    }
    let mut out = BufWriter::new(io::stdout());
    for path in &paths {
        let (bytes, names) = usage(files, path).await.map_err(|it| tree.explain(it, path))?;
        let bytes = if has_units { HumanBytes(bytes).to_string() } else { bytes.to_string() };
        writeln!(out, "{bytes}\t{names}\t{}", escape::line(path))?;
    }
    Ok(out.flush()?)
}

async fn usage(files: &Namespace, path: &str) -> Result<(u64, u64), Error> {
    match files.stat(path).await? {
        Attributes { kind: Kind::Directory, .. } => {
            files.quota_get(path).await.map(|it| (it.used_bytes, it.used_names))
        }
        Attributes { size, .. } => Ok((size, 0)),
    }
}
