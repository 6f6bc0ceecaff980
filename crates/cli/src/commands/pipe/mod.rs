mod answer;
mod overlap;
mod path_locks;
mod request;

use std::io::{self, BufRead, Read};

use gridlog_client::{Cluster, Error, Failure, Identity, Namespace};
use gridlog_cluster::stock;
use gridlog_metadata::api::Answer;
use serde_json::Value;
use tokio::runtime::Runtime;

use self::request::Line;
use crate::common::{ConfigPath, Timeout, say};
use crate::errors;

/// Far more than any request needs.
const MAX_LINE_BYTES: usize = 1 << 20;
/// With many lines in flight, these parse and answer as fast as one thread can start and print.
const MOST_THREADS: usize = 4;

/// Serve scripts: one JSON request a line in, one JSON answer a line out
///
/// Each request is finished, and its answer flushed, before the next begins, unless you give --in-flight.
#[derive(clap::Args)]
#[command(after_long_help = HELP)]
pub struct Args {
    /// Work on up to this many lines at once, at most 1024
    ///
    /// Answers still come in the order of the input. A line waits for an earlier one if either is a
    /// write and the path of one is at or below that of the other. Other lines may take effect in
    /// any order, which decides their IDs, and which of them a nearly full quota refuses.
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=Identity::REMEMBERED))]
    in_flight: u64,
    #[command(flatten)]
    timeout: Timeout,
}

const HELP: &str = r#"Example:
  {"op":"mkdir","path":"/acme"}              {"ok":true,"id":2,"version":2}
  {"op":"create","path":"/acme/a","size":7}  {"ok":true,"id":3,"version":3}
  {"op":"create","path":"/acme/a"}           {"ok":false,"error":"exists","message":"..."}

Operations, and their fields (? is optional):
  mkdir          path parents? data? ATTRIBUTES
  create         path size? data? ATTRIBUTES
  symlink        path target ATTRIBUTES
  set_attr       path size? data? ATTRIBUTES if_id? if_version? token? id?
  delete         path recursive? permanent? lease_tokens? break_leases? if_id? if_version? token?
  rename         from to replace? exchange? if_id? if_version? token? to_if_id? to_if_version? to_token?
  stat           path full?
  list           path after? limit? full?
  scan           path start? prefix? limit? full?   lists all below `path`. Unless `next` is null, go on from there
  lease_acquire  path ttl_ms if_id?
  lease_renew    path token ttl_ms? if_id? id?
  lease_release  path token if_id? id?
  quota_set      path names? bytes? if_id?
  quota_get      path
  txn            ops: up to 64 writes and checks in one volume. All take effect at once, and it gives
                 their `results`; or none does, and it gives the first `error` with its `index`
  check          path if_id? if_version? token? absent?   (only in a txn)
  trash_set      path keep_s
  trash_list     path after? limit?
  undelete       id to
  collect_set    path on overwrites? force?
  collect_list   path min_age_s? after? limit?   gives dead files and a `receipt`, which is the next `after`
  collect_forget path receipt   gives `forgotten`, which is false if a part of the page had gone
  open_session   gives a `client`. A write with `client` and `seq` (from 1) runs at most once,
                 and a repeat from any process gets the first answer, for the newest 1,024 writes
  settle         succeeds once no earlier write without `client` and `seq` can still run

ATTRIBUTES are mode? owner? group? mtime_ms? xattrs?. `data` is up to 4 KiB, in base64. `xattrs` is an
object from names to values in base64, and `null` removes a name. `full` shows them and a link's `target`.
With `id` and `token`, a write reaches that leased file even after renames. A guard, a token,
`id`, `client` or `seq` that is `null` is `invalid`: leave the field out to do without it.

