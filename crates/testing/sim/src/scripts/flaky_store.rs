//! A bucket in memory that begins to fail at a chosen request.

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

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
}

impl FlakyStore {
    pub fn new(objects: &Arc<InMemory>) -> FlakyStore {
        FlakyStore { objects: objects.clone(), requests_left: Arc::new(i64::MAX.into()) }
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
