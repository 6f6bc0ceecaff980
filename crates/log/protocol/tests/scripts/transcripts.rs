//! The ordinary paths, message by message.

use crate::harness::{Cluster, GRID, MAJORITY, Shape};

/// What has been said, apart from the pings and reports that go on all the time.
fn transcript(c: &Cluster) -> String {
    let talk = c.sent("* > *").into_iter();
    let routine =
        "* > * Ping,Pong,LeaderPing,ProxyPong,AskEcho,Echo,Mark,MarkReceipt,Hello,Checkpointed";
    let talk = talk.filter(|sent| !sent.matches(routine));
    talk.map(|sent| format!("{} > {} {}\n", sent.from, sent.to, sent.kind)).collect()
}

#[track_caller]
fn assert_transcript(c: &Cluster, expected: &str) {
    let lines = expected.lines().map(|line| line.split("--").next().unwrap_or_default().trim());
    let expected: String = lines.filter(|line| !line.is_empty()).flat_map(|l| [l, "\n"]).collect();
    let actual = transcript(c);
    assert!(actual == expected, "the transcript was:\n{actual}");
}

#[test]
fn a_write_is_voted_by_one_column_and_answered_by_replicas() {
    let mut c = Cluster::new(Shape { proxies: 1, ..GRID });
    c.commit("x");
    assert_transcript(
        &c,
        "
        b1 > p1 Submit
        p1 > l1 Ask          -- the payload stays at the proxy
        l1 > p1 Grant
        p1 > a3 Accept       -- it is the second column's turn
        p1 > a4 Accept
        a3 > p1 Accepted
        a4 > p1 Accepted
        p1 > r1 Chosen
        p1 > r2 Chosen
        p1 > l1 Chosen
        p1 > b1 Logged
        r1 > u1 Replies
        r2 > u1 Replies      -- a second answer, while packets are to spare
        ",
    );
}

#[test]
fn on_the_short_path_a_write_does_not_come_back_through_its_proxy() {
    let mut c = Cluster::new(Shape { proxies: 1, short_path: true, ..GRID });
    c.commit("x");
    assert_transcript(
        &c,
        "
        b1 > p1 Submit
        p1 > a3 Payload      -- to the column whose turn it is
        p1 > a4 Payload
        p1 > r1 Payload      -- held apart until it is chosen
        p1 > r2 Payload
        p1 > l1 Ask          -- names the payload and the column
        l1 > a3 Assign
        l1 > a4 Assign
        l1 > p1 Grant        -- nothing waits for this
        a3 > p1 Voted
        a3 > r1 Voted
        a3 > r2 Voted
        a4 > p1 Voted
        a4 > r1 Voted
        a4 > r2 Voted
        p1 > l1 Chosen
        p1 > b1 Logged
        r1 > u1 Replies
        r2 > u1 Replies      -- a second answer, while packets are to spare
        ",
    );
}

#[test]
fn a_read_asks_the_acceptors_and_one_replica_but_no_leader() {
    let mut c = Cluster::new(GRID);
    c.commit("x");
    assert_eq!(c.contents(), "x");
    c.forget_sent();
    assert_eq!(c.contents(), "x");
    assert_transcript(
        &c,
        "
        b2 > a1 Watermark    -- a write quorum of one column,
        b2 > a2 Watermark
        b2 > a3 Watermark    -- and one of the other
        a1 > b2 Watermark
        a2 > b2 Watermark
        a3 > b2 Watermark
        b2 > r1 Read
        r1 > u1 Replies
        r1 > b2 Answered     -- so the read need not be hedged
        ",
    );
}

#[test]
fn a_standby_probes_prepares_surveys_and_opens_its_ballot() {
    let mut c = Cluster::new(Shape { proxies: 1, replicas: 1, ..MAJORITY });
    c.crash("l1");
    c.crash("a3");
    assert_eq!(c.leader(), "l2");
    assert_transcript(
        &c,
        "
        l2 > a1 Probe
        l2 > a2 Probe
        l2 > a3 Probe
        a1 > l2 Report
        a2 > l2 Report
        l2 > a1 Prepare      -- only those who reported
        l2 > a2 Prepare
        a1 > l2 Promise
        a2 > l2 Promise
        l2 > a1 List
        l2 > a2 List
        a1 > l2 Listing      -- l1's last tick, which no acceptor knows to be chosen
        a2 > l2 Listing
        l2 > p1 Ballot
        l2 > a1 Enrol
        l2 > a2 Enrol
        l2 > a3 Enrol        -- it missed the election, and may be a voter
        l2 > p1 Recover      -- that tick
        l2 > p1 Propose      -- the no-op that opens the ballot
        a1 > l2 Enrolled     -- so that each voter learns which others are up
        a2 > l2 Enrolled
        p1 > a1 Accept
        p1 > a2 Accept
        p1 > a3 Accept
        p1 > a1 Fetch        -- the proxy gets the old value, not the leader
        a1 > p1 Accepted
        a1 > p1 Votes
        a2 > p1 Accepted
        p1 > a1 Accept
        p1 > a2 Accept
        p1 > a3 Accept
        p1 > r1 Chosen       -- the no-op
        p1 > l2 Chosen
        a1 > p1 Accepted
        a2 > p1 Accepted
        p1 > r1 Chosen       -- the tick
        p1 > l2 Chosen
        ",
    );
}

/// The transcripts leave marks out as routine, which they are only if no write brings its own.
#[test]
fn marks_do_not_grow_with_the_number_of_writes() {
    for short_path in [false, true] {
        let [few, many] = [100, 1000].map(|writes| {
            let mut c = Cluster::new(Shape { proxies: 1, short_path, ..GRID });
            for _ in 0..writes {
                c.write("x");
                c.run_ms(1000 / writes);
            }
            c.sent("* > * Mark,MarkReceipt").len()
        });
        assert!(many <= few, "{few} for 100 writes, and {many} for 1,000");
    }
}
