//! Sessions are freed when they are closed, and no tenant can fill the table.

use gridlog_execution::Submission;
use gridlog_protocol::log_format::MAX_SESSIONS;
use gridlog_protocol::wire::frontend::{PROVISIONAL_TTL_MS, Refusal};
use gridlog_protocol::wire::value::{Broadcast, Value};
use gridlog_protocol::{ClusterSettings, NodeId, Principal};

use crate::harness::{Cluster, OWNER, SESSION_TTL_MS, Write, membership, one, two};
use crate::probe::Probe;
use crate::scripted::{Script, Scripted, many};

fn with_capacity(sessions: u32) -> Cluster<Probe> {
    let mut cluster = Cluster::new(2, 2);
    cluster.add_broadcast(Broadcast::SessionCapacity { replica: NodeId(1), sessions });
    cluster
}

/// Asks for `count` sessions, and says how many were opened.
fn open_many(cluster: &mut Cluster<Probe>, tenant: Principal, count: u32) -> u32 {
    let tags: Vec<_> = (0..count).map(|_| cluster.add_open_as(tenant)).collect();
    cluster.tick(0);
    let refusals: Vec<_> = tags.into_iter().filter_map(|tag| cluster.refusal(tag)).collect();
    assert!(refusals.iter().all(|&why| why == Refusal::TooManySessions));
    count - refusals.len() as u32
}

fn session_count(cluster: &Cluster<Probe>) -> usize {
    cluster.lanes[0].global().session_count()
}

#[test]
fn no_write_runs_after_its_session_is_closed() {
    let mut cluster = Cluster::<Probe>::new(2, 2);
    let client = cluster.open();
    let done = Write::new(client, 1, one(1));
    cluster.write(&done);
    let undecided = cluster.write(&Write::new(client, 2, two(2, 3)));
    let waiting = cluster.write(&Write::new(client, 4, one(3)));
    let closes = [cluster.add_close(OWNER, client), cluster.add_close(OWNER, client)];
    cluster.add_renew(client, 0);
    cluster.tick(1000);
    assert_eq!((closes.map(|tag| cluster.refusal(tag)), session_count(&cluster)), ([None; 2], 0));

    let late = [done, Write::new(client, 3, one(1))].map(|write| cluster.write(&write));
    assert_eq!(late.map(|tag| cluster.refusal(tag)), [Some(Refusal::SessionExpired); 2]);
    cluster.settle();
    assert_eq!([1, 2, 3].map(|partition| cluster.runs(partition)), [1, 0, 0]);
    assert_eq!([undecided, waiting].map(|tag| cluster.refusal(tag)), [Some(Refusal::Again); 2]);
    assert!(cluster.late().is_empty());
}

#[test]
fn no_write_runs_after_the_session_that_it_acts_for_has_ended() {
    for is_closed in [true, false] {
        let mut cluster = Cluster::<Scripted>::new(2, 2);
        let (caller, library) = (cluster.open(), cluster.open());
        let step = Script { on_behalf_of: Some(caller.0), ..Script::on(5) };
        cluster.tick(SESSION_TTL_MS - 100);
        cluster.write(&step.write(library, 1, one(1)));
        let undecided = cluster.write(&step.write(library, 2, two(2, 3)));
        let waiting = cluster.write(&step.write(library, 3, one(3)));
        cluster.add_renew(library, 0);
        cluster.tick(1);
        if is_closed {
            cluster.add_close(OWNER, caller);
        }
        cluster.tick(if is_closed { 1 } else { 200 });

        let late = [(4, one(1)), (5, two(1, 2))]
            .map(|(seq, route)| cluster.write(&step.write(library, seq, route)));
        assert_eq!(late.map(|tag| cluster.refusal(tag)), [Some(Refusal::Denied); 2]);
        cluster.settle();
        assert_eq!([undecided, waiting].map(|tag| cluster.refusal(tag)), [Some(Refusal::Again); 2]);
        cluster.write(&Script::on(5).write(library, 6, one(4)));
        assert_eq!(cluster.runs_of([1, 2, 3, 4]), [1, 0, 0, 1]);
        assert!(cluster.holds_nothing(1..=4));
    }
}

#[test]
fn a_waiting_write_that_acts_for_another_session_runs_only_if_both_stay_open() {
    // The votes of a wide transaction are combined.
    for route in [two(2, 3), many(2..40)] {
        for closed in [None, Some(0), Some(1)] {
            let mut cluster = Cluster::<Scripted>::new(2, 2);
            let sessions @ [caller, library] = [cluster.open(), cluster.open()];
            let step = Script { on_behalf_of: Some(caller.0), ..Script::on(5) };
            cluster.write(&step.write(library, 1, route.clone()));
            cluster.write(&step.write(library, 2, one(3)));
            cluster.votes = Submission::combine(cluster.votes.drain(..));
            if let Some(index) = closed {
                cluster.add_close(OWNER, sessions[index]);
                cluster.tick(1);
            }
            cluster.settle();
            let runs = if closed.is_some() { [0, 0] } else { [1, 2] };
            assert_eq!(cluster.runs_of([2, 3]), runs, "{closed:?}");
            assert!(cluster.holds_nothing(2..=39));
        }
    }
}

#[test]
fn no_write_acts_for_the_session_of_another_tenant() {
    let mut cluster = Cluster::<Scripted>::new(1, 1);
    let opening = cluster.add_open_as(Principal(99));
    let (victim, thief) = (cluster.open(), cluster.opened(opening));
    let step = Script { on_behalf_of: Some(victim.0), ..Script::on(5) };
    let tag = cluster.write(&Write { principal: Principal(99), ..step.write(thief, 1, one(1)) });
    assert_eq!(cluster.refusal(tag), Some(Refusal::Denied));
}

