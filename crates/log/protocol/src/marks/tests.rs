use super::*;
use crate::{Effect, testing};

const PEER: NodeId = NodeId(1);

/// Takes the marks that have been sent, each with whether it is padded.
fn sent(cx: &mut Context) -> Vec<(Mark, bool)> {
    let marks = cx.effects.drain(..).filter_map(|effect| match effect {
        Effect::Send(_, envelope) => match envelope.message {
            Message::Mark { mark, padding } => Some((mark, !padding.is_empty())),
            _ => None,
        },
        _ => None,
    });
    marks.collect()
}

/// Works and pings for so long over a link on which `passes` says, by its padding, whether a mark
/// gets a receipt. Returns how many padded marks were sent.
fn run_ms(cx: &mut Context, ms: u64, passes: impl Fn(bool) -> bool) -> usize {
    let mut padded = 0;
    for _ in 0..ms / 25 {
        cx.now = cx.now + Duration::from_millis(25);
        cx.marks.on_work_sent(PEER);
        cx.watch_link(PEER, cx.now);
        while let [(mark, is_padded)] = sent(cx)[..] {
            padded += usize::from(is_padded);
            if passes(is_padded) {
                cx.on_mark_receipt(PEER, mark);
            }
        }
    }
    padded
}

#[test]
fn only_the_receipt_of_a_later_mark_counts_and_a_lost_mark_is_repeated() {
    let cx = &mut testing::two_proxies();
    let early = cx.mark();
    assert!(!cx.has_passed(PEER, early) && !cx.has_passed(PEER, early));
    let [(first, false)] = sent(cx)[..] else { panic!("one small mark is enough") };
    let late = cx.mark();
    cx.on_mark_receipt(PEER, first);
    cx.on_mark_receipt(PEER, Mark(Ticket(u64::MAX)));
    assert!(cx.has_passed(PEER, early) && !cx.has_passed(PEER, late));

    sent(cx);
    cx.now = cx.take_wake();
    assert!(!cx.has_passed(PEER, late));
    let [(repeat, false)] = sent(cx)[..] else { panic!("it is not repeated") };
    cx.on_mark_receipt(PEER, repeat);
    assert!(cx.has_passed(PEER, late) && !cx.has_passed(NodeId(2), late));
}

#[test]
fn a_link_lags_from_when_pings_overtake_its_work_until_large_messages_pass() {
    let cx = &mut testing::two_proxies();
    assert_eq!(run_ms(cx, 1000, |_| true), 0);
    assert!(!cx.lags(PEER));
    run_ms(cx, 200, |_| false);
    assert!(cx.lags(PEER));
    let padded = run_ms(cx, 10_000, |is_padded| !is_padded);
    assert!(cx.lags(PEER) && padded <= 10, "{padded} padded marks");
    run_ms(cx, 1200, |_| true);
    assert!(!cx.lags(PEER));
}

#[test]
fn a_link_does_not_lag_for_having_been_cut() {
    let cx = &mut testing::two_proxies();
    run_ms(cx, 25, |_| false);
    cx.now = cx.now + Duration::from_secs(5);
    run_ms(cx, 100, |_| true);
    assert_eq!(cx.count(Note::LinksLagged), 0);
}

#[test]
fn each_relapse_makes_the_trial_harder_and_is_forgotten_in_time() {
    let cx = &mut testing::two_proxies();
    let trials = [0, 0, 0, 0, 100_000].map(|calm_ms| {
        run_ms(cx, calm_ms, |_| true);
        run_ms(cx, 300, |_| false);
        run_ms(cx, 1200, |_| true)
    });
    assert_eq!(trials, [2, 8, 32, 32, 2]);
}
