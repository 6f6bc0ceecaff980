//! Works out from every node's measurements which machines make requests slow.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_protocol::NodeId;
use serde::Serialize;

use super::Survey;

/// A mean this large takes stalls of several milliseconds, often enough to show in the p99.
const NOTABLE_LATENESS: Duration = Duration::from_millis(1);

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SlowHost {
    pub host: String,
    /// The latest of the nodes on it.
    pub node: String,
    pub lateness_ms: f64,
}

impl Survey {
    /// The machines on which some node is usually late, the latest first. A cluster on one machine
    /// has none.
    pub fn slow_hosts(&self) -> Vec<SlowHost> {
        if !self.membership.spans_hosts(self.nodes.keys().copied()) {
            return Vec::new();
        }
        let reports = self.up().map(|(id, _, status)| (id, &status.lateness[..]));
        let mut hosts: Vec<SlowHost> = Vec::new();
        for (lateness, id) in late_nodes(reports) {
            let Some(member) = self.membership.nodes.get(&id) else { continue };
            if hosts.iter().all(|known| known.host != member.host()) {
                let (host, node) = (member.host().into(), member.name.clone());
                hosts.push(SlowHost { host, node, lateness_ms: lateness.as_secs_f64() * 1e3 });
            }
        }
        hosts
    }
}

/// A node is as late as it finds itself, or as the median of its peers finds it. So one observer with
/// a bad link cannot blame a healthy machine. The latest comes first.
fn late_nodes<'a>(
    reports: impl Iterator<Item = (NodeId, &'a [(NodeId, Duration)])>,
) -> Vec<(Duration, NodeId)> {
    let mut opinions = BTreeMap::<NodeId, (Duration, Vec<Duration>)>::new();
    for (observer, report) in reports {
        for &(node, lateness) in report {
            let (own, others) = opinions.entry(node).or_default();
            if node == observer { *own = lateness.max(*own) } else { others.push(lateness) }
        }
    }
    let judged = opinions.into_iter().map(|(node, (own, mut others))| {
        others.sort_unstable();
        let median = others.get(others.len().saturating_sub(1) / 2).copied();
        (own.max(median.unwrap_or_default()), node)
    });
    let mut late: Vec<_> = judged.filter(|&(lateness, _)| lateness >= NOTABLE_LATENESS).collect();
    late.sort_unstable_by(|a, b| b.cmp(a));
    late
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_late_by_its_own_account_or_by_that_of_most_peers() {
        let late = |node, ms| (NodeId(node), Duration::from_millis(ms));
        let reports = [
            (NodeId(1), vec![late(1, 2), late(8, 5), late(9, 30)]),
            (NodeId(2), vec![late(2, 0), late(8, 4), late(9, 0)]),
            (NodeId(3), vec![late(3, 0), late(8, 0), late(9, 0)]),
        ];
        let found = late_nodes(reports.iter().map(|(id, report)| (*id, &report[..])));
        let found: Vec<_> = found.into_iter().map(|(lateness, node)| (node, lateness)).collect();
        assert_eq!(found, [late(8, 4), late(1, 2)]);
    }
}
