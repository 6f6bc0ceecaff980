//! Creates and deletes in one directory, under nested quotas that stay full.
//!
//! All generators and all runs draw from one set of names, which is larger than the quotas allow. The
//! directory has a fixed path, and its names are evenly spread hexadecimal numbers, so an operator can split it.

use std::cell::Cell;
use std::rc::Rc;

use gridlog_metadata::api::{Answer, Error, Op};

use super::client::{Client, Stop, create, delete, mkdir, require, unexpected};
use super::{Scenario, Script};
use crate::random::hash;
use crate::workload::QuotaChurn;

const FILE_BYTES: u64 = 4096;
/// Without the quotas, these would keep half as many files again as fit.
const NAMES_PER_FILE: u64 = 2;
const CREATE_SHARE: f64 = 0.75;
const REQUESTS_PER_QUOTA_GET: u64 = 32;

pub struct Churn {
    files: u64,
    /// Each has a quota, and the files are in the last. A run with other quotas has other directories.
    directories: [String; 2],
    setup: Cell<Setup>,
}

#[derive(Clone, Copy)]
enum Setup {
    Due,
    Running,
    Done,
}

impl Scenario for Churn {
    fn requests_per_script(&self) -> f64 {
        1.0
    }

    fn script(self: Rc<Self>, client: Client) -> Script {
        Box::pin(async move {
            match self.setup.get() {
                Setup::Due => {
                    self.setup.set(Setup::Running);
                    let outcome = self.set_up(&client).await;
                    self.setup.set(if outcome.is_ok() { Setup::Done } else { Setup::Due });
                    outcome
                }
                Setup::Running => Ok(()),
                Setup::Done => self.send(&client).await,
            }
        })
    }
}

impl Churn {
    pub fn new(section: &QuotaChurn) -> Churn {
        let volume = format!("/gridlog-bench-quota-{}", section.files);
        let directories = [volume.clone(), volume + "/full"];
        Churn { files: section.files, directories, setup: Cell::new(Setup::Due) }
    }

    async fn set_up(&self, client: &Client) -> Result<(), Stop> {
        let limits = [(None, Some(self.files * FILE_BYTES)), (Some(self.files), None)];
        for (path, (names, bytes)) in self.directories.iter().zip(limits) {
            match client.call(mkdir(path)).await? {
                Ok(Answer::Created { .. }) | Err(Error::Exists) => {}
                outcome => return Err(unexpected(mkdir(path), &outcome)),
            }
            client.write(Op::QuotaSet { path, names, bytes }).await?;
        }
        Ok(())
    }

    async fn send(&self, client: &Client) -> Result<(), Stop> {
        let [_, directory] = &self.directories;
        if client.choose().below(REQUESTS_PER_QUOTA_GET) == 0 {
            let outcome = client.call(Op::QuotaGet { path: directory }).await?;
            let is_sound = matches!(outcome, Ok(Answer::Quota(it))
                if it.used_names <= self.files && it.used_bytes == it.used_names * FILE_BYTES);
            return require(is_sound, directory, "the usage is impossible", &outcome);
        }
        let number = client.choose().below(NAMES_PER_FILE * self.files);
        let path = &format!("{directory}/{:016x}", hash(0, number));
        let is_create = client.choose().fraction() < CREATE_SHARE;
        let op = if is_create { create(path, FILE_BYTES) } else { delete(path) };
        match (is_create, client.call(op).await?) {
            (true, Ok(Answer::Created { .. }) | Err(Error::Exists | Error::QuotaExceeded))
            | (false, Ok(Answer::Done) | Err(Error::NotFound)) => Ok(()),
            (_, outcome) => Err(unexpected(op, &outcome)),
        }
    }
}
