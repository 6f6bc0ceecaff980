use std::time::Duration;

use super::Pool;
use crate::NodeId;
use crate::testing::two_proxies;

#[test]
fn one_slow_answer_moves_no_work_unless_it_is_the_first_of_a_peer_that_was_down() {
    let (mut cx, peers) = (two_proxies(), [NodeId(1), NodeId(2)]);
    for was_down in [false, true] {
        let mut pool = Pool::new(peers, 1, &cx);
        peers.into_iter().for_each(|peer| pool.on_pong(peer, cx.now, Duration::ZERO, &mut cx));
        if was_down {
            pool.on_link_down(peers[0]);
        }
        pool.on_pong(peers[0], cx.now, Duration::from_secs(1), &mut cx);
        assert_eq!(pool.keeps_up(peers[0], &cx), !was_down);
    }
}

#[test]
fn a_peer_whose_answers_cannot_leave_is_stuck_beside_one_whose_can() {
    let (mut cx, peers) = (two_proxies(), [NodeId(1), NodeId(2)]);
    let mut pool = Pool::new(peers, 1, &cx);
    for peer in peers {
        pool.on_pong(peer, cx.now, Duration::ZERO, &mut cx);
        pool.on_finished(peer, cx.now);
    }
    pool.set_onward(peers[0], Duration::from_secs(1));
    assert_eq!(Vec::from_iter(pool.stuck(&cx)), [peers[0]]);
    pool.set_onward(peers[1], Duration::from_secs(1));
    assert_eq!(pool.stuck(&cx).count(), 0);
}
