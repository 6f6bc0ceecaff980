use anyhow::Context;
use gridlog_log_client::admin;

use crate::common::{ConfigPath, block_on, eprintln};
use crate::operator::id_of;

/// Promise that restarted acceptors' disks were not rolled back or replaced
///
/// An old disk looks as healthy as a current one, so after too many acceptors of a column have
/// restarted, the cluster waits for all of them. With this promise it needs only a quorum.
/// Vouching for a disk that WAS restored from an image can lose acknowledged writes.
///
/// Do not vouch for a machine that has been replaced since it last ran, even by a clone of itself: its
/// disk lacks what its successor acknowledged. If another acceptor knows of a successor, the promise
/// does not count, and `gridlog status` says so.
///
/// If an acceptor last served while another was down, the promise counts only together with the
/// acceptors that were up then. If one of those is gone for good, see --only-copy.
#[derive(clap::Args)]
pub struct Args {
    #[arg(value_name = "NAME", required = true)]
    acceptors: Vec<String>,
    /// Also promise that no copy of their folders, and no saved image of their machines, will ever be
    /// started
    ///
    /// Delete such copies, clones and snapshots first. If one is started all the same, acknowledged
    /// writes can be lost.
    #[arg(long)]
    only_copy: bool,
    /// Also promise that they have run on no other folder or machine since these disks last served
    ///
    /// This is for an acceptor that stopped again before it had caught up, since its peers cannot
    /// tell that from a replacement. If it WAS replaced, acknowledged writes can be lost.
    #[arg(long)]
    never_replaced: bool,
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let cluster = config.cluster()?;
    block_on(async {
        let membership = admin::status(&cluster).await?.membership;
        for name in &args.acceptors {
            let id = id_of(&membership, name)?;
            let failed = || format!("cannot vouch for {name}");
            admin::vouch(&cluster, &membership, id).await.with_context(failed)?;
            if args.only_copy {
                admin::vouch_for_only_copy(&cluster, &membership, id).await.with_context(failed)?;
            }
            if args.never_replaced {
                admin::vouch_never_replaced(&cluster, &membership, id)
                    .await
                    .with_context(failed)?;
            }
            eprintln!("vouched for {name}");
            // The acceptor says there whether the word is enough. It has the word even if this fails.
            let status = admin::node_status(&cluster, &membership, id).await;
            for why in status.map(|it| it.waiting).unwrap_or_default() {
                if why.contains(&format!("--only-copy {name}")) {
                    eprintln!("note: {name}: {why}");
                }
            }
        }
        Ok(())
    })
}
