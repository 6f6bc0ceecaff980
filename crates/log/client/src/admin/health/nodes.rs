//! The troubles of single nodes, and of the links between them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use gridlog_cluster::Domain;
use gridlog_protocol::membership::Flag;
use gridlog_protocol::wire::status::{ReplicaStatus, RevokedNames, SILENT_SECONDS, Status};
use gridlog_protocol::{NodeId, Slot};

use super::{Finding, Kind, STALL, some_of};
use crate::admin::{NodeReport, Survey, Verdict};

/// A replica's reads wait for as long as its backlog.
const MAX_BACKLOG: Duration = Duration::from_millis(100);
const CERTIFICATE_NOTICE_DAYS: u64 = 7;
/// Replacing an authority takes three rounds of every holder.
const AUTHORITY_NOTICE_DAYS: u64 = 30;
const SECONDS_PER_DAY: u64 = 24 * 3600;

pub fn findings(survey: &Survey, now: SystemTime) -> impl Iterator<Item = Finding> {
    let of_those_up = survey.up().flat_map(move |(_, member, status)| {
        let lag = backlog(status).or_else(|| starvation(survey, status));
        let all = [waiting(status), disk(status), lag, links(survey, status), expiry(status, now)];
        all.into_iter().flatten().map(|(kind, detail)| Finding::new(kind, &member.name, detail))
    });
    let compared = unnoticed_divergence(survey)
        .chain(silent_divergence(survey))
        .chain(missing_revocations(survey))
        .chain(survey.unrevoked.iter().map(|name| {
            let detail = "it has been removed, and ca.pem does not revoke its key";
            Finding::new(Kind::KeyUnrevoked, name, detail)
        }));
    let stray = |seed| Finding::new(Kind::StraySeed, seed, "it is in `seeds`, and is no server");
    let seeds = survey.stray_seeds.iter().map(stray);
    let authority = authority_expiry(survey, now);
    absent(survey).into_iter().chain(of_those_up).chain(compared).chain(seeds).chain(authority)
}

/// A named zone of several nodes, none of which answers, is one trouble in place of theirs.
fn absent(survey: &Survey) -> Vec<Finding> {
    let is_up = |node: &NodeId| survey.nodes.get(node).is_some_and(|it| it.status.is_ok());
    let sets = survey.membership.fault_sets();
    let zones = sets.of_kind(Domain::Zone).map(|it| (&it.name, &it.nodes - sets.unzoned()));
    let mut zones = BTreeMap::from_iter(zones);
    zones.retain(|_, nodes| nodes.len() > 1 && !nodes.iter().any(is_up));
    let in_zones: BTreeSet<_> = zones.values().flatten().collect();
    let others = survey.nodes.iter().filter(|(id, _)| !in_zones.contains(id));
    let lost = zones.iter().map(|(name, nodes)| {
        let detail = format!("none of its {} nodes answers", nodes.len());
        Finding::new(Kind::ZoneDown, format!("zone {name}"), detail)
    });
    lost.chain(others.filter_map(|(_, node)| down(node))).collect()
}

/// Replicas that cannot hear each other do not find out for themselves that they differ.
fn unnoticed_divergence(survey: &Survey) -> impl Iterator<Item = Finding> {
    let shards = Verdict::of(survey, Slot::default()).shards.into_iter();
    shards.filter(|it| it.differs() && it.diverged.is_empty() && it.of_another_log.is_empty()).map(
        |it| {
            let detail = "its replicas have different state hashes, and have not noticed";
            Finding::new(Kind::ReplicaDiverged, format!("shard {}", it.shard), detail)
        },
    )
}

/// A replica that is down cannot say that it has diverged, but the log does.
fn silent_divergence(survey: &Survey) -> impl Iterator<Item = Finding> {
    let flagged =
        survey.membership.with_flag(Flag::Diverged).filter_map(|it| survey.nodes.get(&it));
    let detail = "it differed from its peers before it went down, and may be the one that is right; \
                  the log is not trimmed until it is started or removed";
    let down = flagged.filter(|it| it.status.is_err());
    down.map(move |it| Finding::new(Kind::ReplicaDiverged, &it.member.name, detail))
}

/// The longest list of revoked names is taken to be the latest, whether a server or the asker has it.
fn missing_revocations(survey: &Survey) -> impl Iterator<Item = Finding> {
    let servers = survey.up().filter(|(_, member, _)| member.is_trusted());
    let lists = servers.map(|(.., status)| status.process.revoked).chain([survey.revoked]);
    let latest =
        RevokedNames::Listed(lists.filter_map(RevokedNames::list).max().unwrap_or_default());
    let of_nodes = survey.up().map(|(_, member, status)| (&*member.name, status.process.revoked));
    // A count and a hash cannot show that the longest list has every line of the asker's.
    let asker_has_names = survey.revoked.list().is_some_and(|list| list.count > 0);
    let asker = asker_has_names.then_some(("the caller", survey.revoked));
    of_nodes.chain(asker).filter(move |&(_, list)| list != latest).map(|(name, list)| {
        let detail = match list {
            RevokedNames::RefusedAt(line) => format!(
                "line {line} of its ca.pem is refused, so that line may revoke nothing, and the node \
                 cannot start again; its log says why"
            ),
            RevokedNames::Incomplete => "its ca.pem has lost revocations or grants, which only the node \
                 itself remembers; its log has the lines"
                .into(),
            RevokedNames::Listed(_) => "its ca.pem has other revocations or grants than the longest list".into(),
        };
        Finding::new(Kind::RevocationMissing, name, detail)
    })
}

