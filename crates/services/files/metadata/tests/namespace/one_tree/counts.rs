//! Counts, and the answers and refusals that rest on them.

use gridlog_machine::parts::Routing;

use super::*;

const QUOTA_GET: Op<'_> = Op::QuotaGet { path: "/v" };

fn used_names(reply: Reply) -> u64 {
    let Reply::Ok(Answer::Quota(quota)) = reply else { panic!("{reply:?}") };
    quota.used_names
}

#[test]
fn a_directory_whose_only_holder_is_its_home_needs_no_count() {
    let mut service = Service::with(&["/v/", "/v/a"]);
    service.split("/v");
    assert_eq!(used_names(service.send_to(home(), QUOTA_GET)), 1);
}

#[test]
fn a_logged_quota_get_has_the_limits_and_holders_from_the_home_and_a_part_from_each_holder() {
    let mut service = spread(&["/v/a", "/v/b", "/v/z"]);
    service.limit("/v", Some(5), None);
    let parts = [home(), A, B].map(|id| {
        let mut part = Vec::new();
        service.partition(id).read_part(0, &codec::encode(&QUOTA_GET), &mut part);
        let Reply::QuotaPart { quota, holders } = decode_exactly(&part) else { panic!("{id}") };
        (quota.names, quota.used_names, holders.to_vec())
    });
    assert_eq!(parts, [(Some(5), 0, vec![A, B]), (None, 2, vec![]), (None, 1, vec![])]);
}

#[test]
fn quota_get_is_not_answered_from_a_count_that_began_before_it() {
    let mut service = spread(&["/v/a", "/v/z"]);
    let early = service.begin(&[home()], QUOTA_GET);
    service.deliver_next();
    assert_eq!(service.send_to(A, delete("/v/a")), DONE);
    let late = service.begin(&[home()], QUOTA_GET);
    assert_eq!((used_names(service.finish(early)), used_names(service.finish(late))), (2, 1));
}

#[test]
fn a_write_is_not_refused_by_a_count_that_began_before_its_locks() {
    let mut service = spread(&["/v/a", "/v/z"]);
    service.limit("/v", Some(2), None);
    let early = service.begin(&[home(), B], create("/v/x", 0));
    assert_eq!(service.log_votes(early), None);
    service.deliver_next();
    assert_eq!(service.send_to(A, delete("/v/a")), DONE);
    let late = service.begin(&[home(), B], create("/v/y", 0));
    assert_eq!(service.log_votes(late), None);
    assert_eq!(service.finish(early), Reply::Err(Error::QuotaExceeded));
    assert!(matches!(service.finish(late), Reply::Ok(Answer::Created { .. })));
}

#[test]
fn a_count_that_misses_a_new_holder_is_started_again() {
    let mut service = spread(&["/v/a", "/v/z"]);
    let getting = service.begin(&[home()], QUOTA_GET);
    service.transfer("/v", "x", None, C);
    assert_eq!(used_names(service.finish(getting)), 2);
}

#[test]
fn messages_that_come_twice_or_late_are_counted_once() {
    let mut service = spread(&["/v/a", "/v/b", "/v/z"]);
    let mut earlier = Vec::new();
    for expected in [3, 2] {
        let getting = service.begin(&[home()], QUOTA_GET);
        while let Some(letter) = service.log.messages.pop_front() {
            service.deliver(&letter);
            // Only reports are repeated, since a repeated count would bring more of them.
            earlier.extend((letter.to[0] != home()).then_some(letter));
            earlier.iter().for_each(|letter| service.deliver(letter));
        }
        assert_eq!(used_names(service.finish(getting)), expected);
        _ = service.run(delete("/v/z"));
    }
}

#[test]
fn a_grant_that_commits_during_a_count_stays_in_the_granted_total() {
    let mut service = spread(&[]);
    service.limit("/v", Some(40), None);
    let getting = service.begin(&[home()], QUOTA_GET);
    service.deliver_next();
    let creating = service.begin(&[home(), A], create("/v/a", 0));
    assert!(matches!(service.log_votes(creating), Some(Reply::Ok(_))));
    assert_eq!(used_names(service.finish(getting)), 0);
    assert_eq!(service.fill("/v/z") + service.fill("/v/b"), 39);
}

#[test]
fn quota_get_does_not_answer_for_a_directory_that_has_left_its_path() {
    let mut service = spread(&["/v/d/", "/v/d/a"]);
    service.split("/v/d");
    let getting = service.begin(&[home()], Op::QuotaGet { path: "/v/d" });
    service.run(rename("/v/d", "/v/e")).unwrap();
    service.run(create("/v/e/b", 0)).unwrap();
    assert_eq!(service.finish(getting), redirect(Redirect::Misrouted));
    service.assert_idle();
}

#[test]
fn all_who_wait_share_a_round_and_rounds_are_spaced_by_their_cost() {
    const HOLDERS: usize = 200;
    let mut service = spread(&["/v/d/"]);
    service.log.is_checked = false;
    service.split("/v/d");
    for holder in 0..HOLDERS as u16 {
        service.transfer("/v/d", &format!("{holder:03}"), None, PartitionId(100 + holder));
    }
    // 20 requests arrive in each millisecond, and a trip through the log takes one.
    let mut waiting = Vec::new();
    for _ in 0..1000 {
        service.at.log_ms += 1;
        let paths = ["/v", "/v/d"].into_iter().cycle().take(20);
        waiting.extend(paths.map(|path| service.begin(&[home()], Op::QuotaGet { path })));
        (0..service.log.messages.len()).for_each(|_| _ = service.deliver_next());
        waiting.retain(|&transaction| service.log_votes(transaction).is_none());
        assert!(waiting.len() <= 20 * 30);
    }
    assert!(service.log.deliveries < 12_000, "{}", service.log.deliveries);
}

#[test]
fn a_dead_holder_delays_only_the_counts_of_its_own_directories() {
    let mut service = spread(&["/v/d/", "/v/d/a"]);
    service.split("/v/d");
    let above = service.begin(&[home()], QUOTA_GET);
    for _ in 0..2 {
        let beside = service.begin(&[home()], Op::QuotaGet { path: "/v/d" });
        while let Some(letter) = service.log.messages.pop_front() {
            if letter.to[0] != B {
                service.deliver(&letter);
            }
        }
        assert_eq!(service.log_votes(beside).map(used_names), Some(1));
    }
    assert_eq!(service.log_votes(above), None);
}

#[test]
fn those_who_wait_for_a_dead_holder_cannot_fill_the_lock_queue() {
    let mut service = spread(&["/v/d/", "/v/d/a"]);
    service.split("/v/d");
    service.log.is_checked = false;
    let ask = |service: &mut Service, path| {
        let getting = service.begin(&[home()], Op::QuotaGet { path });
        while let Some(letter) = service.log.messages.pop_front() {
            if letter.to[0] != B {
                service.deliver(&letter);
            }
        }
        service.log_votes(getting)
    };
    let refusal = (0..5000).find_map(|_| ask(&mut service, "/v"));
    assert_eq!(refusal, Some(redirect(Redirect::TableFull)));
    assert_eq!(ask(&mut service, "/v/d").map(used_names), Some(1));
}