#[test]
fn another_tenant_cannot_close_a_session() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    let client = cluster.open();
    let theft = cluster.add_close(Principal(99), client);
    let own = cluster.write(&Write::new(client, 1, one(1)));
    assert_eq!([theft, own].map(|tag| cluster.refusal(tag)), [Some(Refusal::Denied), None]);
}

#[test]
fn clients_that_close_their_sessions_can_come_and_go_for_ever_in_constant_memory() {
    let (mut cluster, mut sizes) = (with_capacity(256), Vec::new());
    // 8,000 a second, and many times what the table holds within one TTL.
    for _ in 0..200 {
        let tags: Vec<_> = (0..80).map(|_| cluster.add_open()).collect();
        cluster.tick(10);
        sizes.push(cluster.lanes[0].size_bytes());
        tags.into_iter().for_each(|tag| _ = cluster.add_close(OWNER, cluster.opened(tag)));
    }
    assert!(sizes[0] > 80 * 48 && sizes.iter().all(|&size| size == sizes[0]), "{sizes:?}");
}

#[test]
fn each_of_many_greedy_tenants_leaves_room_for_the_next() {
    let mut cluster = with_capacity(4096);
    let opened: Vec<_> = (0..30).map(|n| open_many(&mut cluster, Principal(n), 4096)).collect();
    assert_eq!(opened[..3], [1920, 960, 480]);
    assert!(opened.iter().all(|&count| count >= 8), "{opened:?}");
    assert!(session_count(&cluster) <= 4096);
}

#[test]
fn no_number_of_tenants_overfills_the_table() {
    let mut cluster = with_capacity(256);
    let opened: u32 = (0..300).map(|n| open_many(&mut cluster, Principal(n), 8)).sum();
    assert_eq!((opened, session_count(&cluster)), (256, 256));
}

#[test]
fn the_replica_with_the_least_memory_sets_the_capacity_until_it_is_removed() {
    let mut cluster = with_capacity(256);
    cluster.add_broadcast(Broadcast::SessionCapacity { replica: NodeId(0), sessions: 1024 });
    assert_eq!(open_many(&mut cluster, OWNER, 1000), 120);

    let mut next = cluster.membership.clone();
    let member = next.nodes.remove(&NodeId(1)).unwrap();
    next.nodes.insert(NodeId(2), member);
    cluster.apply(Value::reconfigure(next.into()));
    cluster.add_broadcast(Broadcast::SessionCapacity { replica: NodeId(1), sessions: 256 });
    assert_eq!(open_many(&mut cluster, OWNER, 1000), 480 - 120);
}

#[test]
fn a_provisional_session_that_nobody_uses_ends_early() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    let mut next = membership(1);
    next.settings = ClusterSettings::INITIAL;
    cluster.apply(Value::reconfigure(next.into()));
    let open = |reply_to, responder| Broadcast::OpenProvisionalSession {
        reply_to,
        responder,
        principal: OWNER,
    };
    let [used, _duplicate] = [cluster.add_request(open), cluster.add_request(open)];
    cluster.tick(0);
    let client = cluster.opened(used);
    cluster.add_renew(client, 0);
    cluster.tick(0);

    cluster.tick(PROVISIONAL_TTL_MS + 1);
    assert_eq!(session_count(&cluster), 1);
    let write = cluster.write(&Write::new(client, 1, one(1)));
    assert_eq!(cluster.refusal(write), None);
}

#[test]
fn a_provisional_session_gets_its_whole_ttl_if_its_owner_confirms_it_in_time() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    let mut next = membership(1);
    next.settings = ClusterSettings::INITIAL;
    cluster.apply(Value::reconfigure(next.into()));
    let open = |reply_to, responder| Broadcast::OpenProvisionalSession {
        reply_to,
        responder,
        principal: OWNER,
    };
    let tags = [cluster.add_request(open), cluster.add_request(open)];
    cluster.tick(0);
    let [kept, late] = tags.map(|tag| cluster.opened(tag));
    let confirm = |cluster: &mut Cluster<Probe>, principal, client| {
        let tag = cluster.add_request(|reply_to, responder| Broadcast::ConfirmSession {
            reply_to,
            responder,
            principal,
            client,
        });
        cluster.tick(0);
        cluster.refusal(tag)
    };
    assert_eq!(confirm(&mut cluster, OWNER, kept), None);
    assert_eq!(confirm(&mut cluster, Principal(99), late), Some(Refusal::SessionExpired));

    cluster.tick(PROVISIONAL_TTL_MS + 1);
    assert_eq!(confirm(&mut cluster, OWNER, late), Some(Refusal::SessionExpired));
    assert_eq!(session_count(&cluster), 1);
}

#[test]
fn sessions_are_bounded_and_expired_ones_leave_a_few_at_a_time() {
    let mut cluster = Cluster::<Probe>::new(1, 1);
    let share = (MAX_SESSIONS - MAX_SESSIONS / 16) / 2;
    assert_eq!(open_many(&mut cluster, OWNER, share + 1), share);
    assert!(share >= 1 << 18, "every session in a log of release 0.1 must open again in a replay");

    cluster.tick(SESSION_TTL_MS + 1);
    assert!((share - 1000..share).contains(&(session_count(&cluster) as u32)));
    cluster.open();
}
