//! The healer's decisions, for nodes whose answers to its roll calls are scripted.

use std::collections::BTreeMap;

use super::*;
use crate::wire::healing::Presence;
use crate::{Grid, Member, Role, ShardId, testing};

const DELAYS: HealingDelays = HealingDelays::DEFAULT;
const ABSENCE: u64 = CALLS_PER_ABSENCE;
const REBUILD: u64 = 30 * ABSENCE;

/// Zones `x`, `y` and `z`. A node's name is its zone and then its job, and each has its own host.
/// The jobs are the leader `l`, the acceptors `a0` and `a1` of two columns, the spare acceptor `s`,
/// the replicas `r0` to `r2` of three shards, and the blank nodes `b0` to `b2`.
struct Rig {
    now: Membership,
    healer: Healer,
    /// What each node answers.
    words: BTreeMap<NodeId, Presence>,
}

impl Rig {
    fn new() -> Rig {
        let mut now = Membership::clone(&testing::two_proxies().membership);
        let jobs = ["l", "a0", "a1", "s", "r0", "r1", "r2", "b0", "b1", "b2"];
        let members =
            ["x", "y", "z"].into_iter().flat_map(|zone| jobs.map(|job| member(zone, job)));
        now.nodes = (1..).map(NodeId).zip(members).collect();
        let column = |job| ["x", "y", "z"].map(|zone| now.id_of(&format!("{zone}{job}")).unwrap());
        now.grid = Grid::new(vec![column("a0").into(), column("a1").into()], 2);
        let mut rig = Rig { now, healer: Healer::default(), words: BTreeMap::new() };
        rig.start("x y z");
        rig.call(3);
        rig
    }

    /// The nodes whose names begin with any of these words.
    fn named(&self, prefixes: &str) -> Vec<NodeId> {
        let is_named = |name: &str| prefixes.split(' ').any(|it| name.starts_with(it));
        self.now.nodes.iter().filter(|(_, it)| is_named(&it.name)).map(|(&id, _)| id).collect()
    }

    fn start(&mut self, prefixes: &str) {
        for id in self.named(prefixes) {
            let is_serving = self.now.has_role(id, Role::Replica);
            let word = Presence { is_voter: true, is_serving, ..Presence::default() };
            self.words.insert(id, Presence { state_limit_bytes: 1000, ..word });
        }
    }

    fn stop(&mut self, prefixes: &str) {
        self.named(prefixes).iter().for_each(|id| drop(self.words.remove(id)));
    }

    fn word(&mut self, name: &str) -> &mut Presence {
        self.words.get_mut(&self.now.id_of(name).unwrap()).unwrap()
    }

    fn call(&mut self, calls: u64) {
        for _ in 0..calls {
            self.words.iter().for_each(|(&id, it)| self.healer.roll.on_answer(id, it.clone()));
            self.healer.next_call(&self.now);
        }
    }

    fn next_repair(&self) -> Option<Repair> {
        self.healer.proposals(&self.now, DELAYS).into_iter().find_map(Result::ok)
    }

    /// Makes the first repair after each call, and describes those that it made.
    fn heal(&mut self, calls: u64) -> String {
        let mut made = Vec::new();
        for _ in 0..calls {
            self.call(1);
            if let Some(repair) = self.next_repair() {
                made.push(repair.describe(&self.now));
                self.now = repair.after(&self.now);
                self.healer.on_membership(&self.now);
            }
        }
        made.join("; ")
    }

    fn is_blocked_by(&self, words: &str) -> bool {
        let proposals = self.healer.proposals(&self.now, DELAYS);
        proposals.iter().any(|it| it.as_ref().is_err_and(|why| why.contains(words)))
    }
}

