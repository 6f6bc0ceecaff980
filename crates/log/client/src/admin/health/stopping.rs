//! Whether some nodes can be stopped now, and started again, without an outage or an operator.

use std::collections::BTreeSet;

use gridlog_cluster::Loss;
use gridlog_protocol::membership::Flag;
use gridlog_protocol::{NodeId, Role};
use serde::Serialize;

use super::Severity;
use super::outage::outage_without;
use super::redundancy::{is, is_at_work, is_saving};
use crate::admin::Survey;

/// What it would cost to stop some nodes.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StopVerdict {
    /// A warning if requests would be served only until the log is full.
    pub severity: Severity,
    pub detail: String,
}

impl StopVerdict {
    /// The acceptors that stay must be a read quorum of voters. Such a quorum can also elect a
    /// leader, and let the others back in whatever has become of their disks.
    ///
    /// A fault takes seconds to show here, so a caller must also wait until nothing is
    /// [untested](super::untested_without).
    pub fn of(survey: &Survey, stopped: &BTreeSet<NodeId>) -> StopVerdict {
        let membership = &*survey.membership;
        let has_failed = |&node: &NodeId| {
            !is(survey, node, is_saving)
                || membership.has_role(node, Role::Replica)
                    && !is_at_work(survey, node, Role::Replica)
        };
        let lost = stopped | &membership.nodes.keys().copied().filter(has_failed).collect();
        let is_silent = |node| stopped.contains(&node) || !is(survey, node, |_| true);
        let has_diverged = |node| {
            membership.has_flag(node, Flag::Diverged)
                || is(survey, node, |it| it.replica.as_ref().is_some_and(|it| it.diverged))
        };
        let holds_log =
            membership.with_role(Role::Replica).any(|it| is_silent(it) && has_diverged(it));
        let (severity, detail) = match (
            outage_without(survey, stopped),
            Loss::of(membership, &lost),
        ) {
            (Some(part), _) => (Severity::Critical, format!("no working {part} would be left")),
            _ if !survey.is_leader_confirmed() => {
                (Severity::Critical, "an election or a change of membership is under way".into())
            }
            (_, Loss::Service(what) | Loss::Data(what)) => {
                (Severity::Critical, format!("the cluster would be without {what}"))
            }
            (_, Loss::Trimming(what)) => (
                Severity::Warning,
                format!("writes would stop once the log is full, for lack of {what}"),
            ),
            (_, Loss::Nothing) if holds_log => (
                Severity::Warning,
                "writes would stop once the log is full, since it is not trimmed past a replica \
                     that has diverged"
                    .into(),
            ),
            (_, Loss::Nothing) => (Severity::Ok, "the other nodes can serve every request".into()),
        };
        StopVerdict { severity, detail }
    }
}
