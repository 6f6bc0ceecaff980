//! The one judgement of a cluster's health: from the nodes' reports to a list of troubles.
//!
//! `gridlog health`, `gridlog status`, the status page and the alerts all show this list, and add no
//! rule of their own. Nodes report only facts. Every threshold is in this module.

mod healing;
mod keys;
mod kind;
mod nodes;
mod outage;
mod placing;
mod redundancy;
mod service;
mod stopping;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, SystemTime};

use gridlog_transport::tls::TlsError;
use serde::Serialize;

pub use self::kind::{Kind, Severity};
pub use self::outage::{Untested, outage, untested, untested_without};
pub use self::stopping::StopVerdict;
use super::Survey;

const MAX_NAMES_LISTED: usize = 6;
/// A disk or a replica that has got nowhere for this long is stalled, and not just slow or in a failover.
pub const STALL: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Health {
    /// That of the worst trouble.
    pub severity: Severity,
    /// A few words for the whole cluster.
    pub summary: &'static str,
    /// The worst first.
    pub troubles: Vec<Trouble>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Trouble {
    pub kind: Kind,
    pub severity: Severity,
    /// What has the trouble: nodes by name, or such as `shard 2`. Subjects with the same detail share
    /// one trouble, so that a lost zone is not hundreds of them.
    pub subjects: Vec<String>,
    /// What is wrong. Only this part changes while a trouble lasts.
    pub detail: String,
    pub remedy: &'static str,
}

/// One subject's trouble.
struct Finding {
    kind: Kind,
    subject: String,
    detail: String,
}

impl Finding {
    fn new(kind: Kind, subject: impl Into<String>, detail: impl Into<String>) -> Finding {
        Finding { kind, subject: subject.into(), detail: detail.into() }
    }
}

impl Health {
    /// `now` is the time of day, against which certificates expire.
    pub fn of(survey: &Survey, now: SystemTime) -> Health {
        Health::with(Vec::new(), survey, now)
    }

    /// The same, with what the caller's `folder` of certificates shows.
    pub fn with_keys(survey: &Survey, folder: &Path, now: SystemTime) -> Result<Health, TlsError> {
        Ok(Health::with(keys::findings(&survey.membership, folder)?, survey, now))
    }

    fn with(others: Vec<Finding>, survey: &Survey, now: SystemTime) -> Health {
        let mut findings = match survey.up().next() {
            None => no_answer(survey),
            Some(_) => {
                let all = redundancy::findings(survey).chain(service::findings(survey));
                all.chain(nodes::findings(survey, now)).chain(healing::findings(survey)).collect()
            }
        };
        findings.extend(others);
        let troubles = group(findings);
        let severity = troubles.first().map_or(Severity::Ok, |worst| worst.severity);
        Health { severity, summary: severity.summary(), troubles }
    }
}

/// Each node's error is kept, since it tells a stopped cluster from an expired certificate.
fn no_answer(survey: &Survey) -> Vec<Finding> {
    let whole = Finding::new(Kind::NoAnswer, "the cluster", "no node answers");
    survey.nodes.values().filter_map(nodes::down).chain([whole]).collect()
}

fn group(findings: Vec<Finding>) -> Vec<Trouble> {
    let mut groups = BTreeMap::<_, Vec<String>>::new();
    for Finding { kind, subject, detail } in findings {
        groups.entry((Reverse(kind.severity()), kind, detail)).or_default().push(subject);
    }
    let trouble = |((Reverse(severity), kind, detail), subjects)| Trouble {
        kind,
        severity,
        subjects,
        detail,
        remedy: Kind::remedy(kind),
    };
    groups.into_iter().map(trouble).collect()
}

/// The first few of `names`, and how many more there are.
pub fn some_of<T: AsRef<str>>(names: &[T]) -> String {
    let shown: Vec<_> = names.iter().take(MAX_NAMES_LISTED).map(AsRef::as_ref).collect();
    match names.len().saturating_sub(MAX_NAMES_LISTED) {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
