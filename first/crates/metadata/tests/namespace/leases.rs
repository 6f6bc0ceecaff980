use gridlog_metadata::api::{Answer, Error, Lease, Op};

use crate::service::*;

#[test]
fn a_live_lease_guards_every_change_to_its_file() {
    let mut service = Service::with(&["/v/", "/v/f", "/v/g"]);
    let token = service.acquire("/v/f", 100).unwrap();
    assert_eq!(service.acquire("/v/f", 100), Err(Error::LeaseHeld));
    for op in
        [resize("/v/f", 1, None), delete("/v/f"), rename("/v/f", "/v/h"), rename("/v/g", "/v/f")]
    {
        assert_eq!(service.run(op), Err(Error::LeaseHeld), "{op:?}");
    }
    assert_eq!(service.run(resize("/v/f", 1, Some(token + 1))), Err(Error::LeaseLost));
    assert_eq!(service.run(resize("/v/f", 1, Some(token))), Ok(Answer::Changed { version: 2 }));
    assert_eq!(service.run(Op::LeaseRelease { path: "/v/f", token }), Ok(Answer::Done));
    assert_eq!(service.run(delete("/v/f")), Ok(Answer::Done));
}

#[test]
fn a_lease_lives_through_its_last_millisecond_and_then_fences_its_holder() {
    let mut service = Service::with(&["/v/", "/v/f"]);
    let token = service.acquire("/v/f", 100).unwrap();
    service.at.log_ms = 100;
    assert_eq!(service.stat("/v/f").unwrap().lease, Some(Lease { token, remaining_ms: 0 }));
    service.at.log_ms = 101;
    assert_eq!(service.page("/v", "", None).0[0].attributes.lease, None);
    assert_eq!(service.run(resize("/v/f", 1, Some(token))), Err(Error::LeaseLost));
    assert_eq!(
        service.run(Op::LeaseRenew { path: "/v/f", token, ttl_ms: None }),
        Err(Error::LeaseLost)
    );
    assert!(service.acquire("/v/f", 100).unwrap() > token);
}

#[test]
fn a_renewal_keeps_the_token_and_the_last_term_and_not_the_version() {
    let mut service = Service::with(&["/v/", "/v/f"]);
    let token = service.acquire("/v/f", 100).unwrap();
    for (ttl_ms, remaining_ms) in [(None, 100), (Some(60), 60), (None, 60)] {
        service.at.log_ms += 50;
        service.run(Op::LeaseRenew { path: "/v/f", token, ttl_ms }).unwrap();
        let file = service.stat("/v/f").unwrap();
        assert_eq!((file.lease, file.version), (Some(Lease { token, remaining_ms }), 1));
    }
}

#[test]
fn a_file_keeps_its_id_version_and_lease_wherever_it_moves() {
    let neighbour = neighbour_of("/w");
    let mut service = Service::with(&["/v/", "/v/d/", "/v/d/f", "/w/", &format!("{neighbour}/")]);
    service.run(resize("/v/d/f", 5, None)).unwrap();
    let token = service.acquire("/v/d/f", 100).ok();
    let before = service.stat("/v/d/f");
    service.run(rename("/v/d", "/v/e")).unwrap();
    let last = format!("{neighbour}/f");
    for (from, to) in [("/v/e/f", "/v/f"), ("/v/f", "/w/f"), ("/w/f", &last)] {
        service.run(Op::Rename { from, to, replace: false, token, to_token: None }).unwrap();
        assert_eq!((service.stat(from), service.stat(to)), (Err(Error::NotFound), before));
        service.audit("/");
    }
}

#[test]
fn errors_come_in_the_order_linux_version_lease_quota() {
    let mut service = Service::with(&["/v/", "/v/f"]);
    let token = service.acquire("/v/f", 100).ok();
    service.limit("/v", None, Some(10));
    let mut grow = |path, if_version, token| {
        service.run(Op::SetAttr {
            path,
            size: Some(11),
            mode: None,
            owner: None,
            if_version,
            token,
        })
    };
    assert_eq!(grow("/v", Some(9), token), Err(Error::IsADirectory));
    assert_eq!(grow("/v/f", Some(9), None), Err(Error::VersionMismatch));
    assert_eq!(grow("/v/f", Some(1), None), Err(Error::LeaseHeld));
    assert_eq!(grow("/v/f", Some(1), token), Err(Error::QuotaExceeded));
}
