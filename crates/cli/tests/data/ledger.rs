//! Writers whose every change is known, so that a feed or a backup can be held against them.
//!
//! In step `n`, a writer creates its file `n` in one volume and moves it on to the next. Each write
//! waits for the one before, so at any one slot a writer's files are `0..n`, each in one place.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use gridlog_client::{Change, Error, Namespace};
use gridlog_metadata::api;
use tokio::task::JoinHandle;

use crate::site::eventually;

pub const WRITERS: usize = 12;
pub const VOLUMES: u64 = 8;

pub struct Writers {
    steps: Arc<[AtomicU64; WRITERS]>,
    stopping: Arc<AtomicBool>,
    tasks: Vec<JoinHandle<Vec<Change>>>,
}

/// Where file `step` of `writer` is created, and where it is moved to.
fn paths(writer: usize, step: u64) -> [String; 2] {
    [0, 1].map(|hop| {
        format!("/v{}/d{}/{writer}-{step}", (step + writer as u64 + hop) % VOLUMES, step % 2)
    })
}

impl Writers {
    pub async fn start(files: &Namespace) -> Writers {
        for volume in 0..VOLUMES {
            for below in ["", "/d0", "/d1"] {
                files.mkdir(&format!("/v{volume}{below}")).await.unwrap();
            }
        }
        let (steps, stopping) = <(Arc<[AtomicU64; WRITERS]>, Arc<AtomicBool>)>::default();
        let tasks = (0..WRITERS).map(|writer| {
            let (files, steps, stopping) = (files.clone(), steps.clone(), stopping.clone());
            tokio::spawn(async move {
                let mut made = Vec::new();
                while !stopping.load(SeqCst) {
                    made.extend(take_step(&files, writer, steps[writer].load(SeqCst)).await);
                    steps[writer].fetch_add(1, SeqCst);
                }
                made
            })
        });
        Writers { tasks: tasks.collect(), steps, stopping }
    }

    /// How many steps of each writer have been acknowledged.
    pub fn steps(&self) -> [u64; WRITERS] {
        self.steps.each_ref().map(|steps| steps.load(SeqCst))
    }

    pub async fn advance(&self, by: u64) {
        let before = self.steps();
        let is_there = || self.steps().into_iter().zip(before).all(|(now, then)| now >= then + by);
        eventually("the writers moved on", is_there).await;
    }

    /// Each writer's changes, in order.
    pub async fn stop(self) -> Vec<Vec<Change>> {
        self.stopping.store(true, SeqCst);
        futures_util::future::try_join_all(self.tasks).await.unwrap()
    }
}

async fn take_step(files: &Namespace, writer: usize, step: u64) -> [Change; 2] {
    let [path, next] = paths(writer, step);
    let id = files.create(&path, 1).await.unwrap();
    assert_eq!(files.create(&path, 1).await, Err(Error::Rejected(api::Error::Exists)));
    files.rename(&path, &next).await.unwrap();
    let created = Change::Create { path: path.clone(), id, size: 1 };
    [created, Change::Rename { from: Some(path), to: Some(next) }]
}

/// Checks that `files` is as the writers left it at some one moment, no earlier than `steps`.
pub async fn check_is_a_moment(files: &Namespace, steps: [u64; WRITERS]) {
    let mut found = BTreeMap::<(usize, u64), String>::new();
    for volume in (0..VOLUMES).map(|volume| format!("/v{volume}")) {
        let before = found.len();
        for directory in ["d0", "d1"].map(|name| format!("{volume}/{name}")) {
            for name in list(files, &directory).await {
                let (writer, step) = name.split_once('-').unwrap();
                let key = (writer.parse().unwrap(), step.parse().unwrap());
                let twin = found.insert(key, format!("{directory}/{name}"));
                assert_eq!(twin, None, "{name} is also in {directory}");
            }
        }
        assert_eq!(
            files.quota_get(&volume).await.unwrap().used_bytes,
            (found.len() - before) as u64
        );
    }
    for (writer, acknowledged) in steps.into_iter().enumerate() {
        let own: Vec<_> = found.range((writer, 0)..(writer + 1, 0)).map(|(_, path)| path).collect();
        assert!(own.len() as u64 >= acknowledged, "writer {writer} has lost files");
        for (step, &path) in (0..).zip(&own) {
            let [first, second] = paths(writer, step);
            let may_lag = step + 1 == own.len() as u64 && step >= acknowledged;
            assert!(*path == second || may_lag && *path == first, "{path} should be {second}");
        }
    }
}

async fn list(files: &Namespace, directory: &str) -> Vec<String> {
    let mut names = Vec::<String>::new();
    loop {
        let (page, more) = files.list(directory, names.last().map(String::as_str)).await.unwrap();
        names.extend(page.into_iter().map(|entry| entry.name));
        if !more {
            return names;
        }
    }
}
