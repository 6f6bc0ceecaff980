//! Takes a backup: runs a copier for each shard until all have reached the same slot, and then
//! writes the manifest.

use std::cell::Cell;
use std::time::{Duration, SystemTime};

use futures_util::future::try_join_all;
use gridlog_cluster::{Config, stock};
use gridlog_log_client::{Cluster, ClusterWith, Failure, Reader, Routes, admin};
use gridlog_protocol::grid::Standing;
use gridlog_protocol::wire::feed;
use gridlog_protocol::{LogId, Membership, PartitionId, Role, Slot};
use indicatif::ProgressBar;

use crate::manifest::ShardCopy;
use crate::moves::wait_until_settled;
use crate::shard::{Copier, LaterFiles, PAUSE, Shared};
use crate::source::Remote;
use crate::{Error, Manifest, Place, Source};

/// What backup to take, and where to put it.
pub struct Plan<'a> {
    /// The backup's ID, which must be unique.
    pub id: u64,
    pub began: SystemTime,
    pub config: &'a Config,
    pub place: &'a Place,
    /// The backup gives up on a shard from which nothing has come for this long.
    pub patience: Duration,
    pub progress: &'a ProgressBar,
}

impl<'a> Plan<'a> {
    /// What copiers need in order to copy `log` up to `goal`.
    pub(crate) fn shared<S>(
        &self,
        source: &'a S,
        log: LogId,
        &Membership { epoch, since, .. }: &Membership,
        goal: &'a Cell<Slot>,
    ) -> Shared<'a, S> {
        let &Plan { place, patience, progress, .. } = self;
        let (id, later_files) = (self.id_in_hex(), LaterFiles::RaiseGoal);
        Shared { id, log, epoch, since, source, place, patience, progress, goal, later_files }
    }

    pub(crate) fn manifest(
        &self,
        slot: Slot,
        shards: Vec<ShardCopy>,
        membership: &Membership,
    ) -> Manifest {
        let taken = self.began.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Manifest {
            id: self.id_in_hex(),
            slot,
            taken_ms: taken.as_millis() as u64,
            release: gridlog_protocol::version(),
            config: self.config.to_toml(),
            shards,
            settings: Some(membership.settings),
            membership: Some(crate::format_2::Membership::without_roster(membership)),
            healing: Some(membership.healing.clone()),
            uneven: None,
            places: Default::default(),
            is_ttl_confirmed: false,
            is_any_state_accepted: false,
            are_contents_assumed: false,
            format: membership.format,
            attempts: Default::default(),
        }
    }

    fn id_in_hex(&self) -> String {
        format!("{:016x}", self.id)
    }
}

/// Copies the cluster, with every write that was acknowledged before this was called. It gives up
/// on a shard from which nothing has come for `patience`, and on a move that makes no progress for as long.
pub async fn take(
    config: &Config,
    cluster: &ClusterWith<impl Routes>,
    place: &Place,
    patience: Duration,
    progress: &ProgressBar,
) -> Result<Manifest, Error> {
    let cluster = &cluster.clone().with_routes(());
    check_machine(config, cluster).await?;
    let source = Remote::new(cluster, patience);
    let began = SystemTime::now();
    // The built-in machines change by the log's format, and never get another version.
    if ![stock::METADATA, stock::KV, stock::STREAM].contains(&config.machine) {
        _ = tokio::time::timeout(3 * admin::PATIENCE, wait_for_state_hashes(&source)).await;
    }
    place.check_empty().await?;
    let mut last_epoch = None;
    loop {
        let epoch = wait_until_settled(&source, patience).await?;
        // Only a move that has ended since the last attempt is a reason for another.
        if last_epoch.replace(epoch) >= Some(epoch) {
            return Err(Error::Moving);
        }
        let plan = Plan { id: rand::random(), began, config, place, patience, progress };
        let folder = format!("{}/", plan.id_in_hex());
        match copy_present(&source, plan).await {
            Err(Error::Moving) => progress.reset(),
            outcome => return outcome,
        }
        progress.set_length(0);
        for name in place.names().await?.iter().filter(|name| name.starts_with(&folder)) {
            place.discard(name).await;
        }
    }
}

