//! Single links that stay cut, while a quorum and the relayed path still work.

use gridlog_protocol::Note;

use crate::harness::{Cluster, MAJORITY, Reply, Shape};

const SHORT: Shape = Shape { short_path: true, proxies_share_a_host: false, ..MAJORITY };

fn cut(c: &mut Cluster, these: &str, those: &str) {
    c.lose(&format!("{these} > {those}"));
    c.lose(&format!("{those} > {these}"));
}

/// Sends a write every 2 ms for so long, and returns how many milliseconds the slowest took.
fn slowest_write_ms(c: &mut Cluster, for_ms: u64) -> u64 {
    let client = c.connect("b1", 0);
    let (mut open, mut slowest) = (Vec::new(), 0);
    for now in 0.. {
        if now < for_ms && now % 2 == 0 {
            open.push((c.write_as(client, "x"), now));
        }
        c.run_ms(1);
        c.forget_sent();
        for (tag, sent) in open.extract_if(.., |&mut (tag, _)| c.reply(tag).is_some()) {
            assert!(matches!(c.reply(tag), Some(Reply::Result(_))), "a write was refused");
            slowest = slowest.max(now + 1 - sent);
        }
        assert!(open.first().is_none_or(|&(_, sent)| now - sent < 1000), "a write is stuck");
        if now >= for_ms && open.is_empty() {
            break;
        }
    }
    slowest
}

/// After half a second to notice the fault, no write may wait for a timeout.
fn assert_serves_promptly(c: &mut Cluster) {
    slowest_write_ms(c, 500);
    let slowest = slowest_write_ms(c, 3000);
    assert!(slowest <= 10, "a write took {slowest} ms");
}

fn warm(shape: Shape) -> Cluster {
    let mut c = Cluster::new(shape);
    (0..5).for_each(|_| c.commit("warm"));
    c
}

#[test]
fn writes_are_relayed_while_no_leader_can_reach_the_acceptors() {
    for (columns, acceptors) in [(1, "a"), (3, "a1,a2,a3"), (3, "a1,a2,a4,a5,a7,a8")] {
        let mut c = warm(Shape { columns, ..SHORT });
        cut(&mut c, "l", acceptors);
        assert_serves_promptly(&mut c);
    }
}

#[test]
fn one_dead_acceptor_and_one_cut_link_slow_no_write() {
    for other_end in ["l", "r"] {
        let mut c = warm(SHORT);
        c.crash("a2");
        cut(&mut c, "a1", other_end);
        assert_serves_promptly(&mut c);
    }
}

#[test]
fn the_short_path_is_used_again_once_the_link_is_back() {
    for other_end in ["l", "r"] {
        let mut c = warm(SHORT);
        cut(&mut c, "a1,a2", other_end);
        slowest_write_ms(&mut c, 1000);
        c.heal();
        slowest_write_ms(&mut c, 1500);
        c.after_tick();
        c.forget_sent();
        c.commit("short again");
        assert!(c.sent("p > a Accept").is_empty() && c.sent("p > r Confirmed").is_empty());
    }
}

#[test]
fn a_leader_that_cannot_reach_a_quorum_gives_way_to_one_that_can() {
    for short_path in [false, true] {
        let mut c = warm(Shape { short_path, leaders: 3, ..SHORT });
        cut(&mut c, "l1,l2", "a");
        slowest_write_ms(&mut c, 4000);
        assert_eq!(c.leader(), "l3");
        assert_serves_promptly(&mut c);
        assert_eq!(c.count("l3", Note::ElectionsWon), 1);
    }
}
