//! Names that rise in order in one directory, as those of log segments or of a queue do.
//!
//! A name is the wall-clock time and then the thread's identity. So the creates of all generators
//! fall at the end of the directory, as closely as their clocks agree, and never collide.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use gridlog_metadata::api::{Answer, Entry, Error, Op};

use super::client::{Client, Stop, create, delete, mkdir, require, unexpected};
use super::{Scenario, Script, ThreadInfo};
use crate::namespace::{Model, SIZE_BITS};
use crate::random::hash;
use crate::traffic::{MILLISECOND, Nanos};
use crate::workload::RisingNames;

/// One create in this many is followed by a list of the directory's end.
const CREATES_PER_LIST: u64 = 64;
/// That list begins at the oldest of this many of the thread's newest files.
const FILES_CHECKED: usize = 16;
/// Seeds the directories' names, which are the same in every run.
const DIRECTORY_SEED: u64 = u64::from_be_bytes(*b"rising..");

pub struct Appends {
    directories: Vec<Directory>,
    thread: ThreadInfo,
    keep: Option<Nanos>,
    /// The time in this thread's newest name.
    newest: Cell<Nanos>,
}

struct Directory {
    path: String,
    is_known_to_exist: Cell<bool>,
    /// The times in this thread's names, in the order in which their creates were acknowledged.
    created: RefCell<VecDeque<Nanos>>,
    /// This thread has sent no delete for a name with a later time.
    deleted_up_to: Cell<Nanos>,
}

impl Scenario for Appends {
    fn requests_per_script(&self) -> f64 {
        1.0 + f64::from(self.keep.is_some()) + 1.0 / CREATES_PER_LIST as f64
    }

    fn script(self: Rc<Self>, client: Client) -> Script {
        Box::pin(async move { self.run(&client).await })
    }
}

/// A file's size is a function of its name, so that anybody's entry in a page can be checked.
fn size_of(name: &str) -> u64 {
    name.bytes().fold(0, |sum, byte| hash(sum, byte.into())) >> (u64::BITS - SIZE_BITS)
}

impl Appends {
    pub fn new(model: &Model, section: &RisingNames, thread: ThreadInfo) -> Appends {
        let directory = |number: u32| Directory {
            path: model.top_level_path(number, hash(DIRECTORY_SEED, number.into())),
            is_known_to_exist: Cell::new(false),
            created: RefCell::default(),
            deleted_up_to: Cell::new(0),
        };
        let directories = (0..section.directories).map(directory).collect();
        let keep = section.keep_ms.map(|ms| ms * MILLISECOND);
        Appends { directories, thread, keep, newest: Cell::new(0) }
    }

    fn name(&self, time: Nanos) -> String {
        format!("{time:016x}-{:016x}", self.thread.names)
    }

    async fn run(&self, client: &Client) -> Result<(), Stop> {
        let number = client.choose().below(self.directories.len() as u64);
        let directory = &self.directories[number as usize];
        directory.make(client).await?;

        let time = (self.thread.origin_unix_time + client.now()).max(self.newest.get() + 1);
        self.newest.set(time);
        let name = self.name(time);
        client.write(create(&format!("{}/{name}", directory.path), size_of(&name))).await?;
        directory.created.borrow_mut().push_back(time);

        if client.choose().below(CREATES_PER_LIST) == 0 {
            self.list_newest(client, directory).await?;
        }
        let Some(oldest) = self.take_expired(directory, time) else { return Ok(()) };
        client.write(delete(&format!("{}/{}", directory.path, self.name(oldest)))).await
    }

    /// The oldest file, if it is time to delete it. Files that stay are forgotten instead.
    fn take_expired(&self, directory: &Directory, now: Nanos) -> Option<Nanos> {
        let mut created = directory.created.borrow_mut();
        let Some(keep) = self.keep else {
            let excess = created.len().saturating_sub(FILES_CHECKED);
            created.drain(..excess);
            return None;
        };
        let oldest = created.pop_front_if(|time| *time + keep <= now)?;
        directory.deleted_up_to.set(directory.deleted_up_to.get().max(oldest));
        Some(oldest)
    }

    /// The page must be in order, and hold each file of this thread's that is within its range and
    /// was acknowledged before the list was sent.
    async fn list_newest(&self, client: &Client, directory: &Directory) -> Result<(), Stop> {
        let newest: Vec<Nanos> =
            directory.created.borrow().iter().rev().take(FILES_CHECKED).copied().collect();
        let first = newest.iter().min().expect("a file was just created");
        let (path, after) = (&directory.path, &format!("{first:016x}"));
        let limit = client.choose().workload().reads.page_entries;
        let op = Op::List { path, after: Some(after), limit: Some(limit) };
        let outcome = client.call(op).await?;
        let Ok(Answer::Page { entries, more }) = &outcome else {
            return Err(unexpected(op, &outcome));
        };

        let names: Vec<&String> = entries.iter().map(|entry| &entry.name).collect();
        let is_ordered = [after].iter().chain(&names).is_sorted_by(|a, b| a < b);
        require(is_ordered, path, "the names are out of order", &names)?;
        let is_full = entries.len() == limit as usize;
        require(is_full || !more, path, "the page ends early", &names)?;
        let is_intact = |entry: &Entry| entry.attributes.size == size_of(&entry.name);
        require(entries.iter().all(is_intact), path, "a file has another's size", entries)?;

        let undeleted = newest.into_iter().filter(|&time| time > directory.deleted_up_to.get());
        undeleted.map(|time| self.name(time)).try_for_each(|name| {
            let is_beyond = *more && names.last().is_some_and(|&last| *last < name);
            let is_listed = names.binary_search(&&name).is_ok();
            require(is_beyond || is_listed, path, "the page lacks an acknowledged file", &name)
        })
    }
}

impl Directory {
    async fn make(&self, client: &Client) -> Result<(), Stop> {
        if !self.is_known_to_exist.get() {
            match client.call(mkdir(&self.path)).await? {
                Ok(Answer::Created { .. }) | Err(Error::Exists) => self.is_known_to_exist.set(true),
                outcome => return Err(unexpected(mkdir(&self.path), &outcome)),
            }
        }
        Ok(())
    }
}
