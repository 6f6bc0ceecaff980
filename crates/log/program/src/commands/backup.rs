use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use anyhow::{Context, ensure};
use gridlog_backup::{
    Extent, Manifest, Place, Salvage, Salvaged, Uneven, link_records, salvage_if, take,
};
use gridlog_cluster::Config;
use gridlog_log_client::{Cluster, admin};
use gridlog_protocol::LogId;
use gridlog_transport::tls::Kind;
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use tempfile::TempDir;

use crate::common::{ConfigPath, block_on, eprintln, say, seconds};
use crate::machines::Machines;

/// Copy a serving cluster as it is at one slot
///
/// The copy has every write that was acknowledged before the command began. For a bucket, set
/// AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION; for a store other than Amazon's,
/// AWS_ENDPOINT too.
#[derive(clap::Args)]
pub struct Args {
    /// A new or empty folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    to: String,
    /// Give up once a shard has given nothing, a bucket has taken nothing, or a move has stood still, for this long
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    timeout: Duration,
    /// Copy what the running replicas have, without any acceptor or leader. This is for a cluster
    /// whose acceptors are lost, or whose log has begun again. It needs --replicas
    #[arg(long)]
    from_replicas: bool,
    /// The address of every running replica, which --from-replicas needs. Include those that were added
    /// after the configuration was written
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', requires = "from_replicas")]
    replicas: Vec<String>,
    /// Which log to copy, if the replicas are of more than one
    #[arg(long, value_name = "ID", requires = "from_replicas")]
    log: Option<LogId>,
    /// Copy each shard as far as it goes, and not only to a slot that all have. This keeps the most,
    /// but a rename between shards in the last slots may be half done
    #[arg(long, requires = "from_replicas")]
    uneven: bool,
    /// Do without these replicas, and without any writes that only they have. Each that is down,
    /// damaged or diverged must be named
    #[arg(long, value_name = "NAME", value_delimiter = ',', requires = "from_replicas")]
    without: Vec<String>,
    /// Copy these replicas although they have diverged, because you know them to be right. Name
    /// their peers in --without
    #[arg(long, value_name = "NAME", value_delimiter = ',', requires = "from_replicas")]
    trust: Vec<String>,
    /// Go on even if a replica has writes from after the slot that is copied
    #[arg(long, requires = "from_replicas")]
    allow_dropped: bool,
}

pub fn run(args: Args, config: &ConfigPath, machines: &Machines) -> anyhow::Result<()> {
    let (config, place) = (config.load()?, Place::with_timeout(&args.to, args.timeout)?);
    let cluster = Cluster::new(&config)?;
    let is_backup_key = cluster.holder().is_some_and(|it| it.kind == Kind::Backup);
    ensure!(
        !(args.from_replicas && is_backup_key),
        "--from-replicas takes an operator's certificate, and this is a backup key"
    );
    let manifest = block_on(async {
        let progress = progress("copying", 0);
        let manifest = match args.from_replicas {
            false => take(&config, &cluster, &place, args.timeout, &progress).await?,
            true => from_replicas(&args, &config, &cluster, &place, machines, &progress).await?,
        };
        if let Err(error) = link_records(&place, &manifest).await {
            let harm = "restores from other places may not see the generations used from here";
            progress.suspend(|| eprintln!("warning: {harm}: {error}"));
        }
        let members = cluster.directory().membership().unwrap_or_else(|| config.membership());
        if !admin::record_backup(&cluster, &members, &format!("slot {} to {place}", manifest.slot))
            .await
        {
            progress.suspend(|| {
                eprintln!("warning: no node has recorded this backup, so alerts will not count it")
            });
        }
        Ok(manifest)
    })?;
    warn_if_uneven(&manifest)?;
    let size = HumanBytes(manifest.size_bytes());
    Ok(say!("backed up slot {} to {place}: {size}", manifest.slot)?)
}

async fn from_replicas(
    args: &Args,
    config: &Config,
    cluster: &Cluster,
    place: &Place,
    machines: &Machines,
    progress: &ProgressBar,
) -> anyhow::Result<Manifest> {
    let order = Salvage {
        log: args.log,
        extent: if args.uneven { Extent::EndOfEachShard } else { Extent::CommonSlot },
        addresses: &args.replicas,
        without: &args.without,
        trusted: &args.trust,
        may_drop_writes: args.allow_dropped,
        patience: args.timeout,
        on_waiting: &|name, deed| progress.suspend(|| eprintln!("waiting for {name} to {deed}")),
    };
    let check = async |manifest: &Manifest| {
        if manifest.unproven_shards().is_empty() {
            return Ok(());
        }
        let Ok(machine) = machines.find(config.machine) else {
            eprintln!("warning: only a restore can show that no shard lacks moved data");
            return Ok(());
        };
        let scratch = scratch_folder().map_err(|error| io::Error::other(format!("{error:#}")))?;
        (machine.check_volumes)(place, manifest, scratch.path(), progress).await
    };
    let Salvaged { manifest, log, replicas, ends, copied } =
        salvage_if(config, cluster, &order, place, progress, check).await?;
    say!("copied the replicas of log {log}")?;
    replicas.iter().try_for_each(|(name, end)| say!("{name} ends at slot {end}"))?;
    for (shard, end) in ends.into_iter().filter(|&(_, end)| end > manifest.slot) {
        say!("shard {shard} goes on to slot {end}, but another shard lacks those slots")?;
    }
    for (shard, (slot, wall_ms)) in copied {
        let time = wall_ms.map_or("a time that no journal shows".into(), super::audit::time);
        say!("shard {shard} is copied up to slot {slot}, which was written at {time}")?;
    }
    say!("if the cluster served after that, find its later replicas and take the backup again")?;
    Ok(manifest)
}

/// A folder in `$TMPDIR` for replaying a shard. It will hold every tenant's data, so only its owner may enter.
pub fn scratch_folder() -> anyhow::Result<TempDir> {
    let made = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir();
    made.context("cannot make a folder in $TMPDIR")
}

pub fn warn_if_uneven(manifest: &Manifest) -> anyhow::Result<()> {
    let ends = manifest.uneven.iter().flat_map(|uneven| &uneven.ends);
    for (shard, end) in ends.filter(|&(_, &end)| end < manifest.slot) {
        if *end == Uneven::LOST {
            say!("LOST: shard {shard} was given up, so nothing that it held is in the backup")?;
            continue;
        }
        say!(
            "UNEVEN: shard {shard} ends at slot {end}, before slot {}; it lacks its later writes, \
             and its part of any later command that spans shards",
            manifest.slot
        )?;
    }
    Ok(())
}

pub fn progress(doing: &'static str, bytes: u64) -> ProgressBar {
    let template = "{msg} {bar:30} {bytes} of {total_bytes}, {bytes_per_sec}";
    let style = ProgressStyle::with_template(template).expect("the template is sound");
    ProgressBar::new(bytes).with_style(style).with_message(doing)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_other_user_can_enter_the_folder_in_which_a_shard_is_replayed() {
        let folder = scratch_folder().unwrap();
        assert_eq!(folder.path().metadata().unwrap().permissions().mode() & 0o077, 0);
    }
}
