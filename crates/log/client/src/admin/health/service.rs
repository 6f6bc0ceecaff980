//! The troubles that a cluster can have with every node at work, such as full shards and refusals.

use gridlog_protocol::wire::planner::FailingVolume;
use gridlog_protocol::wire::status::{RECENT_SECONDS, ReplicaStatus};
use gridlog_protocol::{NodeId, ShardId};

use super::nodes::is_left_behind;
use super::{Finding, Kind, STALL};
use crate::admin::Survey;

/// A volume that is alone on its shard stops growing at 94%.
const NEARLY_FULL_PERCENT: f64 = 85.0;
const MAX_REFUSED_PERCENT: f64 = 1.0;
/// In an idle cluster a few refusals are a large share, and say little.
const MIN_REFUSALS: u64 = 20;
/// A move that meets a rename or a failover fails once, and succeeds the next time.
const MIN_PLANNER_FAILURES: u32 = 3;
/// About three months at a million writes a second.
const FEW_POSITIONS: u64 = 1 << 43;

pub fn findings(survey: &Survey) -> impl Iterator<Item = Finding> {
    let shards = survey.membership.replicas_by_shard().into_iter();
    let memory = shards.filter_map(|(shard, replicas)| memory(survey, shard, &replicas));
    let others = [stall(survey), unfinished_move(survey), generation(survey), refusals(survey)];
    memory
        .chain(others.into_iter().flatten())
        .chain(planner(survey))
        .chain(unfinished_upgrade(survey))
}

/// Replicas keep the earlier release's rules, with their faults, until the format is raised.
fn unfinished_upgrade(survey: &Survey) -> Option<Finding> {
    let newest = survey.nodes.values().map(|it| Some(it.status.as_ref().ok()?.formats.newest));
    let (format, shared) = (survey.membership.format, newest.min()??);
    let detail = format!(
        "every node serves format {shared}, but it is still in format {format} and lacks the later one's fixes"
    );
    (shared > format).then(|| Finding::new(Kind::UpgradeUnfinished, "the log", detail))
}

/// Whatever keeps slots from being chosen shows at the replicas that have all that is committed. That
/// includes an election that does not end, since the same fault may or may not cost the leader its ballot.
fn stall(survey: &Survey) -> Option<Finding> {
    let replicas = survey.up().filter_map(|(.., status)| status.replica.as_ref());
    let current = replicas.filter(|it| it.serving && !is_left_behind(survey, it));
    let stalled = current.map(|it| it.starved_for).min().filter(|&it| it > STALL)?;
    let detail =
        format!("no slot has been chosen for {} s, so no write succeeds", stalled.as_secs());
    Some(Finding::new(Kind::LogStalled, "the log", detail))
}

/// Only a command ends a move, and no node can tell whether that is still running.
fn unfinished_move(survey: &Survey) -> Option<Finding> {
    let detail = "a move is under way, so backups and other moves are refused";
    let finding = |_| Finding::new(Kind::MoveUnfinished, "the shards", detail);
    survey.membership.placement.target.as_ref().map(finding)
}

/// Only a serving replica knows its shard's present size.
fn memory(survey: &Survey, shard: ShardId, replicas: &[NodeId]) -> Option<Finding> {
    let status = |node| survey.nodes.get(node)?.status.as_ref().ok()?.replica.as_ref();
    let serving = || replicas.iter().filter_map(status).filter(|it| it.serving);
    let fill = |it: &ReplicaStatus| 100.0 * it.state_bytes as f64 / it.state_limit_bytes as f64;
    let percent = serving().map(fill).max_by(f64::total_cmp)?;
    let (kind, state) = match serving().any(|it| it.is_shard_full) {
        true => (Kind::ShardFull, "full, so its largest volumes get no_space"),
        false if percent > NEARLY_FULL_PERCENT => (Kind::ShardNearlyFull, "nearly full"),
        false => return None,
    };
    let detail = format!("{state}: it holds {percent:.0}% of its memory limit");
    Some(Finding::new(kind, format!("shard {shard}"), detail))
}

fn generation(survey: &Survey) -> Option<Finding> {
    let replicas = survey.up().filter_map(|(.., status)| status.replica.as_ref());
    let (kind, detail) = match replicas.filter_map(|it| it.positions_left).min()? {
        0 => (Kind::GenerationEnded, "no positions are left, so no write succeeds".into()),
        left @ ..FEW_POSITIONS => (Kind::GenerationEnding, format!("{left} positions are left")),
        _ => return None,
    };
    Some(Finding::new(kind, "the log", detail))
}

fn refusals(survey: &Survey) -> Option<Finding> {
    let counts = || survey.up().map(|(.., status)| status.process.recent_requests);
    let refused: u64 = counts().map(|it| it.refused).sum();
    // The batcher that received them may have died since.
    let received = counts().map(|it| it.received).sum::<u64>().max(refused);
    let percent = 100.0 * refused as f64 / received as f64;
    let detail = format!(
        "{percent:.0}% of requests were refused in the last {RECENT_SECONDS} s \
         ({refused} of {received})"
    );
    (refused >= MIN_REFUSALS && percent > MAX_REFUSED_PERCENT)
        .then(|| Finding::new(Kind::RequestsRefused, "the cluster", detail))
}

fn planner(survey: &Survey) -> impl Iterator<Item = Finding> {
    let failing = survey.planner().into_iter().flat_map(|planner| &planner.failing);
    failing.filter(|it| it.failures >= MIN_PLANNER_FAILURES).map(|volume| {
        let FailingVolume { path, failures, error } = volume;
        // The path is empty where it must be hidden.
        let name = if path.is_empty() { "a volume".into() } else { format!("{path:?}") };
        let detail = format!("{failures} moves in a row have failed for {name}: {error}");
        Finding::new(Kind::PlannerFailing, "the planner", detail)
    })
}
