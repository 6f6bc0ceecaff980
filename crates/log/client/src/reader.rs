//! The seam at which a simulator takes the place of the network and the clock.

use std::time::{Duration, Instant};

use gridlog_protocol::PartitionId;

use crate::{Client, Failure};

/// Linearizable reads and a clock. A [`Feed`](crate::Feed) touches the world only through this.
pub trait Reader {
    fn read(
        &self,
        partition: PartitionId,
        query: &[u8],
    ) -> impl Future<Output = Result<Vec<u8>, Failure>>;

    /// How long a read is retried before it fails.
    fn timeout(&self) -> Duration;

    fn now(&self) -> Instant;

    fn sleep_until(&self, deadline: Instant) -> impl Future<Output = ()>;

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> {
        self.sleep_until(self.now() + span)
    }
}

impl Reader for Client {
    async fn read(&self, partition: PartitionId, query: &[u8]) -> Result<Vec<u8>, Failure> {
        Client::read(self, partition, query).await
    }

    fn timeout(&self) -> Duration {
        Client::timeout(self)
    }

    fn now(&self) -> Instant {
        tokio::time::Instant::now().into_std()
    }

    async fn sleep_until(&self, deadline: Instant) {
        tokio::time::sleep_until(deadline.into()).await;
    }
}
