//! What the judgement of health makes of the nodes' reports.

mod causes;
mod stopping;

use std::time::{Duration, UNIX_EPOCH};

use gridlog_cluster::Layout;
use gridlog_log_client::admin::health::{Health, Kind, Severity, Untested, outage, untested};
use gridlog_log_client::admin::{Error, NodeReport, Survey};
use gridlog_protocol::grid::Standing;
use gridlog_protocol::wire::planner::{FailingVolume, PlannerStatus};
use gridlog_protocol::wire::status::{
    AcceptorStatus, LeaderStatus, ListSummary, ReplicaStatus, RequestCounts, RevokedNames,
    StateHash, Status,
};
use gridlog_protocol::{Grid, LogFormat, Member, Membership, Placement, Role, ShardId, Slot};
use strum::VariantArray;

const LONG: Duration = Duration::from_secs(10);
const DAY_S: u64 = 24 * 3600;
const NOW_S: u64 = 1000 * DAY_S;

/// Reports that say that all is well, until a test changes them.
struct Reports(Survey);

impl Reports {
    /// Two shards of two replicas, three acceptors, and two of each other role.
    fn new() -> Reports {
        Reports::with(|_| {})
    }

    fn with(change: impl FnOnce(&mut Membership)) -> Reports {
        let layout = Layout { shards: Some(2), replicas: Some(2), ..Layout::default() };
        let mut membership = layout.membership().unwrap();
        change(&mut membership);
        Reports::of(membership)
    }

    fn of(membership: Membership) -> Reports {
        let report = |it: &Member| NodeReport { member: it.clone(), status: Ok(at_work(it)) };
        let nodes = membership.nodes.iter().map(|(&id, member)| (id, report(member))).collect();
        Reports(Survey {
            nodes,
            membership: membership.into(),
            revoked: Default::default(),
            unrevoked: Vec::new(),
            stray_seeds: Vec::new(),
            first: None,
        })
    }

    fn report(&mut self, name: &str) -> &mut Result<Status, Error> {
        let id = self.0.membership.id_of(name).unwrap_or_else(|| panic!("there is no {name}"));
        &mut self.0.nodes.get_mut(&id).unwrap().status
    }

    fn status(&mut self, name: &str) -> &mut Status {
        self.report(name).as_mut().unwrap()
    }

    fn replica(&mut self, name: &str) -> &mut ReplicaStatus {
        self.status(name).replica.as_mut().unwrap()
    }

    fn acceptor(&mut self, name: &str) -> &mut AcceptorStatus {
        self.status(name).acceptor.as_mut().unwrap()
    }

    fn stop(&mut self, name: &str) {
        *self.report(name) = Err(Error::TimedOut);
    }

    fn health(&self) -> Health {
        Health::of(&self.0, UNIX_EPOCH + Duration::from_secs(NOW_S))
    }

    /// Each of `troubles` is a kind and its subjects.
    #[track_caller]
    fn expect(&self, severity: Severity, troubles: &[&str]) {
        let health = self.health();
        let found =
            health.troubles.iter().map(|it| format!("{} {}", it.kind, it.subjects.join(" ")));
        assert_eq!(found.collect::<Vec<_>>(), troubles);
        assert_eq!(health.severity, severity);
    }

    #[track_caller]
    fn expect_all_well(&self) {
        self.expect(Severity::Ok, &[]);
    }

    fn first_detail(&self) -> String {
        self.health().troubles.remove(0).detail
    }
}

/// One shard of three replicas, so that trimming survives the loss of one.
fn three_replicas() -> Reports {
    let layout = Layout { shards: Some(1), replicas: Some(3), ..Layout::default() };
    Reports::of(layout.membership().unwrap())
}

fn at_work(member: &Member) -> Status {
    let (has, mut status) = (|role| member.roles.contains(&role), Status::default());
    status.process.uptime_ms = 60_000;
    status.leader = has(Role::Leader).then(|| LeaderStatus {
        leading: member.name == "leader-0",
        is_change_undecided: false,
        ballot: Default::default(),
        progress: Default::default(),
    });
    status.acceptor = has(Role::Acceptor).then(|| AcceptorStatus {
        standing: Standing::Voter,
        log: None,
        promised: Default::default(),
        watermark: Default::default(),
        trimmed: Default::default(),
        votes: 0,
        is_disk_full: false,
        acceptors_seen: Vec::new(),
        has_partners: false,
        disk_delay: Duration::ZERO,
    });
    let replica = ReplicaStatus { serving: true, state_limit_bytes: 1000, ..Default::default() };
    status.replica = has(Role::Replica).then_some(replica);
    status
}

