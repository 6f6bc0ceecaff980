//! `gridlog stream read`

use std::io::{self, Write};
use std::pin::pin;

use base64::prelude::{BASE64_STANDARD, Engine};
use gridlog_stream::{Error, Failure, Page, Streams};

use super::Service;
use crate::common::eprintln;
use crate::signals::interrupted;

/// Print a position, a tab and the record on each line
///
/// It stops where the stream ended when it began. A record is printed as it is, except that a line
/// feed in it is shown as \n.
#[derive(clap::Args)]
pub struct Args {
    name: String,
    /// The first position to print [default: the oldest that is kept]
    #[arg(long, value_name = "POSITION")]
    from: Option<u64>,
    /// Go on printing records as they are appended, until SIGINT or SIGTERM. The stream need not exist yet
    #[arg(long, short)]
    follow: bool,
    /// Stop after this many records
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    count: Option<u64>,
    /// Print each record in base64, which shows any bytes exactly
    #[arg(long)]
    base64: bool,
}

pub async fn run(args: Args, streams: &Streams, service: &Service) -> anyhow::Result<()> {
    let mut left = args.count.unwrap_or(u64::MAX);
    if args.follow {
        return follow(&args, left, streams, service).await;
    }
    let (mut from, mut end) = (args.from, u64::MAX);
    while left > 0 {
        let page = streams.read(&args.name, from).await.map_err(|it| service.explain(it))?;
        // Positions jump at a restore, so the distance to the end is only a bound on the count.
        end = end.min(page.end);
        left = left.min(end.saturating_sub(page.positions.start));
        left -= print(&page, left, args.base64)?;
        from = Some(page.positions.end);
    }
    Ok(())
}

async fn follow(
    args: &Args,
    mut left: u64,
    streams: &Streams,
    service: &Service,
) -> anyhow::Result<()> {
    let (mut follower, mut interrupted) =
        (streams.follow(&args.name, args.from), pin!(interrupted()?));
    while left > 0 {
        let next = tokio::select! {
            next = follower.next() => next,
            () = &mut interrupted => break,
        };
        match next {
            Ok(page) => left -= print(&page, left, args.base64)?,
            Err(error @ Error::Failed(Failure::Unavailable | Failure::Overloaded)) => {
                eprintln!("still trying: {}", service.explain(error));
            }
            Err(error) => return Err(service.explain(error)),
        }
    }
    if left > 0 {
        follower.position().inspect(|next| eprintln!("resume with --from {next}"));
        anyhow::ensure!(args.count.is_none(), "interrupted with {left} records still to come");
    }
    Ok(())
}

/// Prints at most `most` records, and returns how many it has printed.
fn print(page: &Page, most: u64, as_base64: bool) -> io::Result<u64> {
    let (mut text, count) = (Vec::new(), most.min(page.positions.end - page.positions.start));
    for (position, record) in page.records().take(count as usize) {
        write!(text, "{position}\t")?;
        match record {
            _ if as_base64 => text.extend(BASE64_STANDARD.encode(record).into_bytes()),
            _ if !record.contains(&b'\n') => text.extend_from_slice(record),
            _ => text.extend(record.split(|&it| it == b'\n').collect::<Vec<_>>().join(&b"\\n"[..])),
        }
        text.push(b'\n');
    }
    io::stdout().write_all(&text).map(|()| count)
}
