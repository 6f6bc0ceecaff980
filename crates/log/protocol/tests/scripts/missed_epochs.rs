//! Nodes that miss the announcement of a change of membership.

use std::sync::Arc;

use gridlog_protocol::wire::frontend::{Admin, Request};
use gridlog_protocol::{Epoch, Membership, Role, Tag};

use crate::harness::{Cluster, MAJORITY, Reply, member};

/// Asks `l1` for the first change, and does not wait for the answer.
fn ask(c: &mut Cluster, edit: impl FnOnce(&mut Membership)) -> Tag {
    let mut next = Membership { epoch: Epoch(1), ..Membership::clone(&c.host("l1").cx.membership) };
    edit(&mut next);
    let (operator, next) = (c.connect("l1", 0), Arc::new(next));
    c.request(operator, |tag| Request::Admin { tag, order: Admin::Reconfigure(next.clone()) })
}

/// A refusal promises that the change has not been made and never will be.
#[test]
fn a_leader_that_skips_an_epoch_does_not_deny_a_change_that_was_made() {
    let mut c = Cluster::new(MAJORITY);
    let id = c.host("l1").cx.membership.next_id;
    c.lose("p > l1 Chosen");
    let tag = ask(&mut c, |next| {
        next.nodes.insert(id, member(Role::Acceptor, 9, None));
        next.next_id.0 += 1;
    });
    c.next("p > a Accept");
    // The leader is cut off from its peers, but not from the operator.
    c.isolate("l1");
    c.run_until("l2 leads in epoch 1", |c| c.leads("l2"));
    assert!(c.host("l2").cx.membership.nodes.contains_key(&id), "the change was made");
    let mut undo = Membership { epoch: Epoch(2), ..Membership::clone(&c.host("l2").cx.membership) };
    undo.nodes.remove(&id);
    c.order("l2", Admin::Reconfigure(Arc::new(undo))).unwrap();
    let early = c.reply(tag);
    c.heal();
    c.run_ms(2000);
    assert!(!matches!(c.reply(tag), Some(Reply::Done(Err(_)))), "{early:?} {:?}", c.reply(tag));
}

/// The leader sees the change chosen, and its one announcement is lost. From then on it can send
/// but hears nothing. One faulty node must not stop the cluster.
#[test]
fn one_deaf_node_from_a_later_epoch_does_not_block_every_election() {
    let mut c = Cluster::new(MAJORITY);
    c.commit("x");
    c.lose("l1 > * Membership");
    c.lose("p > r");
    ask(&mut c, |next| next.settings.session_ttl_ms = 5000);
    c.run_until("l1 is in epoch 1", |c| c.host("l1").cx.membership.epoch == Epoch(1));
    c.heal();
    c.lose("* > l1");
    c.run_ms(60_000);
    let epochs = ["l2", "a1", "r1"].map(|node| c.host(node).cx.membership.epoch);
    let waiting = c.host("l2").status().waiting;
    assert!(c.leads("l2"), "after 60 s: {epochs:?} {waiting:?}");
}

#[test]
fn the_membership_is_not_sent_again_once_every_node_has_it() {
    let mut c = Cluster::new(MAJORITY);
    c.reconfigure(|next| next.settings.session_ttl_ms = 5000).unwrap();
    c.run_ms(5000);
    c.forget_sent();
    c.run_ms(5000);
    assert_eq!(c.sent("* > * Membership").len(), 0);
}

/// Announcing the change would make void every slot that the old epoch has chosen since.
#[test]
fn a_deposed_leader_does_not_announce_a_change_whose_slot_went_to_another_value() {
    let mut c = Cluster::new(MAJORITY);
    c.lose("p > a2,a3 Accept");
    ask(&mut c, |next| next.settings.session_ttl_ms = 5000);
    let voted = c.next("p > a1 Accept");
    assert!(voted.proposal().is_some_and(|vote| vote.value.membership().is_some()));
    ["l1", "p1", "p2"].into_iter().for_each(|name| c.crash(name));
    c.heal();

    // `l2` finds the only vote for the change, and its order to recover it is delayed.
    c.hold("l2 > p Recover");
    c.lose("a3 > l2 Listing");
    ["p1", "p2"].into_iter().for_each(|name| c.start(name));
    c.next("l2 > p Recover");

    // `l1` never sees that vote, and the epoch goes on.
    c.isolate("a1,l2,r2");
    c.start("l1");
    c.run_until("l1 leads", |c| c.leads("l1"));
    c.commit("x");
    c.run_ms(200);

    c.heal();
    c.lose("a > l2");
    c.release("l2 > p Recover");
    assert_eq!(c.host("l2").cx.membership.epoch, Epoch(0), "the change was never chosen");
    c.heal();
    c.run_ms(2000);
    c.commit("y");
    assert_eq!([c.writes("r1"), c.writes("r2")], [["x", "y"]; 2]);
}
