//! The pauses of deletes that let a count find a quota full.

use gridlog_machine::Position;

use super::*;
use crate::log::Letter;

/// Two creates have raced for the last room, and the loser's count has just paused the holders.
fn paused() -> (Service, Position, Letter) {
    pause(spread(&["/v/x", "/v/y", "/v/z"]), 3)
}

fn pause(mut service: Service, names: u64) -> (Service, Position, Letter) {
    service.limit("/v", Some(names), None);
    service.run(delete("/v/x")).unwrap();
    let [_, loser] = ["/v/a", "/v/b"].map(|path| service.begin(&[home(), A], create(path, 0)));
    let mut count = None;
    while service.log_all_submitted().is_empty() {
        service.at.log_ms += 2;
        count = service.log.messages.front().cloned();
    }
    assert_eq!(service.send_to(B, delete("/v/y")), redirect(Redirect::Paused));
    (service, loser, count.unwrap())
}

#[test]
fn a_delete_waits_until_the_loser_of_a_race_for_room_has_been_refused() {
    let (mut service, loser, _) = paused();
    let deleting = service.begin(&[B], delete("/v/y"));
    assert_eq!(service.finish(loser), Reply::Err(Error::QuotaExceeded));
    assert!(service.is_undecided(deleting));
    assert_eq!(service.finish(deleting), DONE);
    service.assert_idle();
}

#[test]
fn a_pause_delays_no_write_that_fails_or_frees_nothing() {
    let (mut service, ..) = paused();
    assert_eq!(service.send_to(B, delete("/v/x")), Reply::Err(Error::NotFound));
    let (from, to) = ("/v/y", "/v/x");
    let within = Op::Rename { from, to, replace: false, token: None, to_token: None };
    assert_eq!(service.send_to(B, within), DONE);
    assert!(matches!(service.send_to(B, resize("/v/z", 10, None)), Reply::Ok(_)));
    for freeing in [rename("/v/x", "/v/z"), resize("/v/z", 0, None), delete_all("/v/z")] {
        assert_eq!(service.send_to(B, freeing), redirect(Redirect::Paused));
    }
}

#[test]
fn a_pause_that_no_count_ends_runs_out() {
    let (mut service, ..) = paused();
    service.at.log_ms += 1000;
    assert_eq!(service.send_to(B, delete("/v/y")), DONE);
}

#[test]
fn a_pause_from_a_repeated_message_is_ended_too() {
    let (mut service, loser, count) = paused();
    service.finish(loser);
    service.assert_idle();
    service.deliver(&count);
    assert_eq!(service.send_to(B, delete("/v/y")), redirect(Redirect::Paused));
    service.assert_idle();
    assert_eq!(service.send_to(B, delete("/v/y")), DONE);
}

#[test]
fn a_partition_that_stops_being_a_holder_forgets_its_pause() {
    let (mut service, loser, _) = paused();
    service.transfer("/v", "m", None, C);
    assert_eq!(service.finish(loser), Reply::Err(Error::QuotaExceeded));
    service.assert_idle();
}

#[test]
fn a_holder_whose_file_has_moved_is_not_refused_during_a_pause() {
    let (mut service, ..) = paused();
    let acquire = Op::LeaseAcquire { path: "/v/y", ttl_ms: 60_000 };
    let Reply::Ok(Answer::Leased { token }) = service.send_to(B, acquire) else { panic!() };
    let token = Some(token);
    let rename = Op::Rename { from: "/v/y", to: "/v/x", replace: false, token, to_token: None };
    assert_eq!(service.send_to(B, rename), DONE);
    let reply = service.send_to(B, resize("/v/y", 0, token).following(None).unwrap());
    assert!(matches!(reply, Reply::Redirect(_)), "{reply:?}");
}

#[test]
fn a_pause_delays_a_write_that_follows_a_lease_beyond_the_longest_path() {
    let mut service = spread(&["/v/x", "/v/y", "/v/z/", "/v/z/a-leased-file"]);
    let token = service.acquire("/v/z/a-leased-file", 60_000).ok();
    let deep = format!("/v{}", format!("/{}", "n".repeat(254)).repeat(16));
    service.run(Op::MakeAll { path: &deep, fields: Fields::default() }).unwrap();
    service.run(rename("/v/z", &format!("{deep}/z"))).unwrap();
    let ((mut service, ..), path) = (pause(service, 20), format!("{deep}/z/a-leased-file"));
    assert!(path.len() > MAX_PATH_BYTES);
    let truncate = resize(&path, 0, token).following(None).unwrap();
    assert_eq!(service.send_to(B, truncate), redirect(Redirect::Paused));
    service.at.format = gridlog_machine::LogFormat::V4;
    assert_eq!(service.send_to(B, truncate), Reply::Err(Error::Invalid));
}
