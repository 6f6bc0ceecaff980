use super::Submitter;
use crate::testing::two_proxies;
use crate::value::Batch;
use crate::{Effect, NodeId, ShardId};

#[test]
fn a_repeated_half_reaches_the_live_one_of_two_proxies() {
    for dead in [NodeId(1), NodeId(2)] {
        let (mut submitter, mut cx) = (Submitter::default(), two_proxies());
        submitter.on_link_down(dead, &cx);
        for _ in 0..2 {
            submitter.on_halves(vec![Batch::default()], true, true, &mut cx);
            submitter.on_link_down(dead, &cx);
        }
        assert!(cx.effects.iter().any(|it| matches!(it, Effect::Send(to, _) if *to != dead)));
    }
}

#[test]
fn a_repeated_half_reaches_the_live_proxy_though_fresh_ones_go_there_between_the_repeats() {
    for dead in [NodeId(1), NodeId(2)] {
        let (mut submitter, mut cx) = (Submitter::default(), two_proxies());
        let mut repeat_reaches_it = || {
            submitter.on_link_down(dead, &cx);
            submitter.on_halves(vec![Batch::default()], false, true, &mut cx);
            submitter.on_halves(vec![Batch::default()], true, true, &mut cx);
            matches!(cx.effects.pop(), Some(Effect::Send(to, _)) if to != dead)
        };
        assert!(repeat_reaches_it() || repeat_reaches_it());
    }
}

#[test]
fn a_repeat_does_not_stay_with_a_dead_proxy_that_a_report_of_room_has_turned_to() {
    let (mut submitter, mut cx) = (Submitter::default(), two_proxies());
    cx.settings.state_limit_bytes = 1000;
    let dead = submitter.proxy(&cx);
    submitter.on_link_down(dead, &cx);
    submitter.on_halves(vec![Batch::default()], false, true, &mut cx);
    submitter.on_size(ShardId(0), 1000, false, &mut cx);
    submitter.on_halves(vec![Batch::default()], true, true, &mut cx);
    assert!(matches!(cx.effects.pop(), Some(Effect::Send(to, _)) if to != dead));
}

#[test]
fn a_shard_that_shrinks_before_its_own_stop_is_chosen_is_let_grow_again() {
    let (mut submitter, mut cx) = (Submitter::default(), two_proxies());
    cx.settings.state_limit_bytes = 1000;
    let mut asks = |state_bytes, cramped| {
        cx.now = cx.now + cx.patience();
        submitter.on_size(ShardId(0), state_bytes, cramped, &mut cx);
        cx.effects.pop().is_some()
    };
    assert!(asks(1000, false));
    assert!(!asks(100, false));
    assert!(asks(100, true));

    // This stop is a smaller peer's, and is not to be contradicted.
    assert!(!asks(500, false));
    assert!(!asks(500, true));
}
