//! Renames of large, preloaded directories while other requests use the files below them.
//!
//! Any thread of any generator may rename a directory, so none knows for sure where it is. But its
//! [generation](crate::namespace::LargeDirectory) only rises, which allows two checks without any
//! coordination. A path of a generation that is known to be over must be missing. And `not_found`
//! below a generation that is known to have begun is right only if the directory is then found at
//! a later one.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use gridlog_metadata::api::{Answer, Error, Op, Outcome};
use gridlog_protocol::codec;
use indicatif::HumanCount;

use super::client::{Client, Stop, create, delete, require, unexpected, wrong};
use super::{Scenario, Script, ThreadInfo};
use crate::namespace::{FileSeed, LargeDirectory, Names, text};
use crate::traffic::page::{PageChecker, check_attributes};
use crate::traffic::register::Recent;
use crate::traffic::{Nanos, SECOND, Shared};
use crate::workload::LargeDirectories;

/// A directory is called lost after this many lists of a parent, chosen at random, were empty.
/// However fast it is renamed, a correct service does that with a chance of 2^-63.
const MAX_EMPTY_LISTS: usize = 64;

/// The names that stay in the first holder when its directory has left for another volume.
const PARENTS: u64 = 2;

pub struct Renames {
    directories: Vec<Directory>,
    /// This thread's renames are a Poisson process, whatever the offered rate.
    mean_rename_gap: f64,
    next_rename: Cell<Option<Nanos>>,
    names: Names,
    page_entries: u32,
    pages: RefCell<PageChecker>,
    versions: RefCell<Recent>,
}

struct Directory {
    model: LargeDirectory,
    bytes: u64,
    /// The highest generation that this thread knows the directory to have reached.
    generation: Cell<u64>,
}

impl Scenario for Renames {
    /// See [`Renames::run`]. The retries that follow a rename come on top.
    fn requests_per_script(&self) -> f64 {
        0.9 + 0.1 * 3.0
    }

    fn script(self: Rc<Self>, client: Client) -> Script {
        Box::pin(async move { self.run(&client).await })
    }
}

impl Renames {
    pub fn new(shared: &Shared, section: &LargeDirectories, thread: ThreadInfo) -> Renames {
        let directory = |model: LargeDirectory| Directory {
            bytes: model.bytes(),
            model,
            generation: Cell::new(0),
        };
        let page_entries = shared.workload.reads.page_entries;
        let models = LargeDirectory::all(&shared.model, section);
        Renames {
            directories: models.into_iter().map(directory).collect(),
            mean_rename_gap: SECOND as f64 / (section.renames_per_second * thread.fraction),
            next_rename: Cell::new(None),
            names: shared.model.names.clone(),
            page_entries,
            pages: PageChecker::new(page_entries).into(),
            versions: Recent::new().into(),
        }
    }

    async fn run(&self, client: &Client) -> Result<(), Stop> {
        let number = client.choose().below(self.directories.len() as u64);
        let directory = &self.directories[number as usize];
        if self.take_rename_turn(client) {
            return directory.rename(client).await;
        }
        let file = client.choose().popular_among(directory.model.files);
        let percentile = client.choose().below(100);
        match percentile {
            0..70 => self.stat(client, directory, file).await,
            70..80 => self.set_attr(client, directory, file).await,
            80..90 => directory.create_stat_delete(client, file).await,
            90..95 => self.list(client, directory, file).await,
            95..99 => match directory.generation.get().checked_sub(1) {
                Some(old) => directory.check_gone(client, old, &self.file(directory, file).0).await,
                None => self.stat(client, directory, file).await,
            },
            _ => directory.check_usage(client).await,
        }
    }

    /// Whether a rename is due. If so, it schedules the next.
    fn take_rename_turn(&self, client: &Client) -> bool {
        let scheduled = self.next_rename.get();
        let is_due = scheduled.is_some_and(|at| at <= client.now());
        if is_due || scheduled.is_none() {
            let gap = -self.mean_rename_gap * (1.0 - client.choose().fraction()).ln();
            self.next_rename.set(Some(client.now().saturating_add(gap as Nanos)));
        }
        is_due
    }

