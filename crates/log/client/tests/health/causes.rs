//! The first trouble is the cause, and has the remedy that works.

use super::*;

/// Each node is in the zone of its name's last digit.
fn three_zones() -> Reports {
    let mut membership = Membership::clone(&three_replicas().0.membership);
    for member in membership.nodes.values_mut() {
        member.zone = format!("z{}", member.name.rsplit('-').next().unwrap());
    }
    Reports::of(membership)
}

impl Reports {
    fn stop_all(&mut self, test: impl Fn(&Member) -> bool) {
        let nodes = self.0.nodes.values_mut().filter(|it| test(&it.member));
        nodes.for_each(|it| it.status = Err(Error::TimedOut));
    }

    fn critical(&self) -> Vec<String> {
        let critical =
            self.health().troubles.into_iter().filter(|it| it.severity == Severity::Critical);
        critical.map(|it| format!("{} {}", it.kind, it.subjects.join(" "))).collect()
    }
}

#[test]
fn batchers_are_not_blamed_for_peers_that_are_down() {
    for (role, cause) in [
        (Role::Replica, "shard_down shard 0"),
        (Role::Proxy, "role_down the proxy leaders"),
        (Role::Acceptor, "no_quorum the acceptors"),
    ] {
        let mut reports = three_replicas();
        ["batcher-0", "batcher-1"].into_iter().for_each(|it| reports.status(it).is_cut_off = true);
        assert_eq!(reports.critical(), ["role_down the batchers"]);
        reports.stop_all(|it| it.roles.contains(&role));
        assert_eq!(reports.critical(), [cause]);
        reports.stop_all(|it| it.roles.contains(&Role::Batcher));
        assert!(reports.critical().iter().any(|it| it.contains("the batchers")));
    }
}

#[test]
fn a_lost_zone_is_one_trouble_until_one_of_its_nodes_answers() {
    let mut reports = three_zones();
    reports.stop_all(|it| it.zone == "z2");
    reports.expect(Severity::Warning, &["zone_down zone z2", "redundancy_lost the acceptors"]);
    reports.stop("batcher-0");
    assert_eq!(reports.health().troubles[1].subjects, ["batcher-0"]);

    let mut reports = three_zones();
    reports.stop("replica-0-2");
    reports.expect(Severity::Warning, &["node_down replica-0-2"]);
}

#[test]
fn a_reboot_while_a_zone_is_down_is_named_first_with_the_command_that_ends_the_wait() {
    let mut reports = three_zones();
    reports.stop_all(|it| it.zone == "z2");
    reports.status("leader-0").leader.as_mut().unwrap().leading = false;
    reports.acceptor("acceptor-0-1").standing = Standing::Restarted;
    let first = reports.health().troubles.remove(0);
    assert_eq!((first.kind, &*first.subjects[0]), (Kind::DiskInDoubt, "acceptor-0-1"));
    assert!(first.detail.ends_with("acceptor-0-2") && first.remedy.contains("`gridlog vouch`"));
}

#[test]
fn vouching_is_not_advised_where_it_is_needless_or_would_not_help() {
    let faults: [fn(&mut Reports); 3] = [
        |_| {},
        |it| it.acceptor("acceptor-0-0").standing = Standing::Restarted,
        |it| it.stop_all(|it| ["acceptor-0-0", "acceptor-0-2"].contains(&&*it.name)),
    ];
    for fault in faults {
        let mut reports = three_zones();
        reports.acceptor("acceptor-0-1").standing = Standing::Restarted;
        fault(&mut reports);
        assert!(reports.health().troubles.iter().all(|it| it.kind != Kind::DiskInDoubt));
    }
}

#[test]
fn a_shrunk_grid_is_a_trouble_whatever_the_healer_says() {
    use gridlog_protocol::membership::{HealingDelays, Repair};

    let first = three_replicas().0.membership;
    let mut shrunk = Membership::clone(&first);
    Repair::Shrink(vec![first.grid.columns[0][2]]).apply(&mut shrunk);
    Reports::of(shrunk.clone()).expect(Severity::Warning, &["healing_blocked the healer"]);
    shrunk.healing.delays = Some(HealingDelays::DEFAULT);
    Reports::of(shrunk).expect(Severity::Warning, &["healing the healer"]);
}

#[test]
fn two_saving_replicas_in_one_zone_are_said_not_to_trim_the_log() {
    let mut membership = Membership::clone(&three_zones().0.membership);
    let moved = membership.id_of("replica-0-1").unwrap();
    membership.nodes.get_mut(&moved).unwrap().zone = "z0".into();
    let mut reports = Reports::of(membership);
    reports.stop("replica-0-2");
    let detail = reports.health().troubles.remove(1).detail;
    assert!(detail.starts_with("no replica outside zone z0 is saving, so the log is not trimmed"));
}

#[test]
fn a_host_with_data_and_no_zone_is_a_trouble_among_hosts_that_have_one() {
    let mut membership = Membership::clone(&three_zones().0.membership);
    let unlabelled = membership.id_of("replica-0-1").unwrap();
    membership.nodes.get_mut(&unlabelled).unwrap().zone.clear();
    Reports::of(membership.clone()).expect(Severity::Warning, &["zone_unclear host replica-0-1"]);
    membership.nodes.get_mut(&unlabelled).unwrap().zone = "null".into();
    Reports::of(membership).expect(Severity::Warning, &["zone_unclear host replica-0-1"]);
}

#[test]
fn a_node_whose_file_is_refused_is_named_with_the_line_also_if_all_have_that_file() {
    let mut reports = three_replicas();
    for node in reports.0.nodes.values_mut() {
        node.status.as_mut().unwrap().process.revoked = RevokedNames::RefusedAt(12);
    }
    assert!(reports.health().troubles[0].detail.starts_with("line 12 of its ca.pem is refused"));
}

#[test]
fn a_refused_file_travels_in_the_layout_that_release_0_3_reads() {
    use gridlog_protocol::codec;
    let listed = |count, hash| RevokedNames::Listed(ListSummary { count, hash });
    for (names, bytes) in
        [(RevokedNames::RefusedAt(12), [0, 12]), (listed(0, 0), [0, 0]), (listed(2, 9), [2, 9])]
    {
        assert_eq!(codec::encode(&names), bytes);
        assert_eq!(codec::decode(&bytes), Ok(names));
    }
}

#[test]
fn a_callers_shorter_list_may_have_a_line_that_the_nodes_lack() {
    let mut reports = three_replicas();
    for node in reports.0.nodes.values_mut() {
        node.status.as_mut().unwrap().process.revoked =
            RevokedNames::Listed(ListSummary { count: 2, hash: 9 });
    }
    reports.0.revoked = RevokedNames::Listed(ListSummary { count: 2, hash: 9 });
    reports.expect_all_well();
    for count in [1, 2] {
        reports.0.revoked = RevokedNames::Listed(ListSummary { count, hash: 1 });
        reports.expect(Severity::Warning, &["revocation_missing the caller"]);
    }
}