/// Waits until the replicas have hashed a state that has every write so far. If the writers have
/// stopped, a later version of the machine can then show that its replay gives that state.
async fn wait_for_state_hashes(source: &Remote<'_>) -> Result<(), Error> {
    let present = present(source.reader()).await?;
    loop {
        let survey = admin::status(source.cluster).await?;
        let mut replicas = survey.up().filter_map(|(.., status)| status.replica.as_ref());
        if replicas.all(|it| !it.serving || it.state_hashes.iter().any(|it| it.slot >= present)) {
            return Ok(());
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// As [`take`], but with no network, clock or randomness of its own. It does not wait for a move.
pub async fn take_from(source: &impl Source, plan: Plan<'_>) -> Result<Manifest, Error> {
    plan.place.check_empty().await?;
    copy_present(source, plan).await
}

async fn copy_present(source: &impl Source, plan: Plan<'_>) -> Result<Manifest, Error> {
    // The slot must be at least 1. A cluster restored at slot 0 would have no trimmed prefix, so a
    // replica with an empty disk would think itself up to date and serve an empty state.
    let present = present(source.reader()).await?.max(Slot(1));
    let membership = source.membership().await?;
    let log = running_log(source, &membership).await?;
    copy(source, plan, log, &membership, present).await
}

/// The log that the acceptors vote in. Replicas of an earlier one may still be up.
pub(crate) async fn running_log(
    source: &impl Source,
    membership: &Membership,
) -> Result<LogId, Error> {
    for node in membership.with_role(Role::Acceptor) {
        let acceptor = match source.status(membership, node).await {
            Ok(status) => status.acceptor,
            Err(denied @ admin::Error::Refused(_)) => return Err(denied.into()),
            Err(_) => continue,
        };
        let Some(log) = acceptor.filter(|it| it.standing == Standing::Voter).and_then(|it| it.log)
        else {
            continue;
        };
        return match membership.log {
            Some(earlier) if earlier != log => Err(Error::EarlierLog(earlier)),
            _ => Ok(log),
        };
    }
    Err(admin::Error::Unreachable.into())
}

/// Copies the replicas of `log` up to one slot, which is `present` or a later one.
async fn copy(
    source: &impl Source,
    plan: Plan<'_>,
    log: LogId,
    membership: &Membership,
    present: Slot,
) -> Result<Manifest, Error> {
    if membership.placement.target.is_some() {
        return Err(Error::Moving);
    }
    // Go no earlier than the current epoch. A migration may have just ended, and an earlier slot
    // could need shards that are no longer in the placement.
    let since = membership.since;
    let goal = Cell::new(present.max(since));
    let shared = plan.shared(source, log, membership, &goal);
    let shards = membership.placement.shards().into_iter();
    let shards = run_copiers(shards.map(|shard| Copier::new(shard, &shared)).collect()).await?;
    let latest = source.membership().await?;
    if latest.placement != membership.placement {
        return Err(Error::Moving);
    }
    finish(source, plan.place, plan.manifest(goal.get(), shards, &latest)).await
}

/// Writes the manifest. The cluster hears of the place only now, so that restores never have to
/// look for records beside a backup that failed.
pub(crate) async fn finish(
    source: &impl Source,
    place: &Place,
    manifest: Manifest,
) -> Result<Manifest, Error> {
    admin::check_format(manifest.format)?;
    let manifest = Manifest { places: source.register(place, &manifest).await, ..manifest };
    manifest.write(place).await.map(|()| manifest)
}

/// Runs the copiers until all are at their goals.
pub(crate) async fn run_copiers<S: Source>(
    mut copiers: Vec<Copier<'_, S>>,
) -> Result<Vec<ShardCopy>, Error> {
    // A copier that gets a file from beyond the goal raises the goal, so the others may have to go
    // on.
    while !copiers.iter().all(Copier::is_at_goal) {
        let behind = &Cell::new(copiers.len());
        try_join_all(copiers.iter_mut().map(|copier| copier.keep_at_goal(behind))).await?;
    }
    let mut shards = Vec::new();
    for copier in copiers {
        shards.push(copier.finish().await);
    }
    Ok(shards)
}

/// Makes sure that the machine which the manifest will name is the one that the nodes run. They
/// check it on every connection, so this only reports a mismatch sooner and more clearly.
pub(crate) async fn check_machine(config: &Config, cluster: &Cluster) -> Result<(), Error> {
    assert_eq!(cluster.directory().machine, Some(config.machine), "`cluster` is not of `config`");
    match admin::membership(cluster).await {
        Err(error) if error.is_mismatch() => Err(error.into()),
        Err(_) => Ok(()),
        Ok(membership) => Ok(admin::check_format(membership.format)?),
    }
}

async fn present(client: &impl Reader) -> Result<Slot, Error> {
    let answer = client.read(PartitionId(0), &feed::Question::Now.encode()).await;
    let answer = answer.map_err(|failure| match failure {
        Failure::Denied => Error::Admin(admin::Error::denied()),
        _ => Error::Cluster(failure),
    })?;
    Ok(feed::decode_now(&answer).map_err(|_| admin::Error::Unexpected)?)
}
