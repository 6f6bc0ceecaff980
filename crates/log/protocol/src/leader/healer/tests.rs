//! The healer's decisions, for nodes whose answers to its roll calls are scripted.

use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::wire::healing::Presence;
use crate::{Grid, Incarnation, Member, Placement, Role, ShardId, testing};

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
    /// The replicas that save nothing, even if they serve.
    unsaved: BTreeSet<NodeId>,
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
        now.placement = Placement::even(3);
        let (healer, words, unsaved) = Default::default();
        let mut rig = Rig { now, healer, words, unsaved };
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

    fn member(&mut self, name: &str) -> &mut Member {
        let id = self.now.id_of(name).unwrap();
        self.now.nodes.get_mut(&id).unwrap()
    }

    fn call(&mut self, calls: u64) {
        for _ in 0..calls {
            self.words.iter().for_each(|(&id, it)| self.healer.roll.on_answer(id, it.clone()));
            let serves = |id| self.words.get(&id).is_some_and(|it| it.is_serving);
            self.healer.roll.note_saving(|id| serves(id) && !self.unsaved.contains(&id));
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
fn a_successor_that_dies_as_the_last_spare_leaves_once_the_old_replica_serves() {
    let mut rig = Rig::new();
    rig.stop("yr0");
    rig.heal(REBUILD);
    rig.stop("yb");
    assert_eq!(rig.heal(2 * REBUILD), "");
    assert!(rig.is_blocked_by("yb0 is absent too"));
    rig.start("yr0");
    assert_eq!(rig.heal(ABSENCE), "removing yb0");
}

#[test]
fn a_shard_is_copied_to_one_successor_at_a_time() {
    let mut rig = Rig::new();
    rig.stop("xr0 yr0");
    assert_eq!(rig.heal(ABSENCE + REBUILD - 1), "rebuilding xr0 on xb0");
    assert_eq!(rig.heal(1), "rebuilding yr0 on yb0", "trimming waits no longer for a slow copy");

    // With a fourth replica, trimming goes on, and the first copy may take any time.
    let mut rig = Rig::new();
    rig.now.nodes.insert(NodeId(100), member("w", "r0"));
    rig.start("wr0");
    rig.stop("xr0 yr0");
    assert_eq!(rig.heal(4 * REBUILD), "rebuilding xr0 on xb0");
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
    assert_eq!(rig.heal(1), "shrinking the grid by unseating xa0, xa1");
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

#[test]
fn a_successor_that_dies_or_cannot_save_makes_way_for_the_next_spare() {
    type Fault = fn(&mut Rig);
    let faults: [(Fault, u64); 3] = [
        (|rig| rig.stop("yb0"), REBUILD),
        (|rig| rig.word("yb0").state_limit_bytes = 0, 1),
        (
            |rig| (rig.word("yb0").is_serving, rig.unsaved) = (true, [rig.named("yb0")[0]].into()),
            REBUILD,
        ),
    ];
    for (fault, calls) in faults {
        let mut rig = Rig::new();
        rig.stop("yr0");
        rig.heal(REBUILD);
        fault(&mut rig);
        assert_eq!(rig.heal(calls - 1), "");
        assert_eq!(rig.heal(2), "removing yb0; rebuilding yr0 on yb1");
    }
}

#[test]
fn a_replica_is_not_removed_for_a_successor_that_has_saved_nothing() {
    let mut rig = Rig::new();
    rig.stop("yr0");
    rig.heal(REBUILD);
    rig.start("yr0 yb0");
    rig.unsaved.extend(rig.named("yb0"));
    assert_eq!(rig.heal(2 * ABSENCE), "");
    assert!(rig.is_blocked_by("the disk of its successor yb0"));
    assert_eq!(rig.heal(REBUILD), "removing yb0");
}

#[test]
fn a_replica_that_returns_and_is_outvoted_is_not_removed() {
    let mut rig = Rig::new();
    rig.stop("yr0");
    rig.heal(REBUILD);
    rig.start("yr0 yb0");
    rig.word("yr0").is_serving = false;
    assert_eq!(rig.heal(ABSENCE), "");
    rig.word("yr0").has_diverged = true;
    assert_eq!(rig.heal(2 * REBUILD), "");
    rig.stop("yr0");
    assert_eq!(rig.heal(2 * REBUILD), "");
    assert!(rig.is_blocked_by("differ"));
}

#[test]
fn a_replaced_replica_that_has_another_role_is_not_removed() {
    let mut rig = Rig::new();
    rig.member("yr0").roles.insert(Role::Leader);
    rig.stop("yr0");
    rig.heal(REBUILD);
    rig.start("yb0");
    assert_eq!(rig.heal(REBUILD), "");
    assert!(rig.is_blocked_by("other roles"));
}

#[test]
fn a_replica_that_does_not_keep_up_is_no_copy() {
    let mut rig = Rig::new();
    rig.unsaved.extend(rig.named("xr0"));
    assert_eq!(rig.heal(2 * REBUILD), "");
    rig.stop("yr0");
    assert_eq!(rig.heal(ABSENCE), "rebuilding yr0 on yb0");
}

#[test]
fn replicas_that_an_operator_has_yet_to_start_get_no_successor() {
    let mut rig = Rig::new();
    let new = [("x", "r3"), ("y", "r3"), ("z", "r3"), ("w", "r0")].map(|it| member(it.0, it.1));
    rig.now.nodes.extend((100..).map(NodeId).zip(new));
    rig.member("wr0").zone = "x".into();
    rig.start("xr3");
    assert_eq!(rig.heal(2 * REBUILD), "");
}

#[test]
fn a_spare_on_the_host_of_another_seat_of_the_column_is_not_seated() {
    for label in ["", "x", "y"] {
        let mut rig = Rig::new();
        (rig.member("ys").address, rig.member("ys").zone) = ("xa0:3".into(), label.into());
        rig.stop("ya");
        rig.now.grid.columns.truncate(1);
        assert_eq!(rig.heal(REBUILD), "shrinking the grid by unseating ya0");
    }
}

#[test]
fn a_grid_in_fewer_than_three_zones_grows_again() {
    for zones in [["x", "x", "x"], ["x", "x", "z"]] {
        let mut rig = Rig::new();
        for member in rig.now.nodes.values_mut() {
            member.zone = zones["xyz".find(&member.zone).unwrap()].into();
        }
        rig.stop("ya0 xs ys zs");
        assert!(rig.heal(2 * ABSENCE).starts_with("shrinking"));
        rig.start("ya0");
        assert!(rig.heal(ABSENCE).starts_with("growing"));
    }
}

#[test]
fn a_zone_that_has_got_its_seat_back_from_another_gets_no_second() {
    let mut rig = Rig::new();
    rig.stop("y zs");
    rig.heal(2 * ABSENCE);
    rig.stop("za0");
    rig.call(1);
    rig.start("y");
    assert_eq!(rig.heal(REBUILD), "passing the seat of za0 to ys");
    rig.start("za0");
    assert_eq!(rig.heal(ABSENCE), "growing the grid by seating za0, ya1");
}

#[test]
fn the_next_spare_is_tried_when_one_could_not_be_seated() {
    let mut rig = Rig::new();
    rig.member("xs").zone = "y".into();
    rig.stop("ya0");
    rig.call(ABSENCE);
    rig.healer.on_failure(rig.next_repair().unwrap(), "a hung disk".into());
    rig.call(2 * ABSENCE);
    assert_eq!(rig.heal(1), "passing the seat of ya0 to ys");

    let mut rig = Rig::new();
    rig.stop("y");
    rig.heal(2 * ABSENCE);
    rig.start("y");
    rig.call(ABSENCE);
    rig.healer.on_failure(rig.next_repair().unwrap(), "a hung disk".into());
    assert_eq!(rig.heal(1), "growing the grid by seating ys, ya1");
}

#[test]
fn a_column_leaves_another_the_only_spare_that_fits_it() {
    let mut rig = Rig::new();
    rig.stop("y");
    rig.heal(2 * ABSENCE);
    for (name, zone) in [("za1", "w"), ("xs", "y"), ("zs", "w")] {
        rig.member(name).zone = zone.into();
    }
    assert_eq!(rig.heal(1), "growing the grid by seating zs, xs");
}

#[test]
fn a_new_absence_begins_the_roll_call_afresh() {
    let mut rig = Rig::new();
    rig.healer.set_delays(Some(HealingDelays { absence_ms: 7_200_000, ..DELAYS }));
    rig.healer.next_call = Time::default() + Duration::from_secs(720);
    rig.stop("ya0");
    rig.call(ABSENCE - 1);
    rig.healer.set_delays(Some(DELAYS));
    assert_eq!(rig.healer.next_call, Time::default());
    assert_eq!(rig.heal(ABSENCE - 1), "");
}

/// A leader of release 0.2 passes a seat and leaves `unseated` as it was.
#[test]
fn in_three_zones_no_column_grows_into_a_zone_that_it_has_whatever_it_has_left() {
    let mut rig = Rig::new();
    rig.now.grid.columns.truncate(1);
    rig.stop("y xa1 xs za1 zs");
    rig.heal(2 * ABSENCE);
    rig.now.grid.columns[0][1] = rig.named("ys")[0];
    rig.stop("za0");
    rig.start("y");
    assert_eq!(rig.heal(REBUILD), "");
    rig.start("zs");
    assert_eq!(rig.heal(ABSENCE), "growing the grid by seating zs");
}

#[test]
fn a_grid_in_two_zones_grows_into_the_zone_of_an_acceptor_that_has_been_removed() {
    let mut rig = Rig::new();
    rig.now.grid.columns.truncate(1);
    rig.now.nodes.values_mut().filter(|it| it.zone == "y").for_each(|it| it.zone = "x".into());
    rig.stop("ya xa1 xs ys");
    assert_eq!(rig.heal(2 * ABSENCE), "shrinking the grid by unseating ya0");
    rig.now = Repair::Remove(rig.named("ya0")[0]).after(&rig.now);
    assert_eq!(rig.heal(ABSENCE), "", "zone z has spares, and never had a write quorum");
    rig.start("xs");
    assert_eq!(rig.heal(ABSENCE), "growing the grid by seating xs");
}

#[test]
fn a_shard_that_ends_every_successor_does_not_use_up_every_spare() {
    let mut rig = Rig::new();
    rig.now.nodes.insert(NodeId(100), member("y", "b3"));
    rig.start("yb3");
    rig.stop("yr0");
    rig.heal(REBUILD);
    for (dead, next) in [("yb0", "yb1"), ("yb1", "yb2")] {
        rig.stop(dead);
        assert_eq!(rig.heal(REBUILD + 2), format!("removing {dead}; rebuilding yr0 on {next}"));
    }
    rig.stop("yb2");
    assert_eq!(rig.heal(3 * REBUILD), "");
    assert!(rig.is_blocked_by("3 successors have failed"));
    rig.now = Repair::Remove(rig.named("yb2")[0]).after(&rig.now);
    assert_eq!(rig.heal(1), "rebuilding yr0 on yb3");
}

#[test]
fn an_unseated_acceptor_that_has_moved_to_the_host_of_a_seat_is_not_seated_again() {
    let mut rig = Rig::new();
    rig.now.grid.columns.truncate(1);
    rig.now.nodes.values_mut().for_each(|it| it.zone.clear());
    rig.stop("ya xa1 za1 xs ys zs");
    assert_eq!(rig.heal(2 * ABSENCE), "shrinking the grid by unseating ya0");
    rig.now.aliases.insert("ya0".into(), "xa0".into());
    rig.start("ya0");
    assert_eq!(rig.heal(REBUILD), "");
}

#[test]
fn a_successor_that_takes_long_holds_up_no_rebuild_that_trimming_needs() {
    let mut rig = Rig::new();
    rig.stop("yr0");
    rig.heal(REBUILD);
    rig.stop("zr0");
    assert_eq!(rig.heal(REBUILD - 1), "");
    assert_eq!(rig.heal(1), "rebuilding zr0 on zb0");
    assert!(rig.is_blocked_by("yb0 is slow"));
}

#[test]
fn a_blank_node_beside_a_new_successor_is_judged_by_the_memory_that_it_has_left() {
    let mut rig = Rig::new();
    rig.member("yb1").address = "yb0:3".into();
    rig.stop("yr0 yr1 yb2");
    assert_eq!(rig.heal(REBUILD + 1), "rebuilding yr0 on yb0");
    rig.word("yb1").state_limit_bytes = 500;
    assert_eq!(rig.heal(ABSENCE), "");
}

/// Restarts the successor `yb0` so many times, so many calls apart. Returns the repairs meanwhile.
fn restart_successor(rig: &mut Rig, restarts: u64, calls: u64) -> String {
    rig.stop("yr0");
    assert_eq!(rig.heal(REBUILD), "rebuilding yr0 on yb0");
    let successor = rig.named("yb0")[0];
    let run = |number| {
        rig.healer.roll.on_incarnation(successor, Incarnation(number));
        rig.heal(calls)
    };
    (0..=restarts).map(run).collect()
}

#[test]
fn a_successor_that_keeps_crashing_makes_way_for_the_next_spare() {
    let repairs = restart_successor(&mut Rig::new(), REBUILD / ABSENCE + 1, ABSENCE);
    assert_eq!(repairs, "removing yb0; rebuilding yr0 on yb1");
}

#[test]
fn a_slow_successor_is_kept_if_it_restarts_seldom_or_for_a_short_time() {
    assert_eq!(restart_successor(&mut Rig::new(), 2, 2 * REBUILD), "");
    let mut rig = Rig::new();
    assert_eq!(restart_successor(&mut rig, REBUILD / ABSENCE, ABSENCE), "");
    assert!(rig.is_blocked_by("yb0 keeps restarting"));
    assert_eq!(rig.heal(2 * REBUILD), "");
}
