//! Publishes a file under a lease. With `gridlog up` running:
//!
//! ```text
//! cargo run -p gridlog-client --example files -- gridlog-data/cluster.toml
//! ```

use std::time::Duration;

use gridlog_client::{Cluster, Error, Namespace};
use gridlog_metadata::api::{self, Op};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let config = std::env::args().nth(1).ok_or("name a cluster.toml")?;
    let files = Namespace::from(Cluster::load(config)?.client());

    match files.mkdir("/example").await {
        Ok(_) | Err(Error::Rejected(api::Error::Exists)) => {}
        Err(error) => return Err(error.into()),
    }

    // The library retries through failures, and each write runs at most once.
    let draft = format!("/example/draft-{}", std::process::id());
    files.create(&draft, 4096).await?;
    let token = files.lease_acquire(&draft, Duration::from_secs(10)).await?;

    let to = "/example/report";
    let publish =
        Op::Rename { from: &draft, to, replace: true, token: Some(token), to_token: None };
    match files.execute(publish).await {
        Ok(_) => files.lease_release(to, token).await?,
        Err(error) if error.is_definite() => println!("it was not published: {error}"),
        Err(error) => println!("it may have been published: {error}"),
    }

    let (entries, _more) = files.list("/example", None).await?;
    for entry in entries {
        println!("{}: {} bytes", entry.name, entry.attributes.size);
    }
    Ok(())
}
