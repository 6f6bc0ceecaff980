//! Renames between partitions.

use super::*;
use crate::service::*;

#[test]
fn room_that_a_rename_has_reserved_is_not_given_to_another_write() {
    let mut service = spread(&["/v/a", "/v/q/"]);
    service.limit("/v/q", Some(1), None);
    let renaming = service.begin(&[A, B], rename("/v/a", "/v/q/a"));
    assert_eq!(service.send_to(B, create("/v/q/b", 0)), Reply::Redirect(Redirect::Busy));
    assert_eq!(service.finish(renaming), DONE);
    assert_eq!(service.send_to(B, create("/v/q/b", 0)), Reply::Err(Error::QuotaExceeded));
}

#[test]
fn an_aborted_rename_changes_nothing_and_gives_its_room_back() {
    let mut service = spread(&["/v/a", "/v/q/"]);
    service.limit("/v/q", Some(1), None);
    let digest = service.digest();
    let renaming = service.begin(&[A, B], rename("/v/a", "/v/q/a"));
    service.log_vote(renaming);
    service.abort(renaming);
    assert_eq!(service.digest(), digest);
    service.assert_idle();
    assert!(service.run(create("/v/q/b", 0)).is_ok());
}