#[test]
fn a_cluster_in_which_no_node_answers_has_that_trouble_and_no_other() {
    let mut reports = Reports::new();
    reports.expect_all_well();
    reports.0.nodes.values_mut().for_each(|node| node.status = Err(Error::TimedOut));
    let Health { severity, troubles, .. } = reports.health();
    assert_eq!(severity, Severity::Critical);
    assert_eq!(
        troubles.iter().map(|it| it.kind).collect::<Vec<_>>(),
        [Kind::NoAnswer, Kind::NodeDown]
    );
    assert_eq!(troubles[1].subjects.len(), reports.0.nodes.len());
}

#[test]
fn a_role_loses_its_redundancy_and_then_its_service() {
    for (role, subject) in
        [("proxy", "proxy leaders"), ("batcher", "batchers"), ("unbatcher", "unbatchers")]
    {
        let mut reports = Reports::new();
        reports.stop(&format!("{role}-0"));
        let troubles = [format!("node_down {role}-0"), format!("redundancy_lost the {subject}")];
        reports.expect(Severity::Warning, &[&troubles[0], &troubles[1]]);
        reports.stop(&format!("{role}-1"));
        let troubles = [format!("role_down the {subject}"), format!("node_down {role}-0 {role}-1")];
        reports.expect(Severity::Critical, &[&troubles[0], &troubles[1]]);
    }
}

#[test]
fn a_batcher_that_is_cut_off_does_not_count() {
    let mut reports = Reports::new();
    reports.status("batcher-0").is_cut_off = true;
    reports.expect(Severity::Warning, &["redundancy_lost the batchers"]);
}

#[test]
fn a_standby_is_no_leader_until_it_leads() {
    let mut reports = Reports::new();
    reports.stop("leader-0");
    reports.expect(Severity::Critical, &["no_leader the leaders", "node_down leader-0"]);
    reports.status("leader-1").leader.as_mut().unwrap().leading = true;
    reports.expect(Severity::Warning, &["node_down leader-0", "redundancy_lost the leaders"]);
}

#[test]
fn acceptors_count_only_while_they_can_vote() {
    let mut reports = Reports::new();
    reports.acceptor("acceptor-0-0").standing = Standing::Restarted;
    reports.expect(Severity::Warning, &["redundancy_lost the acceptors"]);
    reports.acceptor("acceptor-0-1").is_disk_full = true;
    reports.expect(
        Severity::Critical,
        &["acceptor_disk_full acceptor-0-1", "no_quorum the acceptors"],
    );
    assert_eq!(reports.health().troubles[1].detail, "1 of 3 can vote, which is no write quorum");
}

#[test]
fn a_voter_counts_only_once_the_leader_has_reached_it() {
    let mut reports = Reports::new();
    reports.status("leader-0").leader.as_mut().unwrap().ballot.round = 2;
    for (acceptor, round) in [("acceptor-0-0", 1), ("acceptor-0-1", 2), ("acceptor-0-2", 2)] {
        reports.acceptor(acceptor).promised.round = round;
    }
    reports.expect(Severity::Warning, &["redundancy_lost the acceptors"]);
    reports.acceptor("acceptor-0-0").promised.round = 2;
    reports.expect_all_well();
}

#[test]
fn one_acceptors_full_disk_is_critical_although_the_others_take_the_writes() {
    let mut reports = Reports::new();
    reports.acceptor("acceptor-0-0").is_disk_full = true;
    reports.status("acceptor-0-0").waiting.push("its disk is full".into());
    let troubles = ["acceptor_disk_full acceptor-0-0", "redundancy_lost the acceptors"];
    reports.expect(Severity::Critical, &troubles);
    assert_eq!(reports.first_detail(), "its disk is full");
}

#[test]
fn one_short_column_stops_reads_although_another_takes_the_writes() {
    let layout = Layout { grid: Some("3x2".parse().unwrap()), ..Layout::default() };
    let membership = layout.membership().unwrap();
    let name = |row: usize| membership.name_of(membership.grid.columns[1][row]).to_owned();
    let (names, mut reports) = ([name(0), name(1)], Reports::of(membership));
    reports.acceptor(&names[0]).standing = Standing::Lost;
    reports.expect(Severity::Warning, &["redundancy_lost the acceptors"]);
    reports.acceptor(&names[1]).standing = Standing::Lost;
    assert_eq!(reports.first_detail(), "4 of 6 can vote, which is no read quorum");
}

