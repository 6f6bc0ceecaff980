//! One connection, such as a gateway's, may serve many short-lived clients but not fill the table.

use gridlog_protocol::wire::frontend::Request;
use gridlog_protocol::{ClientId, Tag};

use crate::harness::{Client, Cluster, MAJORITY, Reply};

const DAY_MS: u64 = 24 * 3_600_000;

fn open(tag: Tag) -> Request<'static> {
    Request::OpenProvisionalSession { tag }
}

fn close(tag: Tag) -> Request<'static> {
    Request::CloseSession { tag, client: ClientId(1) }
}

/// Sends `count` of each kind of request every 10 ms, and returns how many were admitted in all.
fn offer(
    c: &mut Cluster,
    from: Client,
    kinds: &[fn(Tag) -> Request<'static>],
    count: usize,
    for_ms: usize,
) -> usize {
    let mut admitted = 0;
    for _ in 0..for_ms / 10 {
        let requests = kinds.iter().cycle().take(count * kinds.len());
        let tags: Vec<_> = requests.map(|kind| c.request(from, kind)).collect();
        c.run_ms(10);
        let is_refused = |tag| matches!(c.reply(tag), Some(Reply::Refused(_)));
        admitted += tags.into_iter().filter(|&tag| !is_refused(tag)).count();
    }
    admitted
}

fn cluster_with_ttl(session_ttl_ms: u64) -> (Cluster, Client) {
    let mut c = Cluster::new(MAJORITY);
    c.reconfigure(|next| next.settings.session_ttl_ms = session_ttl_ms).unwrap();
    c.commit("x");
    let gateway = c.connect("b1", 0);
    (c, gateway)
}

#[test]
fn a_connection_opens_8000_sessions_a_second_if_it_closes_them_whatever_the_ttl() {
    let (mut c, gateway) = cluster_with_ttl(DAY_MS);
    assert_eq!(offer(&mut c, gateway, &[open, close], 80, 9000), 2 * 72_000);
}

#[test]
fn a_connection_that_never_closes_its_sessions_cannot_fill_the_table() {
    let (mut c, runaway) = cluster_with_ttl(DAY_MS);
    let admitted = offer(&mut c, runaway, &[open], 160, 5000);
    assert!((65_536..65_550).contains(&admitted), "{admitted} of 80,000");
    let other = c.connect("b1", 0);
    assert_eq!(offer(&mut c, other, &[open], 1, 10), 1);
}

#[test]
fn lowering_the_ttl_does_not_stop_a_connection_from_opening_sessions() {
    for (count, for_ms) in [(1, 1000), (160, 4200)] {
        let (mut c, gateway) = cluster_with_ttl(DAY_MS);
        offer(&mut c, gateway, &[open], count, for_ms);
        c.reconfigure(|next| next.settings.session_ttl_ms = 90_000).unwrap();
        c.run_ms(1000);
        assert_eq!(offer(&mut c, gateway, &[open], 1, 100), 10);
    }
}