fn member(zone: &str, job: &str) -> Member {
    let (name, (kind, number)) = (format!("{zone}{job}"), job.split_at(1));
    let roles = match kind {
        "l" => [Role::Leader].into(),
        "a" | "s" => [Role::Acceptor].into(),
        "r" => [Role::Replica].into(),
        _ => [].into(),
    };
    let shard = (kind == "r").then(|| ShardId(number.parse().unwrap()));
    let (address, http) = (format!("{name}:1"), format!("{name}:2"));
    Member { name, address, http, zone: zone.into(), roles, shard }
}

#[test]
fn an_absent_acceptors_seat_goes_to_a_spare_of_its_zone_and_no_sooner() {
    let mut rig = Rig::new();
    rig.stop("ya0");
    assert_eq!(rig.heal(ABSENCE - 1), "");
    assert_eq!(rig.heal(REBUILD), "passing the seat of ya0 to ys");
}

#[test]
fn a_lost_zones_nodes_are_not_replaced_in_the_other_zones() {
    let mut rig = Rig::new();
    rig.stop("y");
    assert_eq!(rig.heal(2 * REBUILD), "shrinking the grid by unseating ya0, ya1");
    rig.start("y");
    assert_eq!(rig.heal(1), "");
    assert_eq!(rig.heal(REBUILD), "growing the grid by seating ya0, ya1");
}

#[test]
fn the_grid_shrinks_and_grows_only_while_those_that_stay_are_voters() {
    let mut rig = Rig::new();
    rig.stop("y");
    rig.word("za1").is_voter = false;
    assert_eq!(rig.heal(2 * ABSENCE), "");
    rig.start("za1");
    assert!(rig.heal(1).starts_with("shrinking"));
    rig.start("y");
    rig.word("za1").is_voter = false;
    assert_eq!(rig.heal(ABSENCE), "");
}

#[test]
fn only_a_grid_of_three_rows_shrinks() {
    let mut rig = Rig::new();
    rig.stop("y");
    rig.heal(2 * ABSENCE);
    rig.stop("za0 zs");
    assert_eq!(rig.heal(REBUILD), "");
}

#[test]
fn a_seat_that_could_not_be_passed_is_given_up_and_failures_wait_ever_longer() {
    let mut rig = Rig::new();
    rig.stop("ya0");
    rig.call(ABSENCE);
    let passing = rig.next_repair().unwrap();
    for absences in [1, 2, 4, 8, 8] {
        rig.healer.on_failure(passing.clone(), "a slow disk".into());
        rig.call(absences * ABSENCE - 1);
        assert_eq!(rig.next_repair(), Some(Repair::Shrink(rig.named("ya"))));
        assert!(rig.is_blocked_by("a slow disk"));
        rig.call(1);
        assert_eq!(rig.next_repair().as_ref(), Some(&passing));
    }
}

#[test]
fn each_lost_seat_doubles_the_next_absence_for_an_hour() {
    let mut rig = Rig::new();
    let calls_to_unseat = |rig: &mut Rig, name| {
        rig.stop(name);
        let calls = (1..1000).find(|_| !rig.heal(1).is_empty()).unwrap();
        rig.start(name);
        calls / ABSENCE
    };
    let flapping = ["ya0", "ys"].repeat(4).into_iter().map(|it| calls_to_unseat(&mut rig, it));
    assert_eq!(Vec::from_iter(flapping), [1, 2, 4, 8, 16, 32, 60, 60]);
    rig.call(UNSEATING_MEMORY_CALLS);
    assert_eq!(calls_to_unseat(&mut rig, "ya0"), 1);
}

#[test]
fn a_leader_node_that_hears_no_read_quorum_blames_nobody() {
    let mut rig = Rig::new();
    rig.stop("y z");
    rig.call(REBUILD);
    rig.start("y");
    assert_eq!(rig.heal(ABSENCE - 1), "");
}

#[test]
fn a_node_that_a_standby_hears_is_not_absent_and_hearsay_is_not_passed_on() {
    let mut rig = Rig::new();
    rig.stop("ya0");
    rig.word("zl").hears = rig.named("ya0");
    assert_eq!(rig.heal(REBUILD), "");
    assert!(!rig.healer.roll.heard().contains(&rig.named("ya0")[0]));
}

