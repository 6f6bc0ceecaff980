use gridlog_gateway::{Gateway, Options};

use crate::common::{ConfigPath, ignore_hangups, interrupted, say};
use crate::logging::Logging;

/// The allocator keeps free memory for each thread, and a gateway's bound on memory must hold on a
/// machine of any size.
const MOST_THREADS: usize = 8;

/// Serve the metadata service or streams over gRPC, with reflection and health checks
///
/// A gateway keeps no state: run as many as you like, anywhere. It prints `ready HOST:PORT` once it
/// listens, and SIGTERM lets its calls finish. If the cluster uses TLS, so must its callers, and it
/// shows the certificate that `gridlog certs gateway` makes, or the one named by --as.
#[derive(clap::Args)]
pub struct Args {
    /// Port 0 takes any that is free
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:50051")]
    listen: String,
    /// Serve /metrics and /readyz here, over plain HTTP, and print `http HOST:PORT` as a second line
    #[arg(long, value_name = "HOST:PORT")]
    http_listen: Option<String>,
    /// Listen beyond loopback without TLS: anybody who can connect may then change every volume
    #[arg(long, env = "GRIDLOG_INSECURE", value_parser = clap::builder::BoolishValueParser::new())]
    insecure: bool,
    #[command(flatten)]
    logging: Logging,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let config = config.load()?;
    args.logging.start()?;
    let options =
        Options { listen: args.listen, http_listen: args.http_listen, insecure: args.insecure };
    crate::heap::avoid_huge_pages();
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    runtime.block_on(async {
        let stop = interrupted()?;
        ignore_hangups()?;
        let gateway = Gateway::bind(&config, &options).await?;
        // Its output may go to a log on a full disk.
        _ = say!("ready {}", gateway.address());
        if let Some(address) = gateway.http_address() {
            _ = say!("http {address}");
        }
        Ok(gateway.serve(stop).await?)
    })
}
