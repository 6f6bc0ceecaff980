//! Leases whose holders vanish.
//!
//! A script leases a loaded file and never renews or releases the lease. Late in the term it checks
//! that the lease still lives. After the term it waits for the lease to expire, checks that the old
//! token is fenced, and takes the file over as another client would.
//!
//! Others may lease the same file, so the checks go by the token.

use std::rc::Rc;

use gridlog_metadata::api::{Answer, Error, Op};

use super::client::{Client, Stop, require, unexpected, wrong};
use super::{Scenario, Script};
use crate::traffic::{MILLISECOND, Nanos, shortest_term};
use crate::workload::AbandonedLeases;

/// A failover may lengthen a lease by any time, but log time runs while writes are answered. So a
/// lease is said never to expire if it outlives its term by this many writes, this far apart.
const MAX_OVERDUE_WRITES: usize = 100;
const OVERDUE_WRITE_EVERY: Nanos = 100 * MILLISECOND;
/// Log time is rounded down, and a lease lives through its last millisecond.
const ROUNDING_MS: u64 = 2;

impl Scenario for AbandonedLeases {
    /// An acquire, a probe, a `stat`, a renewal, and the acquire and release of the takeover.
    fn requests_per_script(&self) -> f64 {
        6.0
    }

    fn script(self: Rc<Self>, client: Client) -> Script {
        let path = client.choose().any_file();
        Box::pin(async move { File { client, path, ttl_ms: self.ttl_ms }.abandon_lease().await })
    }
}

struct File {
    client: Client,
    path: String,
    ttl_ms: u64,
}

impl File {
    async fn abandon_lease(&self) -> Result<(), Stop> {
        let (client, path) = (&self.client, &self.path);
        let asked = client.now();
        let Some(token) = self.try_acquire().await? else { return Ok(()) };
        let overdue = client.now() + (self.ttl_ms + ROUNDING_MS) * MILLISECOND;
        let expiry = async {
            self.check_alive(token, asked).await?;
            client.sleep_until(overdue).await;
            self.wait_for_expiry(token).await
        };
        client.timed("abandoned lease expired", expiry).await?;

        let outcome = client.call(Op::LeaseRenew { path, token, ttl_ms: None }).await?;
        require(outcome == Err(Error::LeaseLost), path, "an expired lease came back", &outcome)?;
        self.take_over(token).await
    }

    /// Probes the lease at a random time in the second half of its term, by a read or by a write.
    async fn check_alive(&self, token: u64, asked: Nanos) -> Result<(), Stop> {
        let (client, term) = (&self.client, shortest_term(self.ttl_ms));
        let wait = term / 2 + client.choose().below(term / 2);
        client.sleep_until(asked + wait).await;
        let by_reading = client.choose().below(2) == 0;
        let (token_now, fault) = if by_reading {
            (self.stat_token().await?, "a stat shows that the lease ended early")
        } else {
            (self.try_acquire().await?.or(Some(token)), "a rival got the lease within its term")
        };
        let is_right = token_now == Some(token) || client.now() >= asked + term;
        require(is_right, &self.path, fault, &token_now)
    }

    async fn wait_for_expiry(&self, token: u64) -> Result<(), Stop> {
        for _ in 0..MAX_OVERDUE_WRITES {
            if self.stat_token().await? != Some(token) {
                return Ok(());
            }
            self.try_acquire().await?;
            self.client.sleep_until(self.client.now() + OVERDUE_WRITE_EVERY).await;
        }
        Err(wrong(&self.path, "the lease never expires", &token))
    }

    async fn take_over(&self, old_token: u64) -> Result<(), Stop> {
        let (path, lives_until) = (&self.path, self.client.now() + shortest_term(self.ttl_ms));
        let Some(token) = self.try_acquire().await? else { return Ok(()) };
        require(token > old_token, path, "the fencing token did not rise", &token)?;
        let op = Op::LeaseRelease { path, token };
        match self.client.call(op).await? {
            Ok(Answer::Done) => Ok(()),
            Err(Error::LeaseLost) if self.client.now() >= lives_until => Ok(()),
            outcome => Err(unexpected(op, &outcome)),
        }
    }

    /// The token of a new lease, or `None` if the file is leased.
    async fn try_acquire(&self) -> Result<Option<u64>, Stop> {
        let op = Op::LeaseAcquire { path: &self.path, ttl_ms: self.ttl_ms };
        match self.client.call(op).await? {
            Ok(Answer::Leased { token }) => Ok(Some(token)),
            Err(Error::LeaseHeld) => Ok(None),
            outcome => Err(unexpected(op, &outcome)),
        }
    }

    /// The token of the lease that lives on the file, if one does.
    async fn stat_token(&self) -> Result<Option<u64>, Stop> {
        let op = Op::Stat { path: &self.path };
        match self.client.call(op).await? {
            Ok(Answer::Stat(seen)) => Ok(seen.lease.map(|lease| lease.token)),
            outcome => Err(unexpected(op, &outcome)),
        }
    }
}
