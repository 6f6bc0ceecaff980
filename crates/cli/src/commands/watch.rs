use std::io::{self, BufWriter, Write};
use std::pin::pin;

use anyhow::{anyhow, bail};
use gridlog_client::{
    Change, Cluster, Error, Event, Failure, Namespace, Watch, WatchError, Written,
};
use gridlog_cluster::stock;
use gridlog_protocol::Position;
use serde_json::{Map, Value, json};

use super::files::without_last_slash;
use crate::common::{ConfigPath, Timeout, block_on, eprintln};
use crate::errors::explain_failure;
use crate::signals::interrupted;
use crate::{escape, json};

/// Print the changes at or below a path as they are committed, in log order
///
/// Each line begins with a position. Give the last one that you have dealt with to --from, and the
/// watch resumes with no gap and no repeat. Once it has a position it waits out outages, and runs
/// until it is interrupted.
/// Spaces, backslashes and control characters in a path are escaped, and bash's `printf %b` restores them.
#[derive(clap::Args)]
pub struct Args {
    /// It need not exist. `/` watches every volume
    path: String,
    /// Begin after this position [default: now]
    #[arg(long, value_name = "POSITION")]
    from: Option<u64>,
    /// Stop after this many changes, and fail if interrupted before
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// One JSON object a line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    timeout: Timeout,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster: Cluster = config.cluster_of(stock::METADATA)?;
    block_on(async {
        let mut interrupted = pin!(interrupted()?);
        let files = Namespace::from(args.timeout.client(&cluster));
        let opening = async {
            loop {
                match files.watch(without_last_slash(&args.path), args.from.map(Position)).await {
                    // Without a position, a late start would miss changes without a word.
                    Err(error) if is_outage(&error) && args.from.is_some() => {
                        eprintln!("still trying: {}", explain(error, &cluster));
                    }
                    outcome => return outcome,
                }
            }
        };
        let mut watch = tokio::select! {
            opened = opening => opened.map_err(|error| explain(error, &cluster))?,
            () = &mut interrupted => return on_interrupt(&args),
        };
        eprintln!("watching {} after position {}", args.path, watch.position());
        let mut out = BufWriter::new(io::stdout());
        let ending = tokio::select! {
            outcome = follow(&mut watch, &args, &cluster, &mut out) => Ok(outcome?),
            () = interrupted => on_interrupt(&args),
        };
        out.flush()?;
        eprintln!("resume with --from {}", watch.position());
        ending
    })
}

fn is_outage(error: &WatchError) -> bool {
    matches!(error, WatchError::Failed(Failure::Unavailable | Failure::Overloaded))
}

/// A signal is how a watch without a count is meant to end.
fn on_interrupt(args: &Args) -> anyhow::Result<()> {
    args.count.map_or(Ok(()), |count| bail!("interrupted before {count} changes had come"))
}

async fn follow(
    watch: &mut Watch,
    args: &Args,
    cluster: &Cluster,
    out: &mut impl Write,
) -> anyhow::Result<()> {
    let mut printed = 0;
    while args.count != Some(printed) {
        match watch.next().await {
            Ok(event) => {
                writeln!(out, "{}", line(event, args.json))?;
                printed += 1;
            }
            Err(error) if is_outage(&error) => {
                eprintln!("still trying: {}", explain(error, cluster));
            }
            Err(error) => bail!(explain(error, cluster)),
        }
        if !watch.has_unread() {
            out.flush()?;
        }
    }
    Ok(())
}

fn line(Event { position, change, written }: Event, as_json: bool) -> String {
    let fields = fields_of(&change, &written);
    if as_json {
        let all = [("position".to_owned(), json!(position))].into_iter().chain(fields);
        return Value::Object(all.collect()).to_string();
    }
    format!("{position} {}", words(&fields))
}

fn fields_of(change: &Change, written: &Written) -> Map<String, Value> {
    let Value::Object(tagged) = json!(change) else { unreachable!("a change has fields") };
    let Some((op, Value::Object(own))) = tagged.into_iter().next() else {
        unreachable!("a change has fields")
    };
    let mut fields = Map::from_iter([("op".to_owned(), json!(op))].into_iter().chain(own));
    fields.extend(written_fields(change, written));
    if let Change::Txn { steps, .. } = change {
        fields["steps"] = steps.iter().map(|(step, written)| fields_of(step, written)).collect();
    }
    fields.retain(|_, value| !value.is_null());
    fields
}

fn words(fields: &Map<String, Value>) -> String {
    let rest = fields.iter().map(|(name, value)| match (name.as_str(), value) {
        ("op" | "dropped_id" | "entry" | "exchanged", _) => String::new(),
        ("path", Value::String(path)) => format!(" {}", escape::word(path)),
        ("from" | "to" | "target", Value::String(path)) => {
            format!(" {name} {}", escape::word(path))
        }
        ("steps", Value::Array(steps)) => steps
            .iter()
            .filter_map(Value::as_object)
            .flat_map(|it| [" ; ".into(), words(it)])
            .collect(),
        (_, Value::String(base64)) => format!(" {name}={base64}"),
        _ => format!(" {name}={}", escape::word(value.to_string())),
    });
    format!("{}{}", fields["op"].as_str().unwrap_or_default(), rest.collect::<String>())
}

/// What was not written is `null`.
fn written_fields(change: &Change, written: &Written) -> [(String, Value); 7] {
    let Written { group, mtime_ms, data, xattrs, aftermath } = written;
    let data = match change {
        Change::Symlink { .. } => ("target", json!(data.as_deref().map(String::from_utf8_lossy))),
        _ => ("data", json!(data.as_deref().map(json::bytes))),
    };
    let values = xattrs.iter().map(|(name, value)| (name, value.as_deref().map(json::bytes)));
    let xattrs = if xattrs.is_empty() { Value::Null } else { values.collect() };
    [
        ("group", json!(group)),
        ("mtime_ms", json!(mtime_ms)),
        data,
        ("xattrs", xattrs),
        ("dropped_id", json!(aftermath.dropped_id)),
        ("entry", json!(aftermath.entry)),
        ("exchanged", json!(aftermath.exchanged)),
    ]
    .map(|(name, value)| (name.into(), value))
}

fn explain(error: WatchError, cluster: &Cluster) -> anyhow::Error {
    match error {
        WatchError::Failed(failure) => {
            anyhow!("{}: {}", Error::Failed(failure).name(), explain_failure(failure, cluster))
        }
        WatchError::Trimmed { .. } => anyhow!("trimmed: {error}"),
        WatchError::InvalidPath => {
            anyhow!("invalid: {error}: {}", gridlog_metadata::api::PATH_RULES)
        }
        WatchError::Future { .. } => anyhow!("invalid: {error}"),
        WatchError::Unreadable => error.into(),
    }
}