#[test]
fn a_layout_without_redundancy_is_a_trouble_only_for_data() {
    let reports = Reports::with(|membership| {
        membership.grid = Grid::new(membership.grid.columns.clone(), 3);
        let gone = ["leader-1", "proxy-1", "replica-1-1"];
        membership.nodes.retain(|_, member| !gone.contains(&&*member.name));
    });
    reports.expect(Severity::Warning, &["redundancy_lost shard 1"]);
}

#[test]
fn a_shard_with_fewer_replicas_up_than_the_write_quorum_is_said_to_stop_trimming() {
    for (replicas, is_trimmed) in [(3, false), (4, true)] {
        let layout = Layout {
            grid: Some("5x1".parse().unwrap()),
            replicas: Some(replicas),
            ..Layout::default()
        };
        let mut reports = Reports::of(layout.membership().unwrap());
        reports.stop("replica-0-0");
        let says_so = reports.health().troubles.iter().any(|it| it.detail.contains("not trimmed"));
        assert_eq!(says_so, !is_trimmed);
    }
}

#[test]
fn a_host_or_zone_with_every_copy_of_a_write_is_a_trouble_unless_it_is_the_only_one() {
    let with = |names: [&str; 2], place: fn(&mut Member)| {
        Reports::with(|membership| {
            for (id, member) in &mut membership.nodes {
                member.zone = format!("z{id}");
                if names.contains(&&*member.name) {
                    place(member);
                }
            }
        })
    };
    let (acceptors, replicas) = (["acceptor-0-0", "acceptor-0-2"], ["replica-1-0", "replica-1-1"]);
    for names in [acceptors, replicas] {
        with(names, |it| it.zone = "east".into())
            .expect(Severity::Warning, &["copies_in_one_place zone east"]);
        with(names, |it| it.address = "db1:7400".into())
            .expect(Severity::Warning, &["copies_in_one_place host db1"]);
    }
    with([acceptors[0], replicas[0]], |it| it.zone = "east".into()).expect_all_well();
    Reports::with(|it| it.nodes.values_mut().for_each(|it| it.zone = "east".into()))
        .expect_all_well();
}

#[test]
fn a_leader_is_confirmed_only_by_a_write_quorum_and_while_it_has_proposed_no_change() {
    let mut reports = Reports::new();
    reports.stop("acceptor-0-0");
    assert!(reports.0.is_leader_confirmed());
    reports.acceptor("acceptor-0-1").promised.round += 1;
    assert!(!reports.0.is_leader_confirmed());

    let mut reports = Reports::new();
    reports.status("leader-0").leader.as_mut().unwrap().is_change_undecided = true;
    assert!(!reports.0.is_leader_confirmed());
}

#[test]
fn a_shard_without_a_serving_replica_stops_requests_unless_it_is_empty() {
    let fail = |mut reports: Reports| {
        reports.stop("replica-1-0");
        reports.replica("replica-1-1").serving = false;
        reports
    };
    let troubles = ["shard_down shard 1", "node_down replica-1-0", "replica_lagging replica-1-1"];
    fail(Reports::new()).expect(Severity::Critical, &troubles);
    let with_empty_shard = Reports::with(|it| it.placement = Placement::even(1));
    fail(with_empty_shard).expect(Severity::Warning, &troubles[1..]);
}

#[test]
fn an_acceptor_whose_disk_hangs_counts_for_no_write_quorum() {
    let mut reports = Reports::new();
    reports.acceptor("acceptor-0-0").disk_delay = Duration::from_secs(1);
    reports.expect_all_well();
    reports.acceptor("acceptor-0-0").disk_delay = LONG;
    reports
        .expect(Severity::Warning, &["disk_stalled acceptor-0-0", "redundancy_lost the acceptors"]);
    reports.acceptor("acceptor-0-1").disk_delay = LONG;
    let troubles = ["no_quorum the acceptors", "disk_stalled acceptor-0-0 acceptor-0-1"];
    reports.expect(Severity::Critical, &troubles);
}

