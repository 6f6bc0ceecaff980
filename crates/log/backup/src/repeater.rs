//! Sends a request to a store again when its answer is overdue, since a store now and then loses one.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use gridlog_log_client::Reader;

/// How many times as long as the recent requests one may take before it is overdue.
const OVERDUE_FACTOR: u32 = 3;

/// For a series of similar requests, each of which may safely take effect twice.
pub(crate) struct Repeater {
    least_wait: Duration,
    /// How long the recent requests took.
    usual: Cell<Duration>,
}

impl Repeater {
    pub fn new(least_wait: Duration) -> Repeater {
        Repeater { least_wait, usual: Cell::default() }
    }

    /// Gives the first outcome of any attempt.
    ///
    /// The first attempt is never given up, since the store may only be slow. Each repeat replaces the one
    /// before it, so that the first keeps at least half of a thin link.
    pub async fn send<T>(&self, clock: &impl Reader, request: impl AsyncFn() -> T) -> T {
        let attempt = async || {
            let (began, outcome) = (clock.now(), request().await);
            self.usual.update(|usual| (usual / 2).max(clock.now() - began));
            outcome
        };
        let repeats = async {
            let mut wait = self.least_wait + OVERDUE_FACTOR * self.usual.get();
            clock.sleep(wait).await;
            loop {
                if let Either::Left((outcome, _)) =
                    select(pin!(attempt()), pin!(clock.sleep(wait))).await
                {
                    return outcome;
                }
                wait += wait / 2;
            }
        };
        select(pin!(attempt()), pin!(repeats)).await.factor_first().0
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::archive::tests::Replicas;

    const SECOND: Duration = Duration::from_secs(1);

    /// The attempts take these many seconds in turn. Gives how many were made, and the seconds that all took.
    async fn send(repeater: &Repeater, seconds: &[u32]) -> (usize, u64) {
        let (attempts, began) = (Cell::new(0), Instant::now());
        let request = async || sleep(seconds[attempts.replace(attempts.get() + 1)] * SECOND).await;
        repeater.send(&Replicas::of(1), request).await;
        (attempts.get(), began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_request_is_sent_again_and_so_is_a_lost_repeat() {
        let repeater = &Repeater::new(SECOND);
        assert_eq!(send(repeater, &[0]).await, (1, 0));
        assert_eq!(send(repeater, &[600, 0]).await, (2, 1));
        assert_eq!(send(repeater, &[600, 600, 0]).await, (3, 2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_store_gets_the_time_that_it_needs_and_then_no_repeats() {
        let repeater = &Repeater::new(SECOND);
        assert_eq!(send(repeater, &[20; 10]).await.1, 20);
        assert_eq!(send(repeater, &[30]).await, (1, 30));
    }
}
