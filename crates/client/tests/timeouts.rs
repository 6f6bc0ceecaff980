//! A call ends by its own timeout, whatever the client's other calls are waiting for.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use gridlog_client::api::Op;
use gridlog_client::core::{Directory, Session};
use gridlog_client::routing::{RouteCache, Router};
use gridlog_client::{Call, Client, Cluster, Failure, Options};
use gridlog_protocol::{MachineId, PartitionId, Route, Settings, Time};
use tokio::net::TcpListener;
use tokio::time::timeout;

const LONG: Duration = Duration::from_secs(60);
const BRIEF: Duration = Duration::from_millis(50);

#[tokio::test]
async fn calls_that_wait_for_room_in_the_window_end_by_their_own_timeouts() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let seeds = [silent.local_addr().unwrap().to_string()];
    let cluster = Cluster::from_seeds(MachineId::constant("test", 1), seeds);
    let client =
        Client::new(&cluster, Options { window: 1, timeout: 10 * LONG, ..Options::default() });
    // One fills the window, and one waits at the head of the queue.
    let mut patient = Box::pin(join_all([(); 2].map(|()| client.read(PartitionId(1), b"patient"))));
    assert!((&mut patient).now_or_never().is_none());

    // These are more than the queue holds, and the second lot finds that they have left it.
    let hasty = client.with_timeout(BRIEF);
    for _ in 0..2 {
        let calls = join_all((0..1000).map(|_| hasty.read(PartitionId(1), b"hasty")));
        let outcomes = timeout(LONG, calls).await.unwrap();
        assert!(outcomes.iter().all(|outcome| *outcome == Err(Failure::Overloaded)));
    }
    assert!(patient.now_or_never().is_none());
}

#[test]
fn an_operation_that_waits_for_room_in_its_session_ends_by_its_own_timeout() {
    let directory = Arc::new(Directory::new(None, Vec::new(), Settings::default()));
    let options = Options { window: 1, timeout: BRIEF, ..Options::default() };
    let mut session = Session::new(directory, options, 0);
    let mut router = Router::new(RouteCache::default(), &mut session);
    router.submit(&mut session, Op::Holders { path: "/v" }, 7).unwrap();
    session.submit_within(Call::OpenSession, LONG, 8).unwrap();

    let mut outcomes = Vec::new();
    let mut on_done =
        |token, outcome: Result<&[u8], Failure>| outcomes.push((token, outcome.err()));
    let wake = router.poll(&mut session, Time(0), &mut on_done);
    assert_eq!(wake, Time(0) + BRIEF);
    router.poll(&mut session, wake, &mut on_done);
    assert_eq!(outcomes, [(7, Some(Failure::Unavailable))]);
}

#[tokio::test]
async fn a_write_that_is_dropped_leaves_the_window_at_once() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let seeds = [silent.local_addr().unwrap().to_string()];
    let cluster = Cluster::from_seeds(MachineId::constant("test", 1), seeds);
    for window in [1, usize::MAX] {
        let client =
            Client::new(&cluster, Options { window, timeout: 10 * LONG, ..Options::default() });
        let writes = [(); 2].map(|()| client.write(Route::One(PartitionId(1)), b"dropped"));
        assert!(timeout(BRIEF, join_all(writes)).await.is_err());
        assert_eq!(timeout(LONG, client.settle()).await, Ok(Ok(())));
    }
}
