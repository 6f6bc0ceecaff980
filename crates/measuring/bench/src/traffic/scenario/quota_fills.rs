//! Quotas that racing writers fill.
//!
//! A script makes a directory with a quota, on names or on bytes, and a subdirectory for each
//! writer. The writers create files, each on its own connection, until each has been refused. One
//! file is then deleted, and its room must serve another writer at once. Last, all is deleted.
//!
//! The directory is the script's own, so the script knows every create that was sent to it.

use std::cell::Cell;
use std::rc::Rc;

use futures_util::future::try_join_all;
use gridlog_metadata::api::{Answer, Error, Op, Quota};

use super::client::{Client, Stop, create, delete, mkdir, require, unexpected};
use super::{Scenario, Script};
use crate::workload::QuotaFills;

const FILE_BYTES: u64 = 4096;

impl Scenario for QuotaFills {
    /// Each file is created and deleted. Each writer has a `mkdir`, a refusal and a `delete`.
    fn requests_per_script(&self) -> f64 {
        (2 * self.files + 3 * u64::from(self.writers) + 7) as f64
    }

    fn script(self: Rc<Self>, client: Client) -> Script {
        Box::pin(async move {
            let fill = Fill::new(&self, client);
            fill.client.write(mkdir(&fill.path)).await?;
            let filled = fill.client.timed("quota filled", fill.run()).await;
            // After a request got no answer, what is there is not known, so errors mean nothing.
            filled.and(fill.delete_all().await)
        })
    }
}

struct Fill {
    client: Client,
    path: String,
    /// How many files the quota has room for.
    capacity: u64,
    /// What `quota_get` must give once the quota is met.
    full: Quota,
    writers: Vec<Writer>,
    /// Creates that have been sent and not yet answered.
    outstanding: Cell<u64>,
    /// Whether a create has been refused since room was last freed.
    was_refused: Cell<bool>,
}

struct Writer {
    client: Client,
    directory: String,
    /// Its files are named by the numbers below this.
    files: Cell<u64>,
}

impl Writer {
    fn file(&self, number: u64) -> String {
        format!("{}/{number}", self.directory)
    }

    async fn delete_last_file(&self) -> Result<(), Stop> {
        self.files.set(self.files.get() - 1);
        self.client.write(delete(&self.file(self.files.get()))).await
    }

    async fn delete_all(&self) -> Result<(), Stop> {
        while self.files.get() > 0 {
            self.delete_last_file().await?;
        }
        self.client.write(delete(&self.directory)).await
    }
}

impl Fill {
    fn new(section: &QuotaFills, client: Client) -> Fill {
        let folder = client.choose().popular_folder();
        let path = client.choose().fresh_path_in(folder);
        let first_connection = client.choose().below(1 << 20) as u32;
        let writer = |number| Writer {
            client: client.on_connection(first_connection + number),
            directory: format!("{path}/{number}"),
            files: Cell::new(0),
        };
        let writers = (0..section.writers).map(writer).collect();
        let used_names = section.files + u64::from(section.writers);
        let used_bytes = section.files * FILE_BYTES;
        let limits_names = client.choose().below(2) == 0;
        let (names, bytes) =
            (limits_names.then_some(used_names), (!limits_names).then_some(used_bytes));
        Fill {
            client,
            path,
            capacity: section.files,
            full: Quota { names, bytes, used_names, used_bytes },
            writers,
            outstanding: Cell::new(0),
            was_refused: Cell::new(false),
        }
    }

    fn files(&self) -> u64 {
        self.writers.iter().map(|writer| writer.files.get()).sum()
    }

    async fn run(&self) -> Result<(), Stop> {
        let (path, Quota { names, bytes, .. }) = (&self.path, self.full);
        let writers = || self.writers.iter();
        try_join_all(writers().map(|writer| writer.client.write(mkdir(&writer.directory)))).await?;
        self.client.write(Op::QuotaSet { path, names, bytes }).await?;
        try_join_all(writers().map(|writer| self.create_until_refused(writer))).await?;

        let outcome = self.client.call(Op::QuotaGet { path }).await?;
        let is_exact = outcome == Ok(Answer::Quota(self.full));
        require(is_exact, path, "the usage is not exactly the limit", &outcome)?;

        let freeing = writers().position(|writer| writer.files.get() > 0).expect("it is full");
        self.writers[freeing].delete_last_file().await?;
        self.was_refused.set(false);
        self.create_until_refused(&self.writers[(freeing + 1) % self.writers.len()]).await
    }

    /// A refusal is excused while other creates are outstanding, since they may have filled the
    /// quota. The last writer's refusal has no such excuse, so it shows that the quota was met.
    async fn create_until_refused(&self, writer: &Writer) -> Result<(), Stop> {
        loop {
            let (path, was_full) = (&writer.file(writer.files.get()), self.was_refused.get());
            self.outstanding.update(|creates| creates + 1);
            let outcome = writer.client.call(create(path, FILE_BYTES)).await?;
            self.outstanding.update(|creates| creates - 1);
            match outcome {
                Ok(Answer::Created { .. }) => {
                    writer.files.update(|files| files + 1);
                    let fits = self.files() <= self.capacity;
                    require(fits, path, "the quota was exceeded", &outcome)?;
                    require(!was_full, path, "it was accepted after a refusal", &outcome)?;
                }
                Err(Error::QuotaExceeded) => {
                    self.was_refused.set(true);
                    let could_be_full = self.files() + self.outstanding.get() >= self.capacity;
                    return require(could_be_full, path, "the quota had room", &outcome);
                }
                _ => return Err(unexpected(create(path, FILE_BYTES), &outcome)),
            }
        }
    }

    async fn delete_all(&self) -> Result<(), Stop> {
        try_join_all(self.writers.iter().map(Writer::delete_all)).await?;
        self.client.write(delete(&self.path)).await
    }
}
