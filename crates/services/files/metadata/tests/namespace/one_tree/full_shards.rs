//! Splitting changes no error, even where memory and a quota run out together.

use gridlog_machine::{Growth, LogFormat};

use super::*;

const PATHS: [&str; 8] =
    ["/v/q/file", "/v/q/empty", "/v/q/new", "/v/tree", "/v/file", "/v/new", "/w/tree", "/w/new"];

/// `/v/q` has room for no more names and no more bytes. These directories are split, and memory has run out.
fn full(splits: &[&str], format: LogFormat) -> Service {
    let trees = ["/v/tree/", "/v/tree/a", "/v/tree/z", "/w/", "/w/tree/", "/w/tree/a", "/w/tree/z"];
    let mut service =
        Service::with(&[&["/v/", "/v/q/", "/v/q/file", "/v/q/empty/"], &trees[..]].concat());
    service.run(create("/v/file", 100)).unwrap();
    service.limit("/v/q", Some(2), Some(0));
    for (number, path) in (1..).zip(splits) {
        service.split(path);
        service.transfer(path, if path.len() == 2 { "r" } else { "f" }, None, PartitionId(number));
    }
    (service.at.format, service.at.growth) = (format, Growth::Stopped);
    service
}

fn ops<'a>(one: &'a str, other: &'a str) -> [Op<'a>; 6] {
    let parents = Op::MakeAll { path: one, fields: Fields::default() };
    [
        exchange(one, other),
        rename(one, other),
        create(one, 1),
        resize(one, 1000, None),
        parents,
        delete(one),
    ]
}

/// The operations that a quota refuses in one layout, and not in the other.
fn differences(splits: &[&str], format: LogFormat) -> Vec<String> {
    let (whole, split) = (full(&[], format), full(splits, format));
    let pairs = PATHS.into_iter().flat_map(|one| PATHS.map(|other| (one, other)));
    let differ = |op: Op<'_>| {
        let errors = [&whole, &split].map(|it| it.clone().run(op).err());
        // A move between partitions needs memory where one within a partition does not.
        let is_alike = errors[0] == errors[1] || errors == [None, Some(Error::NoSpace)];
        (!is_alike).then(|| format!("{op:?} gave {errors:?}"))
    };
    pairs.flat_map(|(one, other)| ops(one, other)).filter_map(differ).collect()
}

#[test]
fn a_full_volume_gives_the_same_errors_whole_or_split_in_both_orders_of_the_paths() {
    let all = ["/v", "/v/q", "/v/tree", "/w", "/w/tree"];
    for splits in [&all[..2], &["/v", "/v/tree"], &all[..3], &all[3..], &all] {
        assert_eq!(differences(splits, LogFormat::V7), [""; 0], "with {splits:?} split");
    }
    assert_ne!(differences(&all[..3], LogFormat::V6), [""; 0]);
}

#[test]
fn a_directory_that_is_too_large_to_carry_is_judged_for_its_quota_first() {
    for (format, error) in [(LogFormat::V6, Error::NoSpace), (LogFormat::V7, Error::QuotaExceeded)]
    {
        let mut service = full(&["/v"], format);
        service.options.most_carried_bytes = 0;
        (service.at.growth, service.log.out_of_memory) = (Growth::Allowed, vec![A]);
        assert_eq!(service.run(exchange("/v/q/empty", "/v/tree")), Err(error));
    }
}

#[test]
fn a_volume_cannot_be_exchanged_with_itself() {
    let run = |format| full(&[], format).run(exchange("/v", "/v")).err();
    assert_eq!([LogFormat::V6, LogFormat::V7].map(run), [None, Some(Error::CrossVolume)]);
}