#[test]
fn acceptors_whose_syncs_all_take_seconds_are_no_outage() {
    let mut reports = Reports::new();
    let names = ["acceptor-0-0", "acceptor-0-1", "acceptor-0-2"];
    names.into_iter().for_each(|it| reports.acceptor(it).disk_delay = Duration::from_secs(5));
    let stalled = format!("disk_stalled {}", names.join(" "));
    reports.expect(Severity::Warning, &[&stalled, "redundancy_lost the acceptors"]);
}

#[test]
fn a_replica_whose_disk_hangs_is_no_copy() {
    let mut reports = Reports::new();
    reports.replica("replica-1-0").disk_delay = LONG;
    reports.expect(Severity::Warning, &["disk_stalled replica-1-0", "redundancy_lost shard 1"]);
}

#[test]
fn replicas_without_new_slots_are_cut_off_if_the_log_goes_on_and_otherwise_show_it_stalled() {
    let mut reports = Reports::new();
    reports.status("leader-0").leader.as_mut().unwrap().progress.committed = Slot(100);
    ["replica-0-0", "replica-0-1"]
        .into_iter()
        .for_each(|it| reports.replica(it).applied = Slot(100));
    reports.replica("replica-1-0").starved_for = LONG;
    reports.expect(Severity::Warning, &["replica_lagging replica-1-0", "redundancy_lost shard 1"]);
    reports.replica("replica-1-1").starved_for = LONG;
    let cut_off = ["shard_down shard 1", "replica_lagging replica-1-0 replica-1-1"];
    reports.expect(Severity::Critical, &cut_off);

    reports.replica("replica-0-0").starved_for = LONG;
    reports.expect(Severity::Critical, &cut_off);
    reports.replica("replica-0-1").starved_for = LONG;
    reports.expect(Severity::Critical, &["log_stalled the log", cut_off[0], cut_off[1]]);
}

#[test]
fn a_log_that_stands_still_is_stalled_during_an_election_too() {
    let mut reports = Reports::new();
    reports.status("leader-0").leader.as_mut().unwrap().leading = false;
    reports.expect(Severity::Critical, &["no_leader the leaders"]);
    for name in ["replica-0-0", "replica-0-1", "replica-1-0", "replica-1-1"] {
        reports.replica(name).starved_for = LONG;
    }
    reports.expect(Severity::Critical, &["no_leader the leaders", "log_stalled the log"]);
}

#[test]
fn an_idle_shard_that_hears_no_proxy_leader_is_not_down_while_it_can_fetch_slots() {
    for (also_cut, severity) in [
        (Role::Proxy, Severity::Warning),
        (Role::Acceptor, Severity::Critical),
        (Role::Leader, Severity::Critical),
    ] {
        let mut reports = Reports::new();
        reports.status("leader-0").leader.as_mut().unwrap().progress.committed = Slot(100);
        let all = reports.0.membership.clone();
        for name in ["replica-1-0", "replica-1-1"] {
            reports.replica(name).starved_for = LONG;
            reports.status(name).process.silent_peers =
                all.with_role(Role::Proxy).chain(all.with_role(also_cut)).collect();
        }
        assert_eq!(reports.health().severity, severity, "{also_cut}");
    }
}

#[test]
fn a_shard_that_no_batcher_or_no_unbatcher_hears_is_down() {
    for role in ["batcher", "unbatcher"] {
        let mut reports = Reports::new();
        let shard = Vec::from_iter(reports.0.membership.replicas_of(ShardId(1)));
        reports.status(&format!("{role}-0")).process.silent_peers = shard.clone();
        reports.expect(Severity::Warning, &[&format!("link_cut {role}-0")]);
        reports.status(&format!("{role}-1")).process.silent_peers = shard;
        let links = format!("link_cut {role}-0 {role}-1");
        reports.expect(Severity::Critical, &["shard_down shard 1", &links]);
    }
}

#[test]
fn a_move_is_a_trouble_until_it_has_ended() {
    let reports = Reports::with(|it| it.placement.target = Some(it.placement.map.clone()));
    reports.expect(Severity::Warning, &["move_unfinished the shards"]);
}

#[test]
fn a_shard_is_nearly_full_and_then_full() {
    let mut reports = Reports::new();
    reports.replica("replica-1-0").state_bytes = 850;
    reports.expect_all_well();
    reports.replica("replica-1-0").state_bytes = 860;
    reports.expect(Severity::Warning, &["shard_nearly_full shard 1"]);
    reports.replica("replica-1-1").is_shard_full = true;
    reports.expect(Severity::Critical, &["shard_full shard 1"]);
}