    /// A file's path relative to its large directory, and its seed.
    fn file(&self, directory: &Directory, file: u64) -> (String, FileSeed) {
        let (subdirectory, files, within) = directory.model.locate(file);
        let mut path = (subdirectory + "/").into_bytes();
        let seed = files.push_name(within, &self.names, &mut path);
        (text(&path).into(), seed)
    }

    async fn stat(&self, client: &Client, directory: &Directory, file: u64) -> Result<(), Stop> {
        let (below, seed) = self.file(directory, file);
        let floor = self.versions.borrow().version(seed);
        let (path, outcome) = directory.call(client, &below, |path| Op::Stat { path }).await?;
        let Ok(Answer::Stat(seen)) = outcome else {
            return Err(unexpected(Op::Stat { path: &path }, &outcome));
        };
        check_attributes(seed, &seen).map_err(|fault| wrong(&path, fault, &seen))?;
        self.versions.borrow_mut().read(seed, &seen);
        require(seen.version >= floor, &path, "an acknowledged write is missing", &seen)
    }

    /// Raises a file's version and keeps its size, so that the directory's usage stays known.
    async fn set_attr(
        &self,
        client: &Client,
        directory: &Directory,
        file: u64,
    ) -> Result<(), Stop> {
        fn touch(path: &str) -> Op<'_> {
            Op::SetAttr { path, size: None, mode: None, owner: None, if_version: None, token: None }
        }
        let (below, seed) = self.file(directory, file);
        let floor = self.versions.borrow().version(seed).max(1);
        let (path, outcome) = directory.call(client, &below, touch).await?;
        let Ok(Answer::Changed { version }) = outcome else {
            return Err(unexpected(touch(&path), &outcome));
        };
        self.versions.borrow_mut().saw(seed, version);
        require(version > floor, &path, "the version did not rise", &outcome)
    }

    /// Lists the page that begins with `file`.
    async fn list(&self, client: &Client, directory: &Directory, file: u64) -> Result<(), Stop> {
        let (subdirectory, files, first) = directory.model.locate(file);
        let mut before = Vec::new();
        let after = first.checked_sub(1).map(|file| {
            files.push_name(file, &self.names, &mut before);
            text(&before)
        });
        let limit = Some(self.page_entries);
        let list = async |path: &str| client.call(Op::List { path, after, limit }).await;
        let (path, outcome) = directory.follow(client, &subdirectory, list).await?;
        let page = codec::encode(&outcome);
        let checked = self.pages.borrow_mut().check(&self.names, files, first, &page);
        checked.map(drop).map_err(|fault| wrong(&path, fault, &outcome))
    }
}

impl Directory {
    async fn call(
        &self,
        client: &Client,
        below: &str,
        op: fn(&str) -> Op<'_>,
    ) -> Result<(String, Outcome), Stop> {
        self.follow(client, below, async |path| client.call(op(path)).await).await
    }

    /// Sends a request about a path below the directory, which must not give `not_found` while the
    /// directory stays. Whenever it has moved, the request is repeated at its new place.
    async fn follow(
        &self,
        client: &Client,
        below: &str,
        send: impl AsyncFn(&str) -> Result<Outcome, Stop>,
    ) -> Result<(String, Outcome), Stop> {
        loop {
            let generation = self.generation.get();
            let path = self.model.path(generation) + below;
            match send(&path).await? {
                Err(Error::NotFound) => self.find_after(client, generation, &path).await?,
                outcome => return Ok((path, outcome)),
            }
        }
    }

