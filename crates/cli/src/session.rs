//! The client of a command, and the end of its session.

use gridlog_log_client::{CLOSE_TIMEOUT, Client, ClusterWith, Failure, Routes};

use crate::common::{Timeout, block_on};
use crate::errors::Named;

/// Runs a command's work with a client, whose session is closed however the work ends. If a write is
/// left in doubt, the error says whether it can still run.
pub fn with_client<T>(
    timeout: &Timeout,
    cluster: &ClusterWith<impl Routes>,
    work: impl AsyncFnOnce(Client) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    block_on(async {
        let client = timeout.client(cluster);
        let mut outcome = work(client.clone()).await;
        match outcome.as_mut().err().and_then(|error| error.downcast_mut::<Named>()) {
            // Settling closes the session.
            Some(error) if error.name == <&str>::from(Failure::Unknown) => {
                error.message = match client.with_timeout(CLOSE_TIMEOUT).settle().await {
                    Ok(()) => SETTLED.into(),
                    Err(_) => UNSETTLED.into(),
                }
            }
            _ => client.close().await,
        }
        outcome
    })
}

const SETTLED: &str = "no answer came in time, so the write may have happened, once; \
    it can no longer run, so read to find out";
const UNSETTLED: &str = "no answer came in time, so the write may have happened, once, or may yet; \
    a read cannot tell until the cluster has taken writes again for a session's TTL, 90 s by default";