#[test]
fn nothing_is_replaced_while_most_zones_are_down() {
    let mut rig = Rig::new();
    rig.stop("y zl zr zs zb1 zb2");
    assert_eq!(rig.heal(2 * REBUILD), "");
    assert!(rig.is_blocked_by("most zones"));
}

#[test]
fn a_replica_is_rebuilt_late_and_is_removed_only_once_its_successor_serves() {
    let mut rig = Rig::new();
    rig.stop("yr0");
    assert_eq!(rig.heal(REBUILD - 1), "");
    assert_eq!(rig.heal(2 * REBUILD), "rebuilding yr0 on yb0");
    rig.start("yb0");
    assert_eq!(rig.heal(REBUILD), "removing yr0");
}

#[test]
fn a_shard_that_stops_the_trimming_is_rebuilt_at_once() {
    let mut rig = Rig::new();
    rig.stop("xr0 xb yr0");
    assert_eq!(rig.heal(ABSENCE), "rebuilding yr0 on yb0");
}

#[test]
fn a_successor_that_dies_gets_none_and_leaves_once_the_old_replica_serves() {
    let mut rig = Rig::new();
    rig.stop("yr0");
    rig.heal(REBUILD);
    rig.stop("yb0");
    assert_eq!(rig.heal(2 * REBUILD), "");
    assert!(rig.is_blocked_by("yb0 is absent too"));
    rig.start("yr0");
    assert_eq!(rig.heal(ABSENCE), "removing yb0");
}

#[test]
fn a_shard_is_copied_to_one_successor_at_a_time() {
    let mut rig = Rig::new();
    rig.stop("xr0 yr0");
    assert_eq!(rig.heal(2 * REBUILD), "rebuilding xr0 on xb0");
}

/// Vetting refuses to remove the old replica, since all the shard's copies would be in one zone.
#[test]
fn a_shard_of_which_only_a_replica_and_its_successor_are_left_gets_another() {
    let mut rig = Rig::new();
    rig.stop("yr0");
    rig.heal(REBUILD);
    rig.start("yr0 yb0");
    rig.stop("x zr0");
    rig.call(ABSENCE);
    assert_eq!(rig.heal(1), "rebuilding zr0 on zb0");
}

#[test]
fn a_successor_that_is_lost_with_its_zone_does_not_hold_up_the_rest_of_its_shard() {
    let mut rig = Rig::new();
    rig.stop("yr0");
    rig.heal(REBUILD);
    rig.stop("y");
    rig.heal(ABSENCE);
    rig.stop("zr0");
    assert_eq!(rig.heal(ABSENCE), "rebuilding zr0 on zb0");
}

#[test]
fn a_rebuild_needs_a_serving_source_and_no_dispute() {
    let mut rig = Rig::new();
    rig.stop("xr0 yr0");
    rig.word("zr0").is_serving = false;
    rig.stop("yr1");
    rig.word("zr1").has_diverged = true;
    assert_eq!(rig.heal(2 * REBUILD), "");
    assert!(rig.is_blocked_by("no replica of its shard serves") && rig.is_blocked_by("differ"));
}

#[test]
fn a_spare_needs_about_as_much_memory_as_the_shard_has() {
    let mut rig = Rig::new();
    rig.stop("yr0");
    (rig.word("yb0").state_limit_bytes, rig.word("yb1").state_limit_bytes) = (900, 990);
    assert_eq!(rig.heal(REBUILD), "rebuilding yr0 on yb1");
}

#[test]
fn only_two_of_a_few_shards_are_rebuilt_at_a_time() {
    let mut rig = Rig::new();
    rig.stop("yr");
    assert_eq!(rig.heal(2 * REBUILD), "rebuilding yr0 on yb0; rebuilding yr1 on yb1");
    rig.start("yb0");
    assert_eq!(rig.heal(ABSENCE), "removing yr0; rebuilding yr2 on yb2");
}
