//! What the healer is doing, and what keeps it from doing more.

use gridlog_protocol::Membership;
use gridlog_protocol::membership::Repair;
use gridlog_protocol::wire::healing::HealerStatus;

use super::{Finding, Kind};
use crate::admin::Survey;

const SUBJECT: &str = "the healer";

pub fn findings(survey: &Survey) -> Vec<Finding> {
    let leader = survey.leader().and_then(|node| survey.nodes[&node].status.as_ref().ok());
    let healer = leader.and_then(|status| status.healer.as_ref());
    let mut all = healer.map_or_else(Vec::new, |it| of_healer(it, &survey.membership));
    // The healer says why a grid stays shrunk, but only while it is on and has called the roll.
    if survey.membership.is_shrunk() && all.is_empty() {
        all.push(match survey.membership.healing.delays {
            Some(_) => {
                Finding::new(Kind::Healing, SUBJECT, "the grid has yet to grow to three rows")
            }
            None => Finding::new(
                Kind::HealingBlocked,
                SUBJECT,
                "the grid has shrunk to two rows, and healing is off; run `gridlog healing on` or \
                 `gridlog grid reshape`",
            ),
        });
    }
    all
}

fn of_healer(healer: &HealerStatus, membership: &Membership) -> Vec<Finding> {
    let rebuilds = membership.replacements().map(|(old, spare)| Repair::Rebuild { old, spare });
    let repairs = rebuilds.chain(healer.attempt.clone());
    let doing = repairs.map(|it| Finding::new(Kind::Healing, SUBJECT, it.describe(membership)));
    let blocked =
        healer.obstacles.iter().map(|why| Finding::new(Kind::HealingBlocked, SUBJECT, why));
    doing.chain(blocked).collect()
}
