//! How a starting node finds a membership that it is part of.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use gridlog_cluster::Config;
use gridlog_log_client::{Cluster, admin};
use gridlog_protocol::wire::status::Status;
use gridlog_protocol::{Formats, LogFormat, Membership, NodeId, Readdressing, Role};
use gridlog_storage::DataDir;
use gridlog_transport::handshake::WireError;
use gridlog_transport::tls::Tls;
use tokio::runtime::Runtime;

use crate::NodeError;

/// A new node may be started just before it is added, or ask a node that has not yet heard.
const JOIN_WAIT: Duration = Duration::from_secs(5);

/// Any membership will do, since peers pass on later ones. It is cached before it is used, which
/// ties the folder to one node ID even if the name is later given to another.
pub fn join(
    config: &Config,
    name: &str,
    dir: &DataDir,
    tls: Option<&Tls>,
    runtime: &Runtime,
) -> Result<(NodeId, Arc<Membership>), NodeError> {
    let membership = match dir.cached_membership().map_err(NodeError::Cache)? {
        Some(cached) if cached.epoch > config.first.epoch => Arc::new(cached),
        Some(_) => config.membership(),
        None => {
            let found = runtime.block_on(ask_around(config, name, tls))?;
            dir.cache_membership_and_genesis(&found, config.genesis()).map_err(NodeError::Cache)?;
            found
        }
    };
    // Only now, so that a file which the peers refuse leaves no trace in an empty folder.
    dir.pin_genesis(config.genesis())?;
    let me = membership.id_of(name).ok_or_else(|| NodeError::Removed(name.into()))?;
    // A blank node restarts to take up its shard. If its disk was too full to cache that change, it
    // would come back blank and restart again, without end.
    if membership.nodes[&me].is_blank()
        && let Ok(found) = runtime.block_on(ask_around(config, name, tls))
        && found.has_role(me, Role::Replica)
        && membership.log.is_none_or(|log| found.log == Some(log))
    {
        dir.cache_membership(&found).map_err(NodeError::Cache)?;
        return Ok((me, found));
    }
    Ok((me, membership))
}

/// The membership with which a node would start on this folder, if that is later than the first.
/// Takes no lock and writes nothing.
pub fn saved_membership(config: &Config, folder: &Path) -> Option<Arc<Membership>> {
    DataDir::owner(folder).filter(|owner| owner.cluster == config.cluster)?;
    let [cached, before] = DataDir::memberships(folder);
    let cached = cached.filter(|it| it.epoch > config.first.epoch)?;
    Some(config.readdressing(before.as_ref().unwrap_or(&config.first)).apply(cached.into()))
}

/// Refuses to join a log of a format that this release only replays, while a node of an earlier release
/// runs. Opening the folder closes it to releases before 0.4, and this release's leader would raise the
/// format unasked. So an operator who upgrades one machine at a time is stopped while there is a way back.
pub async fn check_old_release_has_stopped(
    config: &Config,
    folder: &Path,
    tls: Option<&Tls>,
) -> Result<(), NodeError> {
    let is_served = |membership: &Membership| membership.format >= Formats::SERVED.oldest;
    let known = saved_membership(config, folder).unwrap_or_else(|| config.membership());
    if is_served(&known) {
        return Ok(());
    }
    let cluster = Cluster::with_tls(config, tls.cloned());
    // A node that cannot talk to this one will not tell it of later members.
    cluster.directory().learn(known);
    let is_old = |answer: &Result<Status, admin::Error>| match answer {
        Ok(Status { formats, .. }) | Err(admin::Error::Wire(WireError::Formats(formats))) => {
            formats.oldest < Formats::SERVED.oldest
        }
        Err(error) => matches!(error, admin::Error::Wire(WireError::Version(_))),
    };
    let (name, format) = match admin::status(&cluster).await {
        Ok(survey) if !is_served(&survey.membership) => {
            let old = survey.nodes.into_values().find(|it| is_old(&it.status));
            (old.map(|it| it.member.name), survey.membership.format)
        }
        Err(admin::Error::Wire(WireError::Formats(formats)))
            if formats.newest < Formats::SERVED.oldest =>
        {
            (Some("a node".into()), formats.newest)
        }
        _ => return Ok(()),
    };
    match name {
        None => Ok(()),
        Some(name) if format >= LogFormat::V4 => Err(NodeError::OldFormatRuns(name)),
        Some(name) => Err(NodeError::OldReleaseRuns(name)),
    }
}

