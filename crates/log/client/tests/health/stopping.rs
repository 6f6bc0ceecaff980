//! Whether nodes may be stopped.

use std::collections::BTreeSet;

use gridlog_log_client::admin::Verdict;
use gridlog_log_client::admin::health::{StopVerdict, untested_without};
use gridlog_protocol::membership::Flag;
use gridlog_protocol::{LogFormat, Membership, NodeId};

use super::*;

impl Reports {
    fn ids(&self, names: &[&str]) -> BTreeSet<NodeId> {
        names.iter().map(|name| self.0.membership.id_of(name).unwrap()).collect()
    }

    #[track_caller]
    fn expect_stop(&self, names: &[&str], severity: Severity, words: &str) {
        let verdict = StopVerdict::of(&self.0, &self.ids(names));
        assert!(verdict.severity == severity && verdict.detail.contains(words), "{verdict:?}");
    }
}

#[test]
fn one_node_of_each_role_may_stop_but_not_the_last() {
    let reports = three_replicas();
    let row = ["leader-0", "proxy-0", "batcher-0", "unbatcher-0", "acceptor-0-0", "replica-0-0"];
    reports.expect_stop(&row, Severity::Ok, "");
    for role in ["leader", "proxy", "batcher", "unbatcher"] {
        let both = [&*format!("{role}-0"), &format!("{role}-1")];
        reports.expect_stop(&both, Severity::Critical, &format!("no working {role} "));
    }
    reports.expect_stop(&["acceptor-0-0", "acceptor-0-2"], Severity::Critical, "quorum");
    let shard = ["replica-0-0", "replica-0-1", "replica-0-2"];
    reports.expect_stop(&shard, Severity::Critical, "replica of shard 0");
}

#[test]
fn an_acceptor_may_not_stop_while_another_cannot_vote() {
    let faults: [fn(&mut Reports); 5] = [
        |it| it.stop("acceptor-0-1"),
        |it| it.acceptor("acceptor-0-1").standing = Standing::Restarted,
        |it| it.acceptor("acceptor-0-1").standing = Standing::Vouched,
        |it| it.acceptor("acceptor-0-1").is_disk_full = true,
        |it| it.acceptor("acceptor-0-1").disk_delay = LONG,
    ];
    for fault in faults {
        let mut reports = three_replicas();
        fault(&mut reports);
        reports.expect_stop(&["acceptor-0-0"], Severity::Critical, "quorum of acceptors");
        reports.expect_stop(&["acceptor-0-1"], Severity::Ok, "");
    }
}

#[test]
fn a_stop_that_ends_trimming_is_a_warning() {
    Reports::new().expect_stop(&["replica-1-0"], Severity::Warning, "once the log is full");
    let mut reports = three_replicas();
    reports.replica("replica-0-1").serving = false;
    reports.expect_stop(&["replica-0-0"], Severity::Warning, "shard 0");
    reports.expect_stop(&["replica-0-1"], Severity::Ok, "");
    reports.expect_stop(&["replica-0-0", "replica-0-2"], Severity::Critical, "shard 0");
}

#[test]
fn no_node_may_stop_while_a_change_is_undecided() {
    let mut reports = three_replicas();
    reports.status("leader-0").leader.as_mut().unwrap().is_change_undecided = true;
    reports.expect_stop(&["batcher-0"], Severity::Critical, "under way");
}

#[test]
fn a_stop_counts_only_on_links_that_have_worked_since_it_was_asked_for() {
    let mut reports = three_replicas();
    let stopped = reports.ids(&["proxy-0"]);
    reports.last_worked(AGE / 2);
    assert_eq!(untested_without(&reports.0, &stopped, AGE), None);
    reports.status("proxy-1").process.heard_at_ms.clear();
    assert!(untested_without(&reports.0, &stopped, AGE).is_some());
    let acceptors = reports.0.membership.with_role(Role::Acceptor).collect();
    reports.status("proxy-1").process.silent_peers = acceptors;
    reports.expect_stop(&["proxy-0"], Severity::Critical, "no working proxy");
}

#[test]
fn a_zone_that_only_the_file_gives_is_in_doubt_in_a_cluster_from_before_format_5() {
    for (format, is_in_doubt) in [(LogFormat::V4, true), (LogFormat::V5, false)] {
        let mut reports = three_replicas();
        let mut first = Membership { format, ..Membership::clone(&reports.0.membership) };
        first.nodes.get_mut(&first.id_of("acceptor-0-0").unwrap()).unwrap().zone = "east".into();
        reports.0.first = Some(first.into());
        let troubles = Health::of(&reports.0, std::time::SystemTime::now()).troubles;
        assert_eq!(troubles.iter().any(|it| it.kind == Kind::ZoneUnclear), is_in_doubt);
    }
}

#[test]
fn a_diverged_replica_holds_up_trimming_once_it_is_stopped_and_still_counts_as_differing() {
    let mut reports = three_replicas();
    let outvoted = reports.0.membership.id_of("replica-0-0").unwrap();
    std::sync::Arc::make_mut(&mut reports.0.membership).flags.insert((Flag::Diverged, outvoted));
    reports.expect_stop(&["replica-0-0"], Severity::Warning, "has diverged");
    reports.expect_stop(&["proxy-0"], Severity::Ok, "");
    reports.stop("replica-0-0");
    reports.expect_stop(&["proxy-0"], Severity::Warning, "has diverged");
    assert!(Verdict::of(&reports.0, Default::default()).differs());
}