    /// Finds the directory, after the path `missing` of this generation gave `not_found`.
    async fn find_after(
        &self,
        client: &Client,
        generation: u64,
        missing: &str,
    ) -> Result<(), Stop> {
        let mut parent = (generation + 1) % 2;
        for _ in 0..MAX_EMPTY_LISTS {
            if self.generation.get() > generation {
                return Ok(());
            }
            if let Some(found) = self.generation_in(client, parent).await? {
                self.saw(found);
                let fault = "it was reported missing, but its directory has not moved on";
                return require(found > generation, missing, fault, &found);
            }
            parent = client.choose().below(2);
        }
        Err(wrong(missing, "its directory is in neither parent", &Error::NotFound))
    }

    async fn generation_in(&self, client: &Client, parent: u64) -> Result<Option<u64>, Stop> {
        let path = &self.model.parent_path(parent);
        let op = Op::List { path, after: None, limit: None };
        let outcome = client.call(op).await?;
        let Ok(Answer::Page { entries, .. }) = &outcome else {
            return Err(unexpected(op, &outcome));
        };
        require(entries.len() <= 1, path, "the directory is there twice", entries)?;
        let generation = entries.first().map(|entry| entry.name.parse());
        generation.transpose().map_err(|_| unexpected(op, &outcome))
    }

    fn saw(&self, generation: u64) {
        self.generation.set(self.generation.get().max(generation));
    }

    /// Moves the directory on by one generation. The report times the attempt that does it.
    async fn rename(&self, client: &Client) -> Result<(), Stop> {
        let name = format!("rename of {} files", HumanCount(self.model.files));
        loop {
            let (generation, began) = (self.generation.get(), client.now());
            let (from, to) = (&self.model.path(generation), &self.model.path(generation + 1));
            let op = Op::Rename { from, to, replace: false, token: None, to_token: None };
            match client.call(op).await.inspect_err(|_| client.record(&name, began, false))? {
                Ok(Answer::Done) => {
                    client.record(&name, began, true);
                    self.saw(generation + 1);
                    return self.check_gone(client, generation, "").await;
                }
                Err(Error::NotFound) => self.find_after(client, generation, from).await?,
                outcome => return Err(unexpected(op, &outcome)),
            }
        }
    }

    async fn check_gone(&self, client: &Client, generation: u64, below: &str) -> Result<(), Stop> {
        let path = &(self.model.path(generation) + below);
        let outcome = client.call(Op::Stat { path }).await?;
        let fault = "the old path still answers after the rename";
        require(outcome == Err(Error::NotFound), path, fault, &outcome)
    }

    /// The first holder's usage must show each file exactly once. If the directory moves between
    /// volumes, it may instead show none of them.
    async fn check_usage(&self, client: &Client) -> Result<(), Stop> {
        let path = &self.model.holders[0];
        let outcome = client.call(Op::QuotaGet { path }).await?;
        let is_exact = matches!(outcome, Ok(Answer::Quota(quota))
            if quota.used_bytes == self.bytes && quota.used_names > self.model.files);
        let is_away = self.model.crosses_volumes()
            && matches!(outcome, Ok(Answer::Quota(quota))
                if (quota.used_names, quota.used_bytes) == (PARENTS, 0));
        require(is_exact || is_away, path, "the usage is not that of the loaded files", &outcome)
    }

    /// A file that is created beside `file` must move with the directory. It is empty, so that
    /// one which an interrupted run leaves behind does not change the bytes in use.
    async fn create_stat_delete(&self, client: &Client, file: u64) -> Result<(), Stop> {
        let below = self.model.locate(file).0 + &client.choose().fresh_name();
        let (path, outcome) = self.call(client, &below, |path| create(path, 0)).await?;
        let Ok(Answer::Created { id }) = outcome else {
            return Err(unexpected(create(&path, 0), &outcome));
        };
        let (path, outcome) = self.call(client, &below, |path| Op::Stat { path }).await?;
        let is_same = matches!(outcome, Ok(Answer::Stat(seen)) if seen.id == id);
        require(is_same, &path, "it is not the file that was created", &outcome)?;
        match self.call(client, &below, delete).await? {
            (_, Ok(Answer::Done)) => Ok(()),
            (path, outcome) => Err(unexpected(delete(&path), &outcome)),
        }
    }
}
