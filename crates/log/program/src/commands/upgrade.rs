use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use gridlog_log_client::admin::{self, Survey};
use gridlog_protocol::{Draft, Formats, LogFormat, Member, Membership, NodeId};
use tokio::time::{Instant, sleep, timeout_at};

use crate::common::{ConfigPath, block_on, eprintln, say};
use crate::machines::Machines;
use crate::operator::{Operator, POLL, Patience, SETTLING};
use crate::table::some_of;

/// End an upgrade, once every node runs the new release
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
    #[command(flatten)]
    patience: Patience,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Raise the log's format to the newest that this program serves
    ///
    /// Every member must be up and must serve that format. Afterwards no node can go back to a release
    /// that lacks it. A repeat is harmless.
    Finish,
}

pub fn run(
    Args { order: Order::Finish, patience }: Args,
    config: &ConfigPath,
    machines: &Machines,
) -> anyhow::Result<()> {
    let operator = Operator::new(config, patience)?;
    let after_upgrade = machines.find(config.load()?.machine).ok().and_then(|it| it.after_upgrade);
    block_on(async {
        let (mut survey, began) = (operator.survey().await?.0, Instant::now());
        // Among many nodes, one is often too busy to answer in time.
        while survey.up().count() < survey.nodes.len() && began.elapsed() < SETTLING {
            sleep(POLL).await;
            survey = operator.survey().await?.0;
        }
        let drafts = admin::drafts(&operator.cluster, &survey.membership).await;
        let raise = |next: &mut Membership| raise(next, &survey, &drafts);
        say!("the log is in format {}", operator.change(raise).await?.format)?;
        if let Some(step) = after_upgrade
            && let Err(error) = finish_by(operator.deadline(), step(operator.cluster.clone())).await
        {
            eprintln!("warning: {error:#}; give this command again");
        }
        Ok(())
    })
}

/// Bounds the state machine's own step, which may make any number of requests.
async fn finish_by(
    deadline: Instant,
    step: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let outcome = timeout_at(deadline, step).await;
    outcome.context("the state machine's last step of the upgrade did not end within --timeout")?
}

/// A node that goes back to the old release after the survey exits when it hears of the new format. To the
/// others it has then merely crashed, so this check protects only the cluster's redundancy.
fn raise(
    next: &mut Membership,
    survey: &Survey,
    drafts: &BTreeMap<NodeId, Draft>,
) -> anyhow::Result<()> {
    let format = LogFormat::LATEST;
    let mut servers = survey.up().filter(|(_, member, _)| member.is_trusted());
    if let Some((_, member, status)) = servers.find(|(.., it)| it.formats.newest > format) {
        let (name, formats) = (&member.name, status.formats);
        bail!(
            "{name} serves {formats}, and this program only up to {format}; give this command with the newer release"
        );
    }
    if next.format >= format {
        return Ok(());
    }
    ensure!(
        next.format >= Formats::SERVED.oldest,
        "the log is in format {}, which this program does not serve; run `gridlog upgrade finish` \
         under release 0.4.0 first",
        next.format
    );
    let (mut silent, mut older, mut of_other_drafts) = (Vec::new(), Vec::new(), Vec::new());
    for (id, Member { name, .. }) in &next.nodes {
        match (survey.nodes.get(id).map(|it| &it.status), drafts.get(id)) {
            (Some(Ok(status)), _) if status.formats.newest < format => older.push(name.clone()),
            (Some(Ok(_)), Some(&Draft::OURS)) => {}
            (Some(Ok(_)), Some(draft)) => of_other_drafts.push(format!("{name} has draft {draft}")),
            _ => silent.push(name.clone()),
        }
    }
    if !older.is_empty() {
        bail!("{} cannot serve format {format}; upgrade those nodes first", some_of(&older));
    }
    ensure!(
        of_other_drafts.is_empty(),
        "some nodes have another draft of log format {format} than this program's draft {}: {}; run one \
         build on every node, and give this command with it",
        Draft::OURS,
        some_of(&of_other_drafts)
    );
    ensure!(
        silent.is_empty(),
        "{} did not say which formats it serves; start or remove those nodes first",
        some_of(&silent)
    );
    next.format = format;
    Ok(())
}

#[cfg(test)]
mod tests {
    use gridlog_log_client::admin::{Error, NodeReport};
    use gridlog_protocol::testing;
    use gridlog_protocol::wire::status::Status;

    use super::*;

    fn raise_beside(answer: Option<Result<Formats, Error>>) -> Result<LogFormat, String> {
        raise_beside_draft(answer, Some(Draft::OURS))
    }

    /// Raises the format in a cluster of two nodes, of which `p2` gives this answer and has this draft.
    fn raise_beside_draft(
        answer: Option<Result<Formats, Error>>,
        draft: Option<Draft>,
    ) -> Result<LogFormat, String> {
        let drafts = [Some((NodeId(1), Draft::OURS)), draft.map(|it| (NodeId(2), it))];
        let membership = testing::two_proxies().membership;
        let answers = [(NodeId(1), Some(Ok(Formats::SERVED))), (NodeId(2), answer)];
        let nodes = answers.into_iter().filter_map(|(id, answer)| {
            let status = answer?.map(|formats| Status { formats, ..Status::default() });
            Some((id, NodeReport { member: membership.nodes[&id].clone(), status }))
        });
        let (nodes, revoked, stray_seeds) = (nodes.collect(), Default::default(), Vec::new());
        let mut next =
            Membership { format: Formats::SERVED.oldest, ..Membership::clone(&membership) };
        let survey =
            Survey { membership, nodes, revoked, unrevoked: Vec::new(), stray_seeds, first: None };
        raise(&mut next, &survey, &drafts.into_iter().flatten().collect())
            .map(|()| next.format)
            .map_err(|it| it.to_string())
    }

    #[tokio::test]
    async fn a_last_step_that_never_ends_is_given_up() {
        let error = finish_by(Instant::now(), std::future::pending()).await.unwrap_err();
        assert!(error.to_string().contains("--timeout"), "{error}");
    }

    #[test]
    fn the_format_is_not_raised_while_two_drafts_share_the_cluster() {
        let beside = |draft| raise_beside_draft(Some(Ok(Formats::SERVED)), draft).unwrap_err();
        assert!(beside(Some(Draft(99))).contains("p2 has draft 99"));
        assert!(beside(None).starts_with("p2 did not say"));
    }

    #[test]
    fn the_format_is_raised_only_if_every_member_has_said_that_it_serves_it() {
        assert_eq!(raise_beside(Some(Ok(Formats::SERVED))), Ok(LogFormat::LATEST));
        let older = raise_beside(Some(Ok(Formats::only(LogFormat::V6)))).unwrap_err();
        assert!(older.starts_with("p2 cannot serve format 7"), "{older}");
        let formats = Formats { newest: LogFormat(8), ..Formats::SERVED };
        let newer = raise_beside(Some(Ok(formats))).unwrap_err();
        assert!(newer.ends_with("give this command with the newer release"), "{newer}");
        for down_or_added_since in [Some(Err(Error::TimedOut)), None] {
            let silent = raise_beside(down_or_added_since).unwrap_err();
            assert!(silent.starts_with("p2 did not say"), "{silent}");
        }
    }
}
