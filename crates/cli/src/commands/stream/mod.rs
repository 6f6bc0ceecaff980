//! `gridlog stream`

mod append;
mod bench;
mod read;

use std::io::{self, Write};

use anyhow::bail;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use gridlog_client::Failure;
use gridlog_cluster::stock;
use gridlog_stream::{Cluster, Error, Info, Retention, Streams, WhenFull};
use serde_json::json;
use strum::VariantNames;

use crate::common::{ConfigPath, Timeout, say};
use crate::errors::{explain_failure, named};
use crate::session::with_client;

/// Append to streams and follow them, in a cluster made by `gridlog up --machine stream`
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
    #[command(flatten)]
    timeout: Timeout,
}

#[derive(clap::Subcommand)]
enum Order {
    Append(append::Args),
    Read(read::Args),
    /// Show where a stream begins and ends, and how much it keeps
    Info {
        name: String,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Drop a stream's oldest records for good. Later records keep their positions
    Trim {
        name: String,
        /// The first position to keep
        #[arg(long, value_name = "POSITION")]
        before: u64,
    },
    /// Set how much a stream keeps, and make it if it is new
    ///
    /// A new stream keeps 1 GiB, and then refuses appends. All that it keeps is in memory.
    #[command(group = clap::ArgGroup::new("retention").required(true).multiple(true))]
    Retain {
        name: String,
        /// The most that its records may take
        #[arg(long, value_name = "BYTES", group = "retention")]
        max_bytes: Option<u64>,
        /// Whether a full stream refuses appends, or trims its oldest records, read or not
        #[arg(long, group = "retention", value_parser = when_full())]
        when_full: Option<WhenFull>,
    },
    /// List streams in byte order, each with a tab and what `info` shows
    List {
        /// Only this stream, and those whose names begin with it and a `/`
        name: Option<String>,
        /// Print one JSON object a line
        #[arg(long)]
        json: bool,
    },
    /// Delete a stream and all its records for good
    ///
    /// If it is made again, its positions go on from where it ended.
    Delete {
        name: String,
        /// Only if it ends at this position
        #[arg(long, value_name = "POSITION")]
        if_end: Option<u64>,
    },
    /// Free the memory that deleted streams keep, and print how many there were
    ///
    /// No name gives out a position twice, so a new stream of the volume may then start above 0.
    Forget {
        /// The part of the streams' names before the first `/`
        #[arg(required_unless_present = "all", value_parser = volume)]
        volume: Option<String>,
        /// The deleted streams of every volume
        #[arg(long, conflicts_with = "volume")]
        all: bool,
    },
    Bench(bench::Args),
}

fn volume(name: &str) -> Result<String, &'static str> {
    let is_volume = !name.is_empty() && !name.contains('/');
    is_volume.then(|| name.into()).ok_or("a volume's name is not empty, and has no `/`")
}

fn when_full() -> impl TypedValueParser<Value = WhenFull> {
    PossibleValuesParser::new(WhenFull::VARIANTS).try_map(|name| name.parse::<WhenFull>())
}

/// Makes clients, and explains their errors.
struct Service {
    cluster: Cluster,
    timeout: Timeout,
}

impl Service {
    /// A client with a session and connections of its own.
    fn connect(&self) -> anyhow::Result<Streams> {
        Ok(Streams::new(self.timeout.client(&self.cluster))?)
    }

    fn explain(&self, error: Error) -> anyhow::Error {
        match error {
            Error::Failed(failure) => named(error.name(), explain_failure(failure, &self.cluster)),
            _ => named(error.name(), error.to_string()),
        }
    }

    fn with_client<T>(
        &self,
        work: impl AsyncFnOnce(&Streams) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        with_client(&self.timeout, &self.cluster, async |it| work(&Streams::new(it)?).await)
    }

    fn ask<T>(&self, ask: impl AsyncFnOnce(&Streams) -> Result<T, Error>) -> anyhow::Result<T> {
        self.with_client(async |it| ask(it).await.map_err(|error| self.explain(error)))
    }

    fn show(
        &self,
        as_json: bool,
        ask: impl AsyncFnOnce(&Streams) -> Result<Info, Error>,
    ) -> anyhow::Result<()> {
        Ok(say!("{}", describe(None, self.ask(ask)?, as_json))?)
    }
}

fn describe(name: Option<&str>, info: Info, as_json: bool) -> String {
    let Info { first, end, bytes, retention: Retention { max_bytes, when_full } } = info;
    if !as_json {
        let name = name.map(|name| format!("{name}\t")).unwrap_or_default();
        return format!(
            "{name}first={first} end={end} bytes={bytes} max_bytes={max_bytes} when_full={when_full}"
        );
    }
    let mut object = json!({"first": first, "end": end, "bytes": bytes, "max_bytes": max_bytes,
        "when_full": when_full.to_string()});
    if let Some(name) = name {
        object["name"] = name.into();
    }
    object.to_string()
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let service = Service { cluster: config.cluster_of(stock::STREAM)?, timeout: args.timeout };
    match args.order {
        Order::Append(args) => {
            service.with_client(async |it| append::run(args, it, &service).await)
        }
        Order::Read(args) => service.with_client(async |it| read::run(args, it, &service).await),
        Order::Info { name, json } => service.show(json, async |it| it.info(&name).await),
        Order::Trim { name, before } => {
            service.show(false, async |it| it.trim(&name, before).await)
        }
        Order::Retain { name, max_bytes, when_full } => {
            service.show(false, async |it| it.retain(&name, max_bytes, when_full).await)
        }
        Order::List { name, json } => {
            let streams = service.ask(async |it| it.list(&name.unwrap_or_default()).await)?;
            let lines = streams.iter().map(|(name, info)| describe(Some(name), *info, json) + "\n");
            Ok(io::stdout().write_all(lines.collect::<String>().as_bytes())?)
        }
        Order::Delete { name, if_end } => service.ask(async |it| it.delete(&name, if_end).await),
        Order::Forget { volume, .. } => service.with_client(async |it| {
            match it.forget_deleted(&volume.unwrap_or_default()).await {
                Ok(count) => Ok(say!("{count}")?),
                Err(error @ Error::Rejected(gridlog_stream::Rejection::Invalid)) => Err(named(
                    error.name(),
                    "this needs format 5: see `gridlog upgrade`".to_owned(),
                )),
                Err(Error::Failed(Failure::Unknown)) => {
                    bail!("a shard did not answer, so only a part may have been forgotten; run this again [unknown]")
                }
                Err(error) => Err(service.explain(error)),
            }
        }),
        Order::Bench(args) => bench::run(args, &service),
    }
}
