//! What the log records of a replica holds while it is down, under leaders that never heard from it.

use gridlog_protocol::disk::DiskEvent;
use gridlog_protocol::membership::{Flag, HealingDelays};
use gridlog_protocol::{LogFormat, Membership, Placement, Role, ShardId, Slot};
use gridlog_replica::{Event, Verdict};

use crate::harness::{Cluster, MAJORITY, Shape, member};

fn saving(shape: Shape) -> Cluster {
    let mut c = Cluster::new(shape);
    let first = c.host("l1").cx.membership.clone();
    first.with_role(Role::Replica).for_each(|it| c.save_at_once(first.name_of(it)));
    c.commit("x");
    c
}

fn judge(c: &mut Cluster, replica: &str, verdict: Verdict) {
    c.host(replica).on_replica(Event::Verdict(verdict));
    c.run_ms(3000);
}

fn restart_leaders(c: &mut Cluster) {
    for leader in ["l1", "l2"] {
        c.start(leader);
        c.run_ms(2000);
    }
}

/// Returns the last slot that the replica applied.
fn outvote_and_forget(c: &mut Cluster, replica: &str) -> Slot {
    judge(c, replica, Verdict::Outvoted(Slot(1)));
    c.crash(replica);
    restart_leaders(c);
    c.applied(replica)
}

fn has_flag(c: &mut Cluster, flag: Flag) -> bool {
    c.host("a1").cx.membership.with_flag(flag).count() > 0
}

#[test]
fn nothing_is_moved_off_the_shard_of_an_outvoted_replica_until_it_is_removed() {
    let mut c = saving(Shape { shards: 2, replicas: 3, ..MAJORITY });
    let outvoted = c.id("r4");
    outvote_and_forget(&mut c, "r4");
    c.reconfigure(|next| next.flags.clear()).unwrap();
    c.run_ms(2000);
    let begin = |next: &mut Membership| next.placement.target = Some(Placement::even(1).map);
    assert!(c.reconfigure(begin).unwrap_err().starts_with("r4 differs"));
    c.reconfigure(|next| _ = next.nodes.remove(&outvoted)).unwrap();
    c.run_ms(2000);
    assert_eq!(c.reconfigure(begin), Ok(()));
}

#[test]
fn the_healer_keeps_an_outvoted_replica_that_it_has_never_heard() {
    let mut c = saving(Shape { replicas: 4, ..MAJORITY });
    let (old, new) = (c.id("r1"), c.id("r4"));
    outvote_and_forget(&mut c, "r1");
    c.reconfigure(|next| {
        next.healing.delays = Some(HealingDelays::DEFAULT);
        next.healing.successors.insert(old, new);
    })
    .unwrap();
    c.run_ms(30_000);
    assert!(c.host("a1").cx.membership.nodes.contains_key(&old));
}

#[test]
fn the_log_is_not_trimmed_past_an_outvoted_replica_even_when_it_is_full() {
    let mut c = saving(Shape { replicas: 3, ..MAJORITY });
    let applied = outvote_and_forget(&mut c, "r1");
    c.run_ms(30_000);
    c.host("a1").on_disk(DiskEvent::Full(true));
    c.run_ms(5000);
    assert!(c.acceptor("a2").trimmed <= applied);
}

#[test]
fn the_log_is_trimmed_behind_an_outvoted_replica_that_follows_it() {
    let mut c = saving(Shape { replicas: 3, ..MAJORITY });
    judge(&mut c, "r1", Verdict::Outvoted(Slot(1)));
    let applied = c.applied("r1");
    c.run_ms(25_000);
    assert!(c.acceptor("a1").trimmed >= applied);
}

#[test]
fn a_divergence_is_logged_once_and_ends_when_the_replica_is_sound_again() {
    let mut c = saving(Shape { replicas: 3, ..MAJORITY });
    judge(&mut c, "r1", Verdict::Outvoted(Slot(1)));
    assert!(has_flag(&mut c, Flag::Diverged));
    judge(&mut c, "r1", Verdict::Sound);
    assert!(!has_flag(&mut c, Flag::Diverged));
    assert_eq!(c.host("a1").cx.membership.epoch.0, 2);
}

#[test]
fn no_flag_is_logged_before_the_change_to_format_5() {
    let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
    c.formats.oldest = LogFormat::V4;
    c.restart_all_with(|first| first.format = LogFormat::V4);
    judge(&mut c, "r1", Verdict::Outvoted(Slot(1)));
    assert_eq!(c.host("a1").cx.membership.epoch.0, 0);
    for format in [LogFormat::V4, LogFormat::V5] {
        c.reconfigure(|next| next.format = format).unwrap();
        c.run_ms(2000);
        assert_eq!(has_flag(&mut c, Flag::Diverged), format == LogFormat::V5);
    }
}

#[test]
fn a_new_replica_counts_as_unstarted_through_restarts_of_the_leaders() {
    let mut c = saving(Shape { replicas: 3, ..MAJORITY });
    c.reconfigure(|next| {
        next.healing.delays = Some(HealingDelays { absence_ms: 1000, rebuild_ms: 2000 });
        next.nodes.insert(next.next_id, member(Role::Replica, 4, Some(ShardId(0))));
        next.next_id.0 += 1;
    })
    .unwrap();
    restart_leaders(&mut c);
    c.run_ms(5000);
    let leader = c.leader();
    assert_eq!(c.host(&leader).status().healer.unwrap().obstacles, [""; 0]);
}

#[test]
fn the_log_is_trimmed_while_an_outvoted_replica_is_rebuilt_in_an_empty_folder() {
    let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
    ["r2", "r3"].into_iter().for_each(|replica| c.save_at_once(replica));
    c.commit("x");
    let applied = outvote_and_forget(&mut c, "r1");
    c.start("r1");
    c.run_ms(30_000);
    assert!(has_flag(&mut c, Flag::Diverged) && c.acceptor("a2").trimmed > applied);
}

#[test]
fn a_standby_that_missed_the_end_of_a_divergence_does_not_log_it_again() {
    let mut c = saving(Shape { replicas: 3, ..MAJORITY });
    judge(&mut c, "r1", Verdict::Outvoted(Slot(1)));
    c.isolate("l2");
    judge(&mut c, "r1", Verdict::Sound);
    c.crash("r1");
    c.heal();
    c.run_ms(2000);
    c.crash("l1");
    c.run_ms(5000);
    assert!(c.leads("l2") && !has_flag(&mut c, Flag::Diverged));
}

#[test]
fn the_start_of_a_new_replica_is_logged_once_though_healing_is_off() {
    let mut c = Cluster::formatted(Shape { replicas: 3, ..MAJORITY });
    let new = c.id("r3");
    c.restart_all_with(|first| _ = first.flags.insert((Flag::Unstarted, new)));
    c.run_ms(5000);
    assert!(has_flag(&mut c, Flag::Unstarted));
    c.run_ms(20_000);
    assert!(!has_flag(&mut c, Flag::Unstarted));
    assert_eq!(c.host("a1").cx.membership.epoch.0, 1);
}
