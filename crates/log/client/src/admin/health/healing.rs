//! What the healer is doing, and what keeps it from doing more.

use gridlog_protocol::membership::Repair;

use super::{Finding, Kind};
use crate::admin::Survey;

const SUBJECT: &str = "the healer";

pub fn findings(survey: &Survey) -> Vec<Finding> {
    let leader = survey.leader().and_then(|node| survey.nodes[&node].status.as_ref().ok());
    let Some(healer) = leader.and_then(|status| status.healer.as_ref()) else { return Vec::new() };
    let rebuilds =
        survey.membership.replacements().map(|(old, spare)| Repair::Rebuild { old, spare });
    let repairs = rebuilds.chain(healer.attempt.clone());
    let doing =
        repairs.map(|it| Finding::new(Kind::Healing, SUBJECT, it.describe(&survey.membership)));
    let blocked =
        healer.obstacles.iter().map(|why| Finding::new(Kind::HealingBlocked, SUBJECT, why));
    doing.chain(blocked).collect()
}
