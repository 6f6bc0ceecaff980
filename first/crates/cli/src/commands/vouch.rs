use anyhow::Context;
use gridlog_client::admin;

use crate::common::{ConfigPath, block_on};
use crate::operator::id_of;

/// Promise that restarted acceptors' disks were not rolled back
///
/// An old disk looks as healthy as a current one, so after too many acceptors of a column have
/// restarted, the cluster waits for all of them. With this promise it needs only a quorum.
/// Vouching for a disk that WAS restored from an image can lose acknowledged writes.
#[derive(clap::Args)]
pub struct Args {
    #[arg(value_name = "NAME", required = true)]
    acceptors: Vec<String>,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster = config.cluster()?;
    block_on(async {
        let membership = admin::status(&cluster).await?.membership;
        for name in &args.acceptors {
            let vouched = admin::vouch(&cluster, &membership, id_of(&membership, name)?).await;
            vouched.with_context(|| format!("cannot vouch for {name}"))?;
            eprintln!("vouched for {name}");
        }
        Ok(())
    })
}