/// Corrects `membership` by the addresses that have been changed in the configuration, and caches that.
/// The result also has the corrections, for later memberships that the log already holds.
pub fn readdress(
    config: &Config,
    membership: Arc<Membership>,
    dir: &DataDir,
) -> Result<(Arc<Membership>, Readdressing), NodeError> {
    let before = dir.first_membership().map_err(NodeError::Cache)?;
    let mut readdressing = config.readdressing(before.as_ref().unwrap_or(&config.first));
    // The first membership has the edits already, and must not make them lapse.
    let corrected = match membership.epoch > config.first.epoch {
        true => readdressing.apply(membership.clone()),
        false => membership.clone(),
    };
    if corrected != membership {
        corrected.check().map_err(NodeError::Readdressed)?;
        tracing::warn!("using addresses from the configuration in place of those in the log");
        dir.cache_membership(&corrected).map_err(NodeError::Cache)?;
    }
    let seen = match membership.epoch > config.first.epoch {
        true => readdressing.without_edited_zones(&config.first),
        false => Membership::clone(&config.first),
    };
    if before.as_ref() != Some(&seen) {
        dir.keep_first_membership(&seen).map_err(NodeError::Cache)?;
    }
    Ok((corrected, readdressing))
}

async fn ask_around(
    config: &Config,
    name: &str,
    tls: Option<&Tls>,
) -> Result<Arc<Membership>, NodeError> {
    let cluster = Cluster::with_tls(config, tls.cloned());
    let (patience, deadline) = (config.settings().patience, Instant::now() + JOIN_WAIT);
    let is_first = config.first.id_of(name).is_some();
    // A first member must be able to start when nobody else is up.
    let wait = if is_first { patience * 3 } else { JOIN_WAIT };
    loop {
        let answer = tokio::time::timeout(wait, admin::membership(&cluster)).await;
        let is_refused = matches!(&answer, Ok(Err(error)) if error.is_removal());
        let answer = match answer {
            Ok(Err(error)) if error.is_mismatch() => return Err(NodeError::Mismatch(error)),
            answer => answer.ok().and_then(Result::ok),
        };
        let failure = match answer {
            Some(found) if found.format > LogFormat::LATEST => {
                return Err(NodeError::Outdated(found.format));
            }
            Some(found) if found.id_of(name).is_some() => return Ok(found),
            None if !is_refused && is_first => return Ok(config.membership()),
            None if !is_refused => NodeError::NobodyToAsk,
            _ if is_first => NodeError::Removed,
            _ => NodeError::NotAMember,
        };
        if Instant::now() >= deadline {
            return Err(failure(name.into()));
        }
        tokio::time::sleep(patience).await;
    }
}

#[cfg(test)]
mod tests {
    use gridlog_cluster::{Layout, hosts};
    use gridlog_protocol::Epoch;

    use super::*;
    use crate::Options;

    fn at(hosts: &str) -> Config {
        let hosts = hosts::parse(hosts).unwrap();
        Layout::default().config(|first| hosts::spread(first, &hosts, 7400)).unwrap()
    }

    /// Whether a node that has started so often at new addresses keeps them, when a change that was
    /// proposed at the old ones is decided.
    fn keeps_new_addresses_after(starts: usize) -> bool {
        let (old, folder) = (at("a\nb\nc"), tempfile::tempdir().unwrap());
        let new = Config { first: at("d\ne\nf").first, ..old.clone() };
        let logged = |epoch| Arc::new(Membership { epoch, ..Membership::clone(&old.first) });
        let identity = Options::new("proxy-0", folder.path()).identity(&old);
        let dir = DataDir::open(folder.path(), &identity).unwrap();
        let (mut cached, mut corrections) = readdress(&old, logged(Epoch(1)), &dir).unwrap();
        for _ in 0..starts {
            (cached, corrections) = readdress(&new, cached, &dir).unwrap();
        }
        corrections.apply(corrections.carry_over(&cached, logged(Epoch(2)))).nodes
            == new.first.nodes
    }

    #[test]
    fn a_change_that_was_undecided_does_not_undo_new_addresses() {
        assert!(keeps_new_addresses_after(1));
    }

    #[test]
    fn a_change_that_was_undecided_does_not_undo_new_addresses_after_another_restart() {
        assert!(keeps_new_addresses_after(2));
    }
}
