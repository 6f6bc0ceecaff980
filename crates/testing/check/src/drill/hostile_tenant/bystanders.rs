//! Two honest tenants that notice what the quiet tenant's light requests do not. One creates
//! volumes, which needs the root partition. The other keeps many requests in flight, so it is the
//! first to be slowed if batchers take its shard to be overloaded.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, stream};
use gridlog_client::{Cluster, Error, Namespace};
use gridlog_metadata::api::Op;

use super::attacker::change;
use super::issue_certificate;
use crate::drill::ms;
use crate::rig::Rig;

const BUSY_VOLUME: &str = "/busy";
const BUSY_FILE: &str = "/busy/file";
const BUSY_IN_FLIGHT: usize = 1024;
/// This one is created and deleted again and again.
const NEW_VOLUME: &str = "/new-volume";
const NEW_VOLUME_PAUSE: Duration = Duration::from_millis(100);

pub struct Bystanders {
    busy: Namespace,
    creator: Namespace,
    /// Only an administrator may delete the new volume again.
    admin: Namespace,
}

/// How the two fared in one period.
pub struct Service {
    busy_requests_per_second: f64,
    slowest_new_volume: Duration,
}

impl Bystanders {
    pub fn prepare(rig: &Rig) -> Result<Bystanders> {
        let _context = rig.runtime.enter();
        let connect = |name, volume: &str| -> Result<Namespace> {
            let tls = issue_certificate(rig, name, [volume.to_owned()])?;
            Ok(Cluster::with_tls(rig.nodes.config(), Some(tls)).client().into())
        };
        let (busy, creator) = (connect("busy", BUSY_VOLUME)?, connect("creator", NEW_VOLUME)?);
        rig.runtime.block_on(async {
            busy.mkdir(BUSY_VOLUME).await?;
            busy.create(BUSY_FILE, 0).await
        })?;
        Ok(Bystanders { busy, creator, admin: Cluster::new(rig.nodes.config())?.client().into() })
    }

    /// Runs both for `length`. Fails if any request of theirs does.
    pub async fn measure(&self, length: Duration) -> Result<Service, Error> {
        let (busy_requests_per_second, slowest_new_volume) =
            tokio::try_join!(self.stay_busy(length), self.create_volumes(length))?;
        Ok(Service { busy_requests_per_second, slowest_new_volume })
    }

    async fn stay_busy(&self, length: Duration) -> Result<f64, Error> {
        let (began, mut answered) = (Instant::now(), 0);
        let ops = [Op::Stat { path: BUSY_FILE }, change(BUSY_FILE)].into_iter().cycle();
        let calls = stream::iter(ops.take_while(|_| began.elapsed() < length));
        let mut outcomes = calls.map(|op| self.busy.execute(op)).buffer_unordered(BUSY_IN_FLIGHT);
        while let Some(outcome) = outcomes.next().await {
            outcome?;
            answered += 1;
        }
        Ok(f64::from(answered) / began.elapsed().as_secs_f64())
    }

    async fn create_volumes(&self, length: Duration) -> Result<Duration, Error> {
        let (began, mut slowest) = (Instant::now(), Duration::ZERO);
        while began.elapsed() < length {
            let asked = Instant::now();
            self.creator.mkdir(NEW_VOLUME).await?;
            slowest = slowest.max(asked.elapsed());
            let delete = Op::Delete { path: NEW_VOLUME, if_version: None, token: None };
            self.admin.execute(delete).await?;
            tokio::time::sleep(NEW_VOLUME_PAUSE).await;
        }
        Ok(slowest)
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "a busy tenant got {:.0} answers a second, and creating a volume took up to {:.1} ms",
            self.busy_requests_per_second,
            ms(self.slowest_new_volume)
        )
    }
}