After the errors `unknown` and `session_expired` a write may have happened, once, or may yet:
`settle`, and then read to find out. After any other error it has not happened, and never will.
A write with `client` and `seq` may be a repeat, so it gets `unknown`
in place of `unavailable` and `overloaded`: send it again. `invalid` and `denied` speak only of
the line that they answer."#;

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster: Cluster = config.cluster_of(stock::METADATA)?;
    // The client has a thread of its own, to keep its session alive while this one waits for input.
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = cores.min(MOST_THREADS).min(args.in_flight as usize);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let namespace = Namespace::from(runtime.block_on(async { args.timeout.client(&cluster) }));
    let outcome = match args.in_flight as usize {
        1 => serve_input(&runtime, &namespace, &cluster),
        most => runtime.block_on(overlap::serve_input(most, namespace.clone(), cluster)),
    };
    // Sessions from `open_session` stay open, since other processes may be using them.
    runtime.block_on(namespace.client().close());
    runtime.shutdown_background();
    Ok(outcome?)
}

fn serve_input(runtime: &Runtime, namespace: &Namespace, cluster: &Cluster) -> io::Result<()> {
    let (mut input, mut line) = (io::stdin().lock(), Vec::new());
    while read_line(&mut input, &mut line)? {
        let answer = match parse(&line) {
            Ok(line) => runtime.block_on(serve(&line, namespace, cluster)),
            Err(refusal) => refusal,
        };
        say!("{answer}")?;
    }
    Ok(())
}

/// Returns false at the end of the input. Of a line that is too long, it keeps enough to show that.
fn read_line(input: &mut impl BufRead, line: &mut Vec<u8>) -> io::Result<bool> {
    line.clear();
    input.take(MAX_LINE_BYTES as u64 + 1).read_until(b'\n', line)?;
    if line.len() > MAX_LINE_BYTES && !line.ends_with(b"\n") {
        input.skip_until(b'\n')?;
    }
    Ok(!line.is_empty())
}

/// The error is the line's answer.
fn parse(line: &[u8]) -> Result<Line, Value> {
    if line.len() > MAX_LINE_BYTES {
        return Err(answer::error("invalid", "the line is over 1 MiB long"));
    }
    Line::parse(line).map_err(|fault| answer::error("invalid", &fault))
}

async fn serve(line: &Line, namespace: &Namespace, cluster: &Cluster) -> Value {
    let Some(op) = line.op() else {
        let outcome = match line.is_settle() {
            true => namespace.client().settle().await.map(|()| answer::of(Answer::Done)),
            false => namespace.client().open_session().await.map(answer::session),
        };
        return outcome.unwrap_or_else(|failure| {
            answer::error(failure.into(), &errors::explain_failure(failure, cluster))
        });
    };
    match namespace.execute_as(line.identity, op).await {
        Ok(Answer::Txn(Err(step))) => answer::refused_step(op, step),
        Ok(answer) => answer::of(answer),
        Err(Error::Failed(failure))
            if line.identity.is_some()
                && !op.is_read()
                && let Some(why) = obstacle(failure) =>
        {
            let message = format!(
                "{why}, so it is not known whether a write with this `client` and `seq` has \
                 happened: send it again to find out"
            );
            answer::error(Failure::Unknown.into(), &message)
        }
        Err(error) => answer::error(error.name(), &errors::explain(error, op, cluster)),
    }
}

/// What kept a write from reaching its session's stored answers. Such a failure is definite for one
/// call, but an earlier call with the same identity may have run.
fn obstacle(failure: Failure) -> Option<&'static str> {
    match failure {
        Failure::Unavailable => Some("the cluster is unavailable"),
        Failure::OtherCluster => Some("another cluster answers at this cluster's addresses"),
        Failure::Overloaded => Some("the cluster is overloaded"),
        Failure::TooManyResults => Some("these credentials have too many uncollected results"),
        Failure::TooManySessions => Some("these credentials have too many open sessions"),
        Failure::Invalid
        | Failure::Denied
        | Failure::Unknown
        | Failure::SessionExpired
        | Failure::ImportTooWide => None,
    }
}
