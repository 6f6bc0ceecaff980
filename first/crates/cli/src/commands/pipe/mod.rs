mod answer;
mod request;

use std::io::{self, BufRead, Read};

use gridlog_client::{Cluster, Namespace};
use gridlog_cluster::Machine;
use serde_json::Value;

use self::request::Line;
use crate::common::{ConfigPath, Timeout, say};
use crate::errors;

/// Far more than any request needs.
const MAX_LINE_BYTES: usize = 1 << 20;

/// Serve scripts: one JSON request a line in, one JSON answer a line out
///
/// Each request is finished, and its answer flushed, before the next begins.
#[derive(clap::Args)]
#[command(after_long_help = HELP)]
pub struct Args {
    #[command(flatten)]
    timeout: Timeout,
}

const HELP: &str = r#"Example:
  {"op":"mkdir","path":"/acme"}              {"ok":true,"id":2}
  {"op":"create","path":"/acme/a","size":7}  {"ok":true,"id":3}
  {"op":"create","path":"/acme/a"}           {"ok":false,"error":"exists","message":"..."}

Operations, and their fields (? is optional):
  mkdir          path mode? owner?
  create         path size? mode? owner?
  set_attr       path size? mode? owner? if_version? token?
  delete         path if_version? token?
  rename         from to replace? token? to_token?
  stat           path
  list           path after? limit?
  lease_acquire  path ttl_ms
  lease_renew    path token ttl_ms?
  lease_release  path token
  quota_set      path names? bytes?
  quota_get      path
  open_session   gives a `client`. A write with `client` and `seq` (from 1) runs at most once,
                 and a repeat from any process gets the first answer

After the errors `unknown` and `session_expired` a write may have happened, once.
After any other it has not."#;

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster = config.cluster_of(Machine::Metadata)?;
    // The client has a thread of its own, to keep its session alive while this one waits for input.
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let namespace = Namespace::from(runtime.block_on(async { args.timeout.client(&cluster) }));
    let (mut input, mut line) = (io::stdin().lock(), Vec::new());
    while read_line(&mut input, &mut line)? {
        let answer = match Line::parse(&line) {
            _ if line.len() > MAX_LINE_BYTES => {
                answer::error("invalid", "the line is over 1 MiB long")
            }
            Ok(line) => runtime.block_on(serve(&line, &namespace, &cluster)),
            Err(fault) => answer::error("invalid", &fault),
        };
        say!("{answer}")?;
    }
    runtime.shutdown_background();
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

async fn serve(line: &Line, namespace: &Namespace, cluster: &Cluster) -> Value {
    let Some(op) = line.request.op() else {
        return match namespace.client().open_session().await {
            Ok(client) => answer::session(client),
            Err(failure) => answer::error(
                &errors::code(failure.into()),
                &errors::explain_failure(failure, cluster),
            ),
        };
    };
    match namespace.execute_as(line.identity, op).await {
        Ok(answer) => answer::of(answer),
        Err(error) => answer::error(&errors::code(error), &errors::explain(error, op, cluster)),
    }
}