#[test]
fn a_generation_is_a_trouble_long_before_its_positions_run_out() {
    let mut reports = Reports::new();
    reports.replica("replica-0-0").positions_left = Some(1 << 47);
    reports.expect_all_well();
    reports.replica("replica-0-1").positions_left = Some(1 << 42);
    reports.expect(Severity::Warning, &["generation_ending the log"]);
    reports.replica("replica-0-1").positions_left = Some(0);
    reports.expect(Severity::Critical, &["generation_ended the log"]);
}

#[test]
fn refusals_are_a_trouble_when_they_are_both_many_and_over_one_in_a_hundred() {
    let with = |received, refused| {
        let mut reports = Reports::new();
        reports.status("batcher-0").process.recent_requests =
            RequestCounts { received, refused: 0 };
        reports.status("replica-0-0").process.recent_requests.refused = refused;
        reports
    };
    with(10, 5).expect_all_well();
    with(10_000, 100).expect_all_well();
    with(10_000, 101).expect(Severity::Critical, &["requests_refused the cluster"]);
    assert!(with(10_000, 1600).first_detail().starts_with("16% of requests"));
}

#[test]
fn a_replica_that_serves_far_behind_its_work_is_lagging() {
    let mut reports = Reports::new();
    reports.replica("replica-0-1").backlog = Duration::from_millis(100);
    reports.expect_all_well();
    reports.replica("replica-0-1").backlog = Duration::from_millis(300);
    reports.expect(Severity::Warning, &["replica_lagging replica-0-1"]);
}

#[test]
fn replicas_that_differ_are_critical_though_they_have_not_noticed() {
    let mut reports = Reports::new();
    let hash = |state| vec![StateHash { slot: Slot(7), log: 1, state }];
    reports.replica("replica-0-0").state_hashes = hash(1);
    reports.replica("replica-0-1").state_hashes = hash(1);
    reports.expect(Severity::Ok, &[]);
    reports.replica("replica-0-1").state_hashes = hash(2);
    reports.expect(Severity::Critical, &["replica_diverged shard 0"]);
}

#[test]
fn a_node_that_waits_is_quoted_and_its_replica_says_how_bad_that_is() {
    let mut reports = Reports::new();
    reports.status("replica-0-0").waiting.push("its disk is slow".into());
    reports.expect(Severity::Warning, &["node_waiting replica-0-0"]);
    assert_eq!(reports.first_detail(), "its disk is slow");
    reports.replica("replica-0-0").diverged = true;
    reports.expect(Severity::Critical, &["replica_diverged replica-0-0"]);
    reports.replica("replica-0-0").of_another_log = true;
    reports.expect(Severity::Critical, &["log_began_again replica-0-0"]);
}

#[test]
fn silence_is_a_cut_link_unless_the_peer_is_down_or_has_just_started() {
    let mut reports = Reports::new();
    let peer = reports.0.membership.id_of("acceptor-0-2").unwrap();
    reports.status("leader-0").process.silent_peers.push(peer);
    reports.expect(Severity::Warning, &["link_cut leader-0"]);
    assert!(reports.first_detail().ends_with("from acceptor-0-2"));
    reports.status("acceptor-0-2").process.uptime_ms = 2000;
    reports.expect_all_well();
    reports.stop("acceptor-0-2");
    reports.expect(Severity::Warning, &["node_down acceptor-0-2", "redundancy_lost the acceptors"]);
}

