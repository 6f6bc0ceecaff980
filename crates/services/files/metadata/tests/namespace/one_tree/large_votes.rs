//! Compound writes whose records or routes are too large for a first vote.

use gridlog_machine::Growth;
use gridlog_machine::parts::Costs;
use gridlog_metadata::check_invariants;

use super::*;

/// `/v/t` and `/w/t` each have over 64 KiB of routes. Returns the name of a directory in both.
pub fn spread_tables(service: &mut Service) -> String {
    let name = |number: u64| format!("{number:0>250}");
    for volume in ["/v", "/w"] {
        let days = (0..300).map(|number| format!("{volume}/t/{}", name(number)));
        for path in [volume.into(), format!("{volume}/t")].into_iter().chain(days) {
            service.run(mkdir(&path)).unwrap();
            service.split(&path);
        }
        service.transfer(&format!("{volume}/t/{}", name(7)), "", None, A);
    }
    name(7)
}

#[test]
fn directories_with_many_routes_are_exchanged_between_volumes() {
    let mut service = Service::new();
    let day = spread_tables(&mut service);
    service.run(create(&format!("/v/t/{day}/f"), 5)).unwrap();
    service.log.is_checked = true;
    service.run(exchange("/v/t", "/w/t")).unwrap();
    assert_eq!(service.stat(&format!("/w/t/{day}/f")).unwrap().size, 5);
    assert_eq!((service.used("/v"), service.used("/w")), ((301, 0), (302, 5)));
}

#[test]
fn a_directory_with_many_routes_replaces_one_that_goes_to_another_volumes_trash() {
    let mut service = Service::new();
    spread_tables(&mut service);
    service.keep(60);
    service.run(mkdir("/v/old")).and(service.run(rename("/w/t", "/v/old"))).unwrap();
    assert_eq!((service.trash(), service.used("/v/old")), (vec!["/v/old".into()], (300, 0)));
    check_invariants(service.partitions.values()).unwrap();
}

fn make_large(service: &mut Service, path: &str, byte: u8) {
    let (data, xattrs) = ([byte; MAX_DATA_BYTES], Xattrs::from_iter([("x", Some([byte; 4000]))]));
    let fields = Fields { data: Some(&data), xattrs: xattrs.changes(), ..Fields::default() };
    service.run(Op::Make { path, kind: Kind::File, fields }).unwrap();
}

fn first_byte(service: &mut Service, path: &str) -> u8 {
    let Ok(Answer::FullStat(_, details)) = service.run(Op::StatFull { path }) else { panic!() };
    assert_eq!(details.xattrs["x"], [details.data[0]; 4000]);
    details.data[0]
}

#[test]
fn no_first_vote_is_larger_than_its_transactions_footprint() {
    let mut service = spread(&[]);
    service.keep(60);
    let pairs = Vec::from_iter((0..16).map(|it| [format!("/v/a{it}"), format!("/v/z{it}")]));
    for [a, z] in &pairs {
        make_large(&mut service, a, b'a');
        make_large(&mut service, z, b'z');
    }
    let (guard, fields) = Default::default();
    let steps = |[a, z]: [&'static str; 2]| {
        let check = |path| Op::Check { path, guard, is_absent: false };
        [
            (vec![exchange(a, z)], b'a'),
            (vec![rename(a, z)], b'a'),
            (vec![delete(a), check(z)], b'z'),
            (vec![check(a), Op::Update { path: z, fields, guard }], b'z'),
        ]
    };
    let pairs = Vec::from_iter(pairs.into_iter().map(|it| steps(it.map(|path| &*path.leak()))));
    for kind in 0..4 {
        let mut service = service.clone();
        let txn = Txn::from_iter(pairs.iter().flat_map(|it| it[kind].0.clone()));
        let undecided = service.begin(&[home(), A, B], txn.op());
        let largest = service.cast_votes(undecided).map(<[u8]>::len).max().unwrap();
        assert!(largest <= Namespace::extra_footprint(&codec::encode(&txn.op())), "{largest}");
        assert!(matches!(service.finish(undecided), Reply::Ok(Answer::Txn(Ok(_)))));
        assert_eq!(first_byte(&mut service, "/v/z9"), pairs[0][kind].1);
    }
}

#[test]
fn a_volume_that_is_out_of_memory_refuses_only_an_exchange_that_enlarges_a_partition() {
    let mut service = spread(&["/v/a", "/v/a-longer-name", "/v/dir/", "/v/zed"]);
    make_large(&mut service, "/v/big", 1);
    service.at.growth = Growth::Stopped;
    for pair in [["/v/a", "/v/a-longer-name"], ["/v/big", "/v/dir"], ["/v/a", "/v/zed"]] {
        for [from, to] in [pair, [pair[1], pair[0]]] {
            service.run(exchange(from, to)).unwrap();
        }
    }
    for other in ["/v/big", "/v/dir"] {
        assert_eq!(service.run(exchange("/v/zed", other)), Err(Error::NoSpace));
        assert_eq!(service.run(exchange(other, "/v/zed")), Err(Error::NoSpace));
    }
}
