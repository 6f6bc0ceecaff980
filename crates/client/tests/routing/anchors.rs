//! Where a numbered write is anchored.

use gridlog_client::api::Op;
use gridlog_client::routing::RouteCache;
use gridlog_client::{Call, Client, Namespace};
use gridlog_protocol::{PartitionId, Seq, codec};

use crate::script::Sent::*;
use crate::script::*;

#[test]
fn a_write_that_is_anchored_at_its_owner_is_plain_and_keeps_that_anchor_when_the_range_moves() {
    let (op, cache) = (create("/v/a"), cache_of([slice("/v", &[("", 1)])]));
    let mut script = Script::anchored_at(1, &cache, op);
    script.expect(Numbered(Write(1).into()), op, MISROUTED);
    script.expect(Read(home()), ask_routes("/v/a"), routes([slice("/v", &[("", 2)])]));
    assert_eq!(script.send().0, Numbered(Transaction(vec![1, 2]).into()));
}

#[test]
fn an_ordinary_session_is_anchored_at_the_home_whatever_its_numbers() {
    let (op, cache) = (create("/v/a"), cache_of([slice("/v", &[("", 1)])]));
    for seq in [1, 0x1_0001, u64::MAX].map(Seq) {
        let mut number = NUMBER;
        number.identity.seq = seq;
        let sent = Script::numbered(&cache, op, Some(number)).send().0;
        assert_eq!(sent, Numbered(Transaction(vec![home(), 1]).into()));
    }
}

#[test]
fn a_quota_or_a_volume_is_anchored_at_the_home_whatever_its_caller_says() {
    let cache = cache_of([slice("/v", &[("", 1)])]);
    for (op, expected) in [
        (Op::QuotaSet { path: "/v/a", names: None, bytes: None }, Transaction(vec![home(), 1])),
        (create("/v"), Write(home())),
    ] {
        let mut script = Script::anchored_at(1, &cache, op);
        assert_eq!(script.send().0, Numbered(expected.into()));
        assert_eq!(cache.better_anchor(op, None), None);
    }
}

#[test]
fn advice_covers_its_own_path_and_only_paths_of_the_same_owner() {
    let cache = RouteCache::default();
    let top = slice("/v", &[("", 1), ("c", home()), ("m", 2)]);
    teach(&cache, "/v/p/x", [top, slice("/v/p", &[("", 3), ("m", 4)])]);
    let names = ["a", "c", "c-", "m", "p", "p-", "p\x01", "z"];
    let tops = names.map(|it| format!("/v/{it}")).into_iter().chain(["/v", "/v-"].map(Into::into));
    let paths = Vec::from_iter(tops.flat_map(|top| names.map(|name| format!("{top}/{name}"))));
    let advice = |path| cache.better_anchor(create(path), Some(PartitionId(99))).unwrap();
    for path in &paths {
        let range = advice(path);
        assert_eq!(first_attempt(&cache, create(path)), {
            Write(range.anchor.unwrap_or(create(path).route().first()).0)
        });
        assert_eq!(cache.better_anchor(create(path), range.anchor), None);
        for other in &paths {
            let is_covered = range.keys.contains(&other.replace('/', "\0"));
            assert_eq!(is_covered, advice(other) == range, "{path} and {other}");
        }
    }
    assert_eq!(advice("/v/a/z").keys, "\0v\0".into().."\0v\0c".into());
}

/// A `Namespace` makes its first attempt without an `Operation`.
#[tokio::test]
async fn a_numbered_write_is_the_same_command_before_and_after_its_first_redirect() {
    let (sent, mut writes) = tokio::sync::mpsc::unbounded_channel();
    let (client, serving) = Client::served_by(move |call| {
        Ok(codec::encode(&match call {
            Call::WriteAs { identity, floor, route, command, .. } => {
                let reply = if route.partitions().len() == 1 { MISROUTED } else { DONE };
                sent.send((identity, floor, route.first(), command.to_vec())).unwrap();
                reply
            }
            _ => routes([slice("/v", &[("", 1)])]),
        }))
    });
    tokio::spawn(serving);
    let files = Namespace::from(client);
    files.execute_above(NUMBER.floor, Some(NUMBER.identity), create("/v/a")).await.unwrap();
    let first = writes.try_recv().unwrap();
    assert_eq!((first.0, first.1), (NUMBER.identity, NUMBER.floor));
    assert_eq!(writes.try_recv(), Ok(first));
}
