//! The commands that go through a whole tree: `export`, `find` and `du`.

mod pattern;
mod search;

use std::io::{self, BufWriter, Write};
use std::vec;

use anyhow::ensure;
use gridlog_client::{Cluster, Error, Namespace};
use gridlog_cluster::stock;
use gridlog_metadata::api::{Attributes, Details, FullEntry, Kind, Op};
use indicatif::HumanBytes;

use self::search::Search;
use super::import::write_record;
use crate::common::{ConfigPath, Timeout, eprintln};
use crate::session::with_client;
use crate::{errors, escape};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the path of every entry at or below a path
    ///
    /// Paths are escaped as `ls` escapes names.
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
    /// It has every entry's attributes, data and extended attributes. It has no IDs, versions, leases
    /// or quotas, and the tree may change while it is read: `backup` copies everything at one moment.
    Export(Top),
}

#[derive(clap::Args)]
pub struct Top {
    #[arg(default_value = "/", value_parser = super::files::path)]
    path: String,
    #[command(flatten)]
    timeout: Timeout,
}

pub fn run(command: Command, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster: Cluster = config.cluster_of(stock::METADATA)?;
    let (Command::Find { top, .. } | Command::Du { top, .. } | Command::Export(top)) = &command;
    let mut out = BufWriter::new(io::stdout());
    let outcome = with_client(&top.timeout, &cluster, async |client| {
        let walker = Walker { files: client.into(), cluster: &cluster };
        match &command {
            Command::Find { search, expression, .. } => {
                let search = search.and(expression)?;
                let print = |path: &str, found: &Attributes, _: &Details| {
                    let last_name = path.rsplit('/').next().unwrap_or_default();
                    match (search.matches(last_name, found.kind), search.zero) {
                        (false, _) => Ok(()),
                        (true, false) => writeln!(out, "{}", escape::line(path)),
                        (true, true) => write!(out, "{path}\0"),
                    }
                };
                walker.walk(&top.path, print).await
            }
            &Command::Du { human_readable, .. } => {
                walker.du(&top.path, human_readable, &mut out).await
            }
            Command::Export(_) => walker.export(&top.path, &mut out).await,
        }
    });
    outcome.and(Ok(out.flush()?))
}

struct Walker<'a> {
    files: Namespace,
    cluster: &'a Cluster,
}

/// A directory whose entries are being visited.
struct Level {
    path: String,
    unvisited: vec::IntoIter<FullEntry>,
    /// The name after which the next page starts, if there is another.
    after: Option<String>,
}

impl Walker<'_> {
    /// Visits each directory before its entries, and those in the order of their names. As find(1)
    /// does, it reports a directory that has gone meanwhile, goes on, and fails at the end.
    async fn walk(
        &self,
        top: &str,
        mut visit: impl FnMut(&str, &Attributes, &Details) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let level =
            |path| Level { path, unvisited: Default::default(), after: Some(String::new()) };
        let (found, details) =
            self.files.stat_full(top).await.map_err(|it| self.explain(it, top))?;
        visit(top, &found, &details)?;
        let mut levels = Vec::from_iter((found.kind == Kind::Directory).then(|| level(top.into())));
        let mut missed = 0;
        while let Some(Level { path, unvisited, after }) = levels.last_mut() {
            if let Some(FullEntry { name, attributes, details }) = unvisited.next() {
                let path = format!("{}/{name}", path.trim_end_matches('/'));
                visit(&path, &attributes, &details)?;
                levels.extend((attributes.kind == Kind::Directory).then(|| level(path)));
            } else if let Some(name) = after.take() {
                match self.files.list_full(path, Some(&name)).await {
                    Ok((entries, more)) => {
                        *after = entries.last().filter(|_| more).map(|last| last.name.clone());
                        *unvisited = entries.into_iter();
                    }
                    Err(error @ Error::Rejected(_)) => {
                        eprintln!("{}", self.explain(error, path));
                        missed += 1;
                    }
                    Err(error) => return Err(self.explain(error, path)),
                }
            } else {
                levels.pop();
            }
        }
        ensure!(missed == 0, "{missed} of the directories could not be read, as listed above");
        Ok(())
    }

    /// Paths are relative to `top`, or to its directory if it is not one.
    async fn export(&self, top: &str, out: &mut impl Write) -> anyhow::Result<()> {
        let write = |path: &str, found: &Attributes, details: &Details| {
            let relative = match found.kind {
                Kind::File | Kind::Symlink if path == top => top.rsplit('/').next(),
                _ => path[top.len()..].strip_prefix('/').or(Some(&path[top.len()..])),
            };
            match path {
                "/" => Ok(()),
                _ => write_record(relative.unwrap_or_default(), found, details, out),
            }
        };
        self.walk(top, write).await
    }

    async fn du(&self, top: &str, has_units: bool, out: &mut impl Write) -> anyhow::Result<()> {
        let (mut paths, mut more) =
            (Vec::from_iter((top != "/").then(|| top.to_owned())), top == "/");
        while more {
            let after = paths.last().map(|path| &path[1..]);
            let volumes;
            (volumes, more) =
                self.files.list(top, after).await.map_err(|it| self.explain(it, top))?;
            paths.extend(volumes.into_iter().map(|volume| format!("/{}", volume.name)));
        }
        for path in &paths {
            let (bytes, names) = self.usage(path).await.map_err(|it| self.explain(it, path))?;
            let bytes = if has_units { HumanBytes(bytes).to_string() } else { bytes.to_string() };
            writeln!(out, "{bytes}\t{names}\t{}", escape::line(path))?;
        }
        Ok(())
    }

    async fn usage(&self, path: &str) -> Result<(u64, u64), Error> {
        match self.files.stat(path).await? {
            Attributes { kind: Kind::Directory, .. } => {
                self.files.quota_get(path).await.map(|it| (it.used_bytes, it.used_names))
            }
            Attributes { size, .. } => Ok((size, 0)),
        }
    }

    fn explain(&self, error: Error, path: &str) -> anyhow::Error {
        errors::about(error, Op::List { path, after: None, limit: None }, self.cluster)
    }
}
