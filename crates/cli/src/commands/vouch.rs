use anstream::eprintln;
use anyhow::Context;
use gridlog_client::admin;

use crate::common::{ConfigPath, block_on};
use crate::operator::id_of;

/// Promise that restarted acceptors' disks were not rolled back
///
/// An old disk looks as healthy as a current one, so after too many acceptors of a column have
/// restarted, the cluster waits for all of them. With this promise it needs only a quorum.
/// Vouching for a disk that WAS restored from an image can lose acknowledged writes. So can
/// vouching for a disk whose last write before a power cut was damaged afterwards: to the acceptor
/// that looks like a write that was never finished.
#[derive(clap::Args)]
pub struct Args {
    #[arg(value_name = "NAME", required = true)]
    acceptors: Vec<String>,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster = config.cluster()?;
    block_on(async {
        let membership = admin::status(&cluster).await?.membership;
        eprintln!(
            "note: a disk that lost power and then had its last write damaged also counts as \
             rolled back, and its acceptor cannot tell. If a drive reports errors, wait for the \
             other acceptors instead"
        );
        for name in &args.acceptors {
            let vouched = admin::vouch(&cluster, &membership, id_of(&membership, name)?).await;
            vouched.with_context(|| format!("cannot vouch for {name}"))?;
            eprintln!("vouched for {name}");
        }
        Ok(())
    })
}
