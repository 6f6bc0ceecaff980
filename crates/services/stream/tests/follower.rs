//! A follower that is far behind, against a store without a cluster.

use gridlog_log_client::{Call, Client, Failure};
use gridlog_machine::{Moment, PartitionId, Position, StateMachine};
use gridlog_stream::{Batch, Error, Rejection, Store, Streams};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// One read in `failing` fails.
fn streams(failing: u32) -> Streams {
    let (mut store, mut rng) = (Store::new(PartitionId::of(b"s")), StdRng::seed_from_u64(0));
    let (client, serving) = Client::served_by(move |call| {
        let mut result = Vec::new();
        match call {
            Call::Read { .. } if rng.random_ratio(1, failing) => return Err(Failure::Unavailable),
            Call::Read { query, .. } => store.read(0, query, &mut result),
            Call::Write { command, .. } => {
                store.apply(Moment::new(Position(1), 1, 0, 0), command, &mut result);
            }
            _ => panic!("{call:?}"),
        }
        Ok(result)
    });
    tokio::spawn(serving);
    Streams::new(client).unwrap()
}

/// Appends about 25 pages. The size of their records changes every few pages, so that a guess at
/// where a page begins is sometimes early and sometimes late.
async fn fill(streams: &Streams, rng: &mut StdRng) -> Vec<Vec<u8>> {
    let (mut all, mut words) = (Vec::new(), 100);
    for _ in 0..128 {
        if rng.random_ratio(1, 12) {
            words = 12 << rng.random_range(0..12);
        }
        let record = |number: usize| number.to_le_bytes().repeat(words);
        let records = Vec::from_iter((all.len()..).take(25_000 / words).map(record));
        streams.append("s", &Batch::of(&records).unwrap()).await.unwrap();
        all.extend(records);
    }
    all
}

#[tokio::test]
async fn it_gives_each_record_once_however_their_sizes_change_and_reads_fail() {
    for seed in 0..6 {
        let streams = streams(if seed < 3 { 4 } else { u32::MAX });
        let records = fill(&streams, &mut StdRng::seed_from_u64(seed)).await;
        let (mut follower, mut expected) = (streams.follow("s", None), records.iter().enumerate());
        while expected.len() > 0 {
            let Ok(page) = follower.next().await else { continue };
            for (position, record) in page.records() {
                let (number, bytes) = expected.next().unwrap();
                assert!(position == number as u64 && record == bytes, "{position} for {number}");
            }
            assert_eq!(follower.position(), Some((records.len() - expected.len()) as u64));
        }
    }
}

#[tokio::test]
async fn it_does_not_skip_records_that_are_trimmed_before_it_has_read_them() {
    let streams = streams(u32::MAX);
    fill(&streams, &mut StdRng::seed_from_u64(0)).await;
    let mut follower = streams.follow("s", None);
    let first = follower.next().await.unwrap().positions.end + 1;
    streams.trim("s", first).await.unwrap();
    for _ in 0..2 {
        assert_eq!(follower.next().await.err(), Some(Error::from(Rejection::Trimmed { first })));
    }
}
