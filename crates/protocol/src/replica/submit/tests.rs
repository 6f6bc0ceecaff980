use super::Submitter;
use crate::testing::two_proxies;
use crate::value::Batch;
use crate::{Effect, NodeId};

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
