//! A bucket in memory that begins to fail at a chosen request, loses writes, or keeps them waiting.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};

use futures_util::stream::{self, BoxStream, StreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

/// One caller's way to a shared store. The first write that fails takes effect, as if its answer had been lost.
#[derive(Clone, Debug)]
pub struct FlakyStore {
    objects: Arc<InMemory>,
    requests_left: Arc<AtomicI64>,
    writes: Arc<Mutex<Writes>>,
}

#[derive(Debug, Default)]
struct Writes {
    /// One write in this many is never answered, unless it repeats one that was lost.
    lost_one_in: Option<u64>,
    count: u64,
    lost: BTreeSet<Path>,
    /// While there is this list, writes wait.
    waiting: Option<Vec<Waker>>,
}

impl FlakyStore {
    pub fn new(objects: &Arc<InMemory>) -> FlakyStore {
        let (requests_left, writes) = (Arc::new(i64::MAX.into()), Arc::default());
        FlakyStore { objects: objects.clone(), requests_left, writes }
    }

    pub fn lose_writes(&self, one_in: Option<u64>) {
        self.writes.lock().unwrap().lost_one_in = one_in;
    }

    pub fn lost_writes(&self) -> u64 {
        self.writes.lock().unwrap().lost.len() as u64
    }

    /// Keeps writes waiting, or lets those that wait go on.
    pub fn stall(&self, is_stalled: bool) {
        let waiting = is_stalled.then(Vec::new);
        let before = std::mem::replace(&mut self.writes.lock().unwrap().waiting, waiting);
        before.into_iter().flatten().for_each(Waker::wake);
    }

    /// Waits out a stall. If the write is then lost, it says whether that happens on the way back.
    async fn carry_write(&self, at: &Path) -> Option<bool> {
        poll_fn(|cx| {
            let writes = &mut *self.writes.lock().unwrap();
            if let Some(waiting) = &mut writes.waiting {
                waiting.push(cx.waker().clone());
                return Poll::Pending;
            }
            writes.count += 1;
            let is_due = writes.lost_one_in.is_some_and(|it| writes.count.is_multiple_of(it));
            let is_lost = is_due && writes.lost.insert(at.clone());
            Poll::Ready(is_lost.then(|| writes.lost.len().is_multiple_of(2)))
        })
        .await
    }

    pub fn fail_after(&self, requests: i64) {
        self.requests_left.store(requests, Relaxed);
    }

    /// Whether the next request takes effect, and whether it is answered.
    fn admit(&self) -> (bool, Result<()>) {
        let left = self.requests_left.fetch_sub(1, Relaxed);
        let down = || Error::Generic { store: "memory", source: "it is down".into() };
        (left >= 0, if left > 0 { Ok(()) } else { Err(down()) })
    }
}

impl std::fmt::Display for FlakyStore {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.objects.fmt(f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for FlakyStore {
    async fn put_opts(&self, at: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        if let Some(takes_effect) = self.carry_write(at).await {
            if takes_effect {
                _ = self.objects.put_opts(at, bytes, how).await;
            }
            return std::future::pending().await;
        }
        match self.admit() {
            (false, Err(down)) => Err(down),
            (_, answer) => answer.and(self.objects.put_opts(at, bytes, how).await),
        }
    }

    async fn get_opts(&self, at: &Path, how: GetOptions) -> Result<GetResult> {
        self.admit().1?;
        self.objects.get_opts(at, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let paths = paths.zip(stream::repeat(self.clone()));
        let delete = |(path, store): (Result<Path>, FlakyStore)| async move {
            let (path, (takes_effect, answer)) = (path?, store.admit());
            if takes_effect {
                store.objects.delete(&path).await?;
            }
            answer.map(|()| path)
        };
        paths.then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        match self.admit().1 {
            Ok(()) => self.objects.list(prefix),
            Err(down) => stream::iter([Err(down)]).boxed(),
        }
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.admit().1?;
        self.objects.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("an archive writes whole objects")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("an archive copies nothing")
    }
}