#[test]
fn only_the_leaders_planner_counts_and_only_once_it_keeps_failing() {
    let with = |node, failures| {
        let mut reports = Reports::new();
        let volume = FailingVolume { path: "/a\nb".into(), failures, error: "no room".into() };
        reports.status(node).planner =
            Some(PlannerStatus { failing: vec![volume], ..Default::default() });
        reports
    };
    with("leader-0", 2).expect_all_well();
    with("leader-1", 3).expect_all_well();
    with("leader-0", 3).expect(Severity::Warning, &["planner_failing the planner"]);
    assert!(with("leader-0", 3).first_detail().ends_with(r#""/a\nb": no room"#));
}

#[test]
fn a_certificate_is_a_trouble_in_its_last_week() {
    let mut reports = Reports::new();
    reports.status("proxy-0").process.certificate_expiry_s = Some(NOW_S + 7 * DAY_S + 1);
    reports.expect_all_well();
    reports.status("proxy-0").process.certificate_expiry_s = Some(NOW_S + 7 * DAY_S);
    reports.expect(Severity::Warning, &["certificate_expiring proxy-0"]);
    reports.status("proxy-0").process.certificate_expiry_s = Some(NOW_S - 1);
    assert_eq!(reports.first_detail(), "its certificate has expired");
}

#[test]
fn an_authority_is_one_trouble_in_its_last_month() {
    let mut reports = Reports::new();
    reports.status("proxy-0").process.authority_expiry_s = Some(NOW_S + 30 * DAY_S + 1);
    reports.expect_all_well();
    for node in ["proxy-0", "leader-0"] {
        reports.status(node).process.authority_expiry_s = Some(NOW_S + 30 * DAY_S);
    }
    reports.expect(Severity::Warning, &["authority_expiring the certificate authority"]);
}

#[test]
fn a_node_that_lacks_a_revocation_is_a_trouble_whoever_else_has_it() {
    let (mut reports, one) =
        (Reports::new(), RevokedNames::Listed(ListSummary { count: 1, hash: 7 }));
    reports.0.revoked = one;
    let names: Vec<_> = reports.0.nodes.values().map(|it| it.member.name.clone()).collect();
    names.iter().for_each(|name| reports.status(name).process.revoked = one);
    reports.expect_all_well();
    reports.status("proxy-0").process.revoked = RevokedNames::default();
    reports.expect(Severity::Warning, &["revocation_missing proxy-0"]);
    reports.0.revoked = RevokedNames::default();
    reports.expect(Severity::Warning, &["revocation_missing proxy-0"]);

    // The operator has revoked a name, and has copied the file nowhere.
    let mut reports = Reports::new();
    reports.0.revoked = one;
    assert!(reports.first_detail().contains("ca.pem"));
}

#[test]
fn an_upgrade_is_called_unfinished_once_every_node_is_new() {
    let mut reports = Reports::with(|it| it.format = LogFormat::V6);
    reports.expect(Severity::Ok, &["upgrade_unfinished the log"]);
    reports.status("replica-0-0").formats.newest = LogFormat::V6;
    reports.expect_all_well();
}

#[test]
fn the_guide_lists_every_kind_with_its_severity() {
    let guide = include_str!("../../../../../docs/health.md");
    for kind in Kind::VARIANTS {
        assert!(guide.contains(&format!("| `{kind}` | {} |", kind.severity())), "{kind}");
    }
}

impl Reports {
    /// What would stop if this node were removed, or else given another address.
    fn outage(&self, name: &str, is_removed: bool) -> Option<String> {
        let mut next = Membership::clone(&self.0.membership);
        let id = next.id_of(name).unwrap();
        match is_removed {
            true => _ = next.nodes.remove(&id),
            false => next.nodes.get_mut(&id).unwrap().address = "elsewhere:7400".into(),
        }
        outage(&self.0, &next, |_| false)
    }
}

#[test]
fn a_change_may_not_count_on_a_node_that_is_up_but_cut_off() {
    for is_removed in [false, true] {
        let mut reports = Reports::new();
        for role in ["batcher", "unbatcher"] {
            assert_eq!(reports.outage(&format!("{role}-0"), is_removed), None);
            reports.status(&format!("{role}-1")).is_cut_off = true;
            assert_eq!(reports.outage(&format!("{role}-0"), is_removed).unwrap(), role);
            assert_eq!(reports.outage(&format!("{role}-1"), is_removed), None);
        }
        assert_eq!(reports.outage("replica-1-0", is_removed), None);
        let batchers = reports.0.membership.with_role(Role::Batcher).collect();
        reports.status("replica-1-1").process.silent_peers = batchers;
        assert_eq!(reports.outage("replica-1-0", is_removed).unwrap(), "replica of shard 1");
        assert_eq!(reports.outage("replica-1-1", is_removed), None);
    }
}

#[test]
fn a_change_may_not_count_on_a_node_whose_cut_shows_only_in_silent_links() {
    for (stopped, spare, peers, part) in [
        ("unbatcher-0", "unbatcher-1", "replica-1", "unbatcher"),
        ("batcher-0", "batcher-1", "replica-1", "batcher"),
        ("batcher-0", "batcher-1", "proxy", "batcher"),
        ("proxy-0", "proxy-1", "acceptor", "proxy"),
        ("proxy-0", "proxy-1", "leader", "proxy"),
        ("proxy-0", "proxy-1", "batcher", "proxy"),
        ("leader-0", "leader-1", "acceptor", "leader"),
        ("leader-0", "leader-1", "proxy", "leader"),
        ("acceptor-0-0", "acceptor-0-1", "proxy", "quorum of acceptors"),
    ] {
        for is_deaf in [false, true] {
            let mut reports = Reports::new();
            let membership = reports.0.membership.clone();
            let spare_id = membership.id_of(spare).unwrap();
            let peers = membership.nodes.iter().filter(|(_, it)| it.name.starts_with(peers));
            for (cuts, (&id, peer)) in peers.enumerate() {
                if cuts <= 1 {
                    assert_eq!(reports.outage(stopped, false), None, "one cut link is no outage");
                }
                match is_deaf {
                    true => reports.status(spare).process.silent_peers.push(id),
                    false => reports.status(&peer.name).process.silent_peers.push(spare_id),
                }
            }
            assert_eq!(reports.outage(stopped, false).as_deref(), Some(part), "{spare}");
            assert_eq!(reports.outage(spare, false), None, "{spare}");
        }
    }
}

/// How long before the survey the change was asked for.
const AGE: Duration = Duration::from_secs(1);

impl Reports {
    /// Every link and every disk has last worked this long ago.
    fn last_worked(&mut self, ago: Duration) {
        let ids = Vec::from_iter(self.0.nodes.keys().copied());
        for status in self.0.nodes.values_mut().flat_map(|it| &mut it.status) {
            let at_ms = status.process.uptime_ms - ago.as_millis() as u64;
            status.process.heard_at_ms = ids.iter().map(|&id| (id, at_ms)).collect();
            status.process.synced_at_ms = Some(at_ms);
        }
    }

    fn moving(&self, name: &str) -> Membership {
        let mut next = Membership::clone(&self.0.membership);
        next.nodes.get_mut(&next.id_of(name).unwrap()).unwrap().address = "elsewhere:7400".into();
        next
    }

    fn untested(&self, next: &Membership, age: Duration) -> Option<Untested> {
        untested(&self.0, next, age, |_| false)
    }
}

#[test]
fn a_change_waits_until_each_link_that_it_counts_on_has_worked_since_or_counts_as_cut() {
    for (stopped, spare) in [
        ("unbatcher-0", "unbatcher-1"),
        ("batcher-0", "batcher-1"),
        ("proxy-0", "proxy-1"),
        ("leader-0", "leader-1"),
        ("acceptor-0-0", "acceptor-0-1"),
        ("replica-1-0", "replica-1-1"),
    ] {
        let mut reports = Reports::new();
        let next = reports.moving(stopped);
        reports.last_worked(AGE);
        assert!(reports.untested(&next, AGE).is_some(), "{stopped}");
        assert_eq!(reports.untested(&reports.0.membership, AGE), None, "this takes nothing away");
        reports.last_worked(AGE / 2);
        assert_eq!(reports.untested(&next, AGE), None, "{stopped}");

        // Nothing has arrived since the request. However long that lasts, only the node can call it a cut.
        reports.status(spare).process.heard_at_ms.clear();
        let (id, links) =
            (next.id_of(spare).unwrap(), reports.untested(&next, LONG).unwrap().links);
        assert!(links[&id].iter().all(|peer| links[peer] == [id]), "both ends greet: {links:?}");
        assert_eq!(reports.outage(stopped, false), None);
        reports.status(spare).process.silent_peers = links[&id].clone();
        assert_eq!(reports.untested(&next, LONG), None, "{stopped}");
        assert!(reports.outage(stopped, false).is_some(), "{stopped}");
    }
}

#[test]
fn a_change_does_not_wait_for_links_that_it_can_do_without() {
    let mut reports = Reports::new();
    reports.last_worked(Duration::ZERO);
    for name in ["proxy-1", "acceptor-0-2", "replica-0-0"] {
        reports.status(name).process.heard_at_ms.clear();
    }
    assert_eq!(reports.untested(&reports.moving("batcher-0"), AGE), None);
}

#[test]
fn a_move_of_an_acceptor_waits_until_the_other_disks_have_synced_or_a_hung_one_would_show() {
    let mut reports = Reports::new();
    reports.last_worked(Duration::ZERO);
    reports.status("acceptor-0-0").process.synced_at_ms = Some(0);
    let next = reports.moving("acceptor-0-1");
    assert_eq!(reports.untested(&next, AGE).unwrap().disks, [next.id_of("acceptor-0-0").unwrap()]);
    assert_eq!(reports.untested(&next, LONG), None);
    assert_eq!(reports.untested(&reports.moving("acceptor-0-0"), AGE), None);
}

#[test]
fn a_link_to_the_node_that_a_change_stops_does_not_count() {
    let mut reports = Reports::new();
    let membership = reports.0.membership.clone();
    let ids = |names: &[&str]| names.iter().map(|it| membership.id_of(it).unwrap()).collect();
    reports.status("proxy-0").process.silent_peers = ids(&["batcher-1"]);
    reports.status("proxy-1").process.silent_peers = ids(&["leader-0", "leader-1"]);
    assert_eq!(reports.outage("batcher-0", true).unwrap(), "proxy");
    assert_eq!(reports.outage("batcher-1", true), None);
}

#[test]
fn a_move_between_shards_is_not_finished_onto_replicas_that_are_cut_off() {
    let mut reports = Reports::with(|it| {
        let all = Placement::even(1).map;
        it.placement.target = Some(all);
    });
    let now = reports.0.membership.clone();
    let next = Membership { placement: now.placement.finished(), ..Membership::clone(&now) };
    for replica in ["replica-0-0", "replica-0-1"] {
        assert_eq!(outage(&reports.0, &next, |_| false), None);
        reports.status(replica).process.silent_peers = now.with_role(Role::Batcher).collect();
    }
    assert_eq!(outage(&reports.0, &next, |_| false).unwrap(), "replica of shard 0");
}

#[test]
fn the_last_running_node_of_a_role_is_kept_even_while_it_is_cut_off() {
    for (role, is_removed) in [("batcher", true), ("batcher", false), ("unbatcher", true)] {
        let mut reports = Reports::new();
        reports.stop(&format!("{role}-1"));
        reports.status(&format!("{role}-0")).is_cut_off = true;
        assert_eq!(reports.outage(&format!("{role}-0"), is_removed).unwrap(), role);
        assert_eq!(reports.outage(&format!("{role}-1"), is_removed), None);
    }
    let mut reports = Reports::new();
    reports.stop("replica-1-1");
    let batchers = reports.0.membership.with_role(Role::Batcher).collect();
    reports.status("replica-1-0").process.silent_peers = batchers;
    assert_eq!(reports.outage("replica-1-0", false).unwrap(), "replica of shard 1");
}

#[test]
fn a_move_may_not_count_on_an_acceptor_whose_disk_is_hung_or_full() {
    let faults: [fn(&mut AcceptorStatus); 2] =
        [|it| it.disk_delay = LONG, |it| it.is_disk_full = true];
    for fault in faults {
        let mut reports = Reports::new();
        assert_eq!(reports.outage("acceptor-0-1", false), None);
        fault(reports.acceptor("acceptor-0-0"));
        assert_eq!(reports.outage("acceptor-0-1", false).unwrap(), "quorum of acceptors");
        assert_eq!(reports.outage("acceptor-0-0", false), None);
        // No change is held up by an outage that it does not cause.
        fault(reports.acceptor("acceptor-0-2"));
        assert_eq!(reports.outage("acceptor-0-1", false), None);
    }
}

#[test]
fn batchers_that_reach_no_read_quorum_are_down_before_any_client_has_tried_them() {
    let mut reports = Reports::new();
    let ids = |role| Vec::from_iter(reports.0.membership.with_role(role));
    let (acceptors, batchers) = (ids(Role::Acceptor), ids(Role::Batcher));
    let kinds = |it: &Reports| Vec::from_iter(it.health().troubles.iter().map(|it| it.kind));
    reports.status("acceptor-0-0").process.silent_peers = batchers;
    assert_eq!(kinds(&reports), [Kind::LinkCut]);
    reports.status("batcher-0").process.silent_peers = vec![acceptors[1]];
    assert_eq!(kinds(&reports), [Kind::LinkCut, Kind::LinkCut, Kind::RedundancyLost]);
    reports.stop("acceptor-0-2");
    assert_eq!(kinds(&reports)[0], Kind::RoleDown);
    reports.stop("acceptor-0-1");
    assert!(!kinds(&reports).contains(&Kind::RoleDown));
}
