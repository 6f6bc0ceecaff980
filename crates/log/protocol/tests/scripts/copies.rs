//! Changes that would leave a shard with fewer sound copies than trimming does.

use gridlog_protocol::membership::HealingDelays;
use gridlog_protocol::{Membership, Placement, Slot};
use gridlog_replica::{Event, Verdict};

use crate::harness::{Cluster, MAJORITY, Shape};

/// The first shard is in three zones, and only its replicas in zone `x` save anything.
fn saving_in_one_zone(shape: Shape) -> Cluster {
    let mut c = Cluster::new(shape);
    let zones = [("r1", "x"), ("r2", "x"), ("r3", "y"), ("r4", "z"), ("r5", "z")];
    let zones = zones.map(|(name, zone)| (c.id(name), zone));
    c.reconfigure(|next| {
        zones.iter().for_each(|&(id, zone)| next.nodes.get_mut(&id).unwrap().zone = zone.into());
    })
    .unwrap();
    ["r1", "r2"].into_iter().for_each(|replica| c.save_at_once(replica));
    c.commit("x");
    c
}

#[track_caller]
fn assert_waits_for_a_second_zone(c: &mut Cluster, edit: impl Fn(&mut Membership)) {
    c.run_ms(2000);
    assert!(c.reconfigure(&edit).is_err());
    c.save_at_once("r3");
    c.commit("y");
    c.run_ms(2000);
    assert_eq!(c.reconfigure(&edit), Ok(()));
}

#[test]
fn a_replica_leaves_only_once_two_zones_hold_every_slot() {
    let mut c = saving_in_one_zone(Shape { replicas: 5, ..MAJORITY });
    c.limit_ms = 60_000;
    let r5 = c.id("r5");
    c.save_at_once("r5");
    assert_waits_for_a_second_zone(&mut c, |next| _ = next.nodes.remove(&r5));
}

#[test]
fn the_only_copy_of_trimmed_slots_outside_one_zone_cannot_be_removed() {
    let mut c = saving_in_one_zone(Shape { replicas: 5, ..MAJORITY });
    let (r5, durable) = (c.id("r5"), c.checkpoint("r5"));
    ["r3", "r4"].into_iter().for_each(|replica| c.crash(replica));
    c.run_ms(22_000);
    assert_eq!(c.acceptor("a1").trimmed, durable);
    let why = c.reconfigure(|next| _ = next.nodes.remove(&r5)).unwrap_err();
    assert!(why.contains("one zone"), "{why}");
}

#[test]
fn a_move_is_finished_only_once_two_zones_hold_it() {
    let mut c = saving_in_one_zone(Shape { shards: 2, replicas: 4, ..MAJORITY });
    c.reconfigure(|next| next.placement.target = Some(Placement::even(1).map)).unwrap();
    assert_waits_for_a_second_zone(&mut c, |next| next.placement = next.placement.finished());
}

#[test]
fn a_shard_in_two_zones_is_not_trimmed_on_a_replica_and_its_successor_alone() {
    let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
    let [old, new, other] = ["r1", "r2", "r3"].map(|name| c.id(name));
    c.reconfigure(|next| {
        for (id, zone) in [(old, "x"), (new, "x"), (other, "y")] {
            next.nodes.get_mut(&id).unwrap().zone = zone.into();
        }
        next.healing.successors.insert(old, new);
    })
    .unwrap();
    ["r1", "r2"].into_iter().for_each(|replica| c.save_at_once(replica));
    let durable = c.checkpoint("r3");
    c.commit("x");
    c.run_ms(25_000);
    assert_eq!(c.acceptor("a1").trimmed, durable);
}