pub fn down(NodeReport { member, status }: &NodeReport) -> Option<Finding> {
    Some(Finding::new(Kind::NodeDown, &member.name, format!("down: {}", status.as_ref().err()?)))
}

/// The node's own words say what it waits for, and the state of its roles says how bad that is.
fn waiting(status: &Status) -> Option<(Kind, String)> {
    let kind = match &status.replica {
        Some(replica) if replica.of_another_log => Kind::LogBeganAgain,
        Some(replica) if replica.diverged => Kind::ReplicaDiverged,
        _ if status.acceptor.as_ref().is_some_and(|it| it.is_disk_full) => Kind::AcceptorDiskFull,
        Some(replica) if !replica.serving => Kind::ReplicaLagging,
        _ if status.waiting.is_empty() => return None,
        _ => Kind::NodeWaiting,
    };
    Some((kind, status.waiting.join("; ")))
}

fn backlog(status: &Status) -> Option<(Kind, String)> {
    let replica = status.replica.as_ref().filter(|it| it.serving && it.backlog > MAX_BACKLOG)?;
    Some((Kind::ReplicaLagging, format!("{} ms behind its work", replica.backlog.as_millis())))
}

fn starvation(survey: &Survey, status: &Status) -> Option<(Kind, String)> {
    let replica = status.replica.as_ref().filter(|it| it.serving && is_left_behind(survey, it))?;
    let seconds = replica.starved_for.as_secs();
    Some((Kind::ReplicaLagging, format!("the log goes on, but it has got no slot for {seconds} s")))
}

/// A replica that hears nothing of the log cannot tell that it is behind. One slot may be on its way.
pub fn is_left_behind(survey: &Survey, replica: &ReplicaStatus) -> bool {
    replica.starved_for > STALL && survey.committed().is_some_and(|it| it > replica.applied.next())
}

fn disk(status: &Status) -> Option<(Kind, String)> {
    let delay = disk_delay(status);
    let detail = || format!("a write to its disk has taken {} s", delay.as_secs());
    (delay > STALL).then(|| (Kind::DiskStalled, detail()))
}

/// A node's roles share its folder, so what one finds holds for both.
pub fn disk_delay(status: &Status) -> Duration {
    let acceptor = status.acceptor.as_ref().map(|it| it.disk_delay);
    acceptor.max(status.replica.as_ref().map(|it| it.disk_delay)).unwrap_or_default()
}

/// A peer's silence shows a cut link only if that peer has been running for all of the silence.
pub fn is_cut_from(survey: &Survey, status: &Status, peer: NodeId) -> bool {
    let has_run = |it: &Status| it.process.uptime_ms / 1000 > SILENT_SECONDS.into();
    status.process.silent_peers.contains(&peer)
        && survey.nodes.get(&peer).is_some_and(|peer| peer.status.as_ref().is_ok_and(has_run))
}

fn links(survey: &Survey, status: &Status) -> Option<(Kind, String)> {
    let peers = status.process.silent_peers.iter().filter(|&&it| is_cut_from(survey, status, it));
    let names: Vec<_> = peers.map(|peer| &survey.nodes[peer].member.name).collect();
    let detail = || format!("a link is cut: nothing arrives from {}", some_of(&names));
    (!names.is_empty()).then(|| (Kind::LinkCut, detail()))
}

fn expiry(status: &Status, now: SystemTime) -> Option<(Kind, String)> {
    let end = near_end(status.process.certificate_expiry_s?, CERTIFICATE_NOTICE_DAYS, now)?;
    Some((Kind::CertificateExpiring, format!("its certificate {end}")))
}

/// Nodes usually share one authority, so this is one trouble for them all.
fn authority_expiry(survey: &Survey, now: SystemTime) -> Option<Finding> {
    let known = survey
        .up()
        .filter_map(|(_, it, status)| Some((status.process.authority_expiry_s?, &it.name)));
    let (expiry_s, node) = known.min()?;
    let detail =
        format!("it {}, by the ca.pem of {node}", near_end(expiry_s, AUTHORITY_NOTICE_DAYS, now)?);
    Some(Finding::new(Kind::AuthorityExpiring, "the certificate authority", detail))
}

fn near_end(expiry_s: u64, notice_days: u64, now: SystemTime) -> Option<String> {
    let now_s = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    match expiry_s.saturating_sub(now_s).div_ceil(SECONDS_PER_DAY) {
        0 => Some("has expired".into()),
        1 => Some("expires within a day".into()),
        days => (days <= notice_days).then(|| format!("expires within {days} days")),
    }
}
