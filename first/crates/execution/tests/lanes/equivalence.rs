//! Where a partition runs must not show.

use gridlog_protocol::frontend::Refusal;

use crate::harness::{Cluster, Reply};
use crate::workload::{Service, play};

fn sharding_does_not_show<S: Service>() {
    for seed in 0..8 {
        let mut whole = Cluster::<S>::new(1, 1);
        play(&mut whole, seed, |_| {});
        assert!(whole.digests().len() > 5 && whole.marks.len() > 5);
        assert!(whole.replies.values().any(|r| *r == Reply::Refused(Refusal::SessionExpired)));
        let last = whole.replies.last_key_value().unwrap().0;
        assert_eq!(whole.replies.len() as u64, last.0, "every request is answered");

        for (shards, lanes) in [(1, 4), (3, 1), (3, 3), (16, 2)] {
            let mut split = Cluster::<S>::new(shards, lanes);
            play(&mut split, seed, |_| {});
            let case = format!("seed {seed}, {shards} shards of {lanes} lanes");
            assert!(split.replies == whole.replies, "answers differ: {case}");
            assert_eq!(split.digests(), whole.digests(), "{case}");
            assert_eq!(split.marks, whole.marks, "{case}");
        }
    }
}

#[test]
fn keys_get_the_same_answers_and_digests_on_1_3_and_16_shards() {
    sharding_does_not_show::<gridlog_kv::Store>();
}

#[test]
fn volumes_get_the_same_answers_and_digests_on_1_3_and_16_shards() {
    sharding_does_not_show::<gridlog_metadata::Namespace>();
}