/// The healer's last word from the replicas may be from before the dispute.
#[test]
fn the_healer_does_not_decide_a_dispute() {
    for offset_ms in (0..1000).step_by(200) {
        let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
        let (old, new) = (c.id("r1"), c.id("r2"));
        ["r1", "r2"].into_iter().for_each(|replica| c.save_at_once(replica));
        c.crash("r3");
        c.run_ms(3000);
        c.reconfigure(|next| {
            next.healing.delays = Some(HealingDelays::DEFAULT);
            next.healing.successors.insert(old, new);
        })
        .unwrap();
        c.run_ms(5000 + offset_ms);
        c.host("r1").on_replica(Event::Verdict(Verdict::Disputed(Slot(1), new)));
        c.host("r2").on_replica(Event::Verdict(Verdict::Disputed(Slot(1), old)));
        c.run_ms(5000);
        assert!(c.host("l1").cx.membership.nodes.contains_key(&old), "at {offset_ms} ms");
    }
}

#[test]
fn more_copies_than_the_write_quorum_are_waited_for() {
    let mut c = Cluster::new(Shape { replicas: 3, ..MAJORITY });
    ["r1", "r2", "r3"].into_iter().for_each(|replica| c.save_at_once(replica));
    c.run_ms(2000);
    c.reconfigure(|next| next.copies = Some(3)).unwrap();
    let durable = c.checkpoint("r3");
    c.crash("r3");
    c.commit("x");
    c.run_ms(25_000);
    assert!(c.acceptor("a1").trimmed <= durable);
}

#[test]
fn the_healer_removes_a_replica_only_once_its_successor_has_saved_the_shard() {
    let mut c = Cluster::new(Shape { replicas: 4, ..MAJORITY });
    let (old, new) = (c.id("r1"), c.id("r4"));
    ["r1", "r2", "r3"].into_iter().for_each(|replica| c.save_at_once(replica));
    c.reconfigure(|next| {
        next.healing.delays = Some(HealingDelays::DEFAULT);
        next.healing.successors.insert(old, new);
    })
    .unwrap();
    c.run_ms(20_000);
    assert!(c.host("l1").cx.membership.nodes.contains_key(&old));
    c.save_at_once("r4");
    c.run_ms(10_000);
    assert!(!c.host("l1").cx.membership.nodes.contains_key(&old));
}

#[test]
fn an_acceptor_that_votes_again_during_the_last_roll_call_keeps_its_seat() {
    for away_ms in (9000..12_500).step_by(250) {
        let mut c = Cluster::new(MAJORITY);
        c.reconfigure(|next| next.healing.delays = Some(HealingDelays::DEFAULT)).unwrap();
        c.run_ms(3000);
        c.crash("a3");
        c.run_ms(away_ms);
        c.start("a3");
        let is_shrunk = |c: &mut Cluster| c.host("l1").cx.membership.is_shrunk();
        c.run_until("it votes or is unseated", |c| is_shrunk(c) || c.is_voter("a3"));
        // An entry that has been proposed by now cannot be withdrawn, and is soon chosen.
        c.run_ms(20);
        let (was_shrunk, epoch) = (is_shrunk(&mut c), c.host("l1").cx.membership.epoch);
        c.run_ms(3000);
        assert!(was_shrunk || c.host("l1").cx.membership.epoch == epoch, "after {away_ms} ms");
    }
}

#[test]
fn a_move_off_a_shard_with_an_outvoted_replica_is_neither_begun_nor_finished() {
    let mut c = Cluster::new(Shape { shards: 2, replicas: 3, ..MAJORITY });
    ["r1", "r2", "r3"].into_iter().for_each(|replica| c.save_at_once(replica));
    let begin = |next: &mut Membership| next.placement.target = Some(Placement::even(1).map);
    c.reconfigure(begin).unwrap();
    c.host("r4").on_replica(Event::Verdict(Verdict::Outvoted(Slot(1))));
    c.run_ms(2000);
    let finished = c.reconfigure(|next| next.placement = next.placement.finished());
    assert!(finished.unwrap_err().starts_with("r4 differs"));
    c.reconfigure(|next| next.placement.target = None).unwrap();
    c.crash("r4");
    c.run_ms(5000);
    assert!(c.reconfigure(begin).unwrap_err().starts_with("r4 differs"));
}
