use std::collections::HashSet;

use gridlog_metadata::Namespace;
use gridlog_metadata::api::{Op, partition_of};
use gridlog_protocol::{StateMachine, codec};

use crate::random::Chooser;
use crate::service::*;

pub fn image(namespace: &Namespace) -> Vec<u8> {
    let mut bytes = Vec::new();
    namespace.checkpoint(&mut bytes).unwrap();
    bytes
}

pub fn round_trip(service: &Service) -> Service {
    let mut copy = service.clone();
    for (&id, namespace) in &mut copy.partitions {
        let bytes = [&image(namespace)[..], b"what follows"].concat();
        let mut from = &bytes[..];
        let restored = Namespace::restore(id, &mut from).unwrap();
        assert_eq!(from, b"what follows");
        assert_eq!(image(&restored), image(namespace));
        assert_eq!(restored.digest(), namespace.digest());
        assert_eq!(restored.size_bytes(), namespace.size_bytes());
        *namespace = restored;
    }
    copy
}

#[test]
fn a_restored_namespace_goes_on_exactly_as_the_original_does() {
    let mut chooser = Chooser::new(1);
    let mut original = Service::new();
    for _ in 0..100 {
        let mut restored = round_trip(&original);
        for _ in 0..200 {
            let (command, outcome) = chooser.step(&mut original);
            restored.at.log_ms = original.at.log_ms;
            assert_eq!(restored.run(codec::decode(&command).unwrap()), outcome);
            assert_eq!(restored.digest(), original.digest());
        }
    }
}

#[test]
fn a_clone_does_not_change_with_the_original() {
    let mut service = Service::with(&["/v/"]);
    let paths: Vec<_> = (0..20_000).map(|number| format!("/v/{number}")).collect();
    paths.iter().for_each(|path| drop(service.run(mkdir(path))));
    let clone = service.partition(partition_of("/v")).clone();
    let before = image(&clone);
    for path in &paths {
        service.run(create(&format!("{path}/f"), 1)).unwrap();
        service.run(rename(path, &format!("{path}x"))).unwrap();
    }
    assert_eq!(image(&clone), before);
    assert_eq!(round_trip(&service).used("/v"), (40_000, 20_000));
}

#[test]
fn the_digest_sees_every_kind_of_change_and_is_zero_again_when_all_is_gone() {
    let mut service = Service::new();
    let mut digests = HashSet::from([service.digest()]);
    let lease = Op::LeaseAcquire { path: "/v/d/g", ttl_ms: 1 };
    let quota = Op::QuotaSet { path: "/v/d", names: Some(5), bytes: None };
    let made = [mkdir("/v"), mkdir("/v/d"), create("/v/f", 1), resize("/v/f", 1, None)];
    for op in
        made.into_iter().chain([rename("/v/f", "/v/g"), rename("/v/g", "/v/d/g"), lease, quota])
    {
        service.run(op).unwrap();
        assert!(digests.insert(service.digest()), "{op:?}");
    }
    service.at.log_ms += 2;
    for path in ["/v/d/g", "/v/d", "/v"] {
        service.run(delete(path)).unwrap();
    }
    assert!(service.partitions.values().all(|it| (it.digest(), it.size_bytes()) == (0, 0)));
}

#[test]
fn a_checkpoint_that_is_cut_short_or_has_a_bit_flipped_is_refused() {
    let id = partition_of("/v");
    let bytes = image(Chooser::new(2).busy_service().partition(id));
    assert!(bytes.len() > 200);
    for at in 0..bytes.len() {
        assert!(Namespace::restore(id, &mut &bytes[..at]).is_err());
        for bit in 0..8 {
            let mut damaged = bytes.clone();
            damaged[at] ^= 1 << bit;
            assert!(Namespace::restore(id, &mut &damaged[..]).is_err(), "byte {at}, bit {bit}");
        }
    }
}
