//! Where a backup is stored: a folder or an S3 bucket. It holds small objects, each of which is
//! written and read whole.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use std::{fmt, io};

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, future};
use gridlog_storage::RealFs;
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::{Error, bucket};

#[derive(Clone, Debug)]
pub struct Place {
    name: String,
    store: PrefixStore<Arc<dyn ObjectStore>>,
    root: Root,
    path: Path,
}

/// The whole file system or bucket that a place is part of.
#[derive(Clone, Debug)]
struct Root {
    /// What comes before a path in the name of a place.
    name: String,
    store: Arc<dyn ObjectStore>,
    medium: Medium,
}

#[derive(Clone, Debug)]
enum Medium {
    Folders,
    /// A bucket at this endpoint, which is empty for the default one.
    Bucket(String),
}

impl Root {
    fn place(self, name: String, path: Path) -> Place {
        Place { name, store: PrefixStore::new(self.store.clone(), path.clone()), root: self, path }
    }
}

/// A reference to one object of a backup, with the size and checksum by which to verify it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub name: String,
    pub bytes: u64,
    pub checksum: String,
}

/// An object as a listing shows it.
#[derive(Clone, Debug)]
pub(crate) struct Object {
    pub name: String,
    pub bytes: u64,
    /// By the store's clock, since 1970.
    pub stored_ms: u64,
}

pub(crate) fn checksum(bytes: &[u8]) -> String {
    format!("{:032x}", xxh3_128(bytes))
}

impl Place {
    /// A folder, which need not exist yet, or `s3://BUCKET/PREFIX`. The endpoint and credentials of
    /// a bucket come from the usual `AWS_` variables.
    pub fn new(text: &str) -> Result<Place, Error> {
        Place::with_timeout(text, bucket::USUAL_STALL)
    }

    /// As [`new`](Self::new), but says how long a request to a bucket may make no progress.
    pub fn with_timeout(text: &str, stall: Duration) -> Result<Place, Error> {
        let bad = || Error::BadPlace(text.into());
        let name = text.trim_end_matches('/').to_owned();
        let (root, path) = match text.split_once("://") {
            None if is_mistyped(text) => return Err(Error::MistypedPlace(text.into())),
            None => {
                let store = Arc::new(LocalFileSystem::new().with_fsync(true));
                (Root { name: "/".into(), store, medium: Medium::Folders }, folder(text.as_ref()))
            }
            Some(("s3", rest)) if !rest.is_empty() && !rest.starts_with('/') => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                if !bucket.chars().all(|it| it.is_ascii_alphanumeric() || "-_.:".contains(it)) {
                    return Err(bad());
                }
                let (store, endpoint) = bucket::open(bucket, &name, stall)?;
                let (store, medium) = (Arc::new(store), Medium::Bucket(endpoint));
                (Root { name: format!("s3://{bucket}/"), store, medium }, Path::parse(prefix).ok())
            }
            Some(_) => return Err(bad()),
        };
        Ok(root.place(name, path.ok_or_else(bad)?))
    }

    /// An in-memory place, which lasts until its last clone is dropped.
    pub fn in_memory() -> Place {
        Place::over(Arc::new(InMemory::new()))
    }

    /// The whole of a store that stands in for a bucket.
    pub fn over(store: Arc<dyn ObjectStore>) -> Place {
        let root = Root { name: "memory/".into(), store, medium: Medium::Bucket(String::new()) };
        root.place("memory".into(), Path::default())
    }

    /// An in-memory place in which each write takes this long.
    #[cfg(test)]
    pub(crate) fn in_slow_memory(wait_put_per_call: std::time::Duration) -> Place {
        use object_store::throttle::{ThrottleConfig, ThrottledStore};
        let slow = ThrottleConfig { wait_put_per_call, ..ThrottleConfig::default() };
        Place::over(Arc::new(ThrottledStore::new(InMemory::new(), slow)))
    }

    /// The place called `name` in this one's parent, or in this one if it has no parent.
    pub(crate) fn sibling(&self, name: &str) -> Place {
        let mut parts: Vec<_> = self.path.parts().collect();
        parts.pop();
        let path = Path::from_iter(parts.into_iter().chain([name.into()]));
        self.root.clone().place(format!("{}{path}", self.root.name), path)
    }

    /// The place at the path `folder` in this one.
    pub(crate) fn child(&self, folder: &str) -> Place {
        let path = Path::from_iter(self.path.parts().chain(folder.split('/').map(Into::into)));
        self.root.clone().place(self.name_of(folder), path)
    }

    /// Says where this place is, in a way that tells it from its copies, or nothing if it lacks the
    /// object `anchor`. That object must be one that is never written again.
    ///
    /// A copy is often put back under the same name. So this includes when the store was given the
    /// anchor, which no upload can choose. For a folder it includes when the anchor and the folder
    /// were made, or their inode numbers if the file system keeps no such time.
    pub(crate) async fn location(&self, anchor: &str) -> Result<Option<String>, Error> {
        let path = format!("{}{}", self.root.name, self.path);
        let stored = match self.store.get(&anchor.into()).await {
            Ok(object) => object.meta.last_modified.timestamp(),
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            Err(cause) => return Err(failed(&self.name, cause)),
        };
        let birth = |path: &str| birth_of(path).map_err(|cause| self.failure(cause));
        Ok(Some(match &self.root.medium {
            Medium::Bucket(endpoint) => format!("{path} {endpoint} stored at {stored}"),
            Medium::Folders => {
                format!("{path} {} {}", birth(&path)?, birth(&format!("{path}/{anchor}"))?)
            }
        }))
    }

    /// Makes the folder `name` in this place, and those above it, for their owner alone. The store
    /// would make them too, but for everybody to read.
    pub(crate) fn make_folder(&self, name: &str) -> Result<(), Error> {
        if let Medium::Folders = self.root.medium {
            let made = RealFs::new(format!("{}{}/{name}", self.root.name, self.path));
            made.map_err(|cause| self.failure(cause))?;
        }
        Ok(())
    }

    pub(crate) fn failure(&self, cause: io::Error) -> Error {
        failed(&self.name, object_store::Error::Generic { store: "file", source: cause.into() })
    }

    /// Leaves out the object that marks the place itself as a folder, which has no name here.
    pub(crate) async fn names(&self) -> Result<Vec<String>, Error> {
        Ok(self.objects().await?.into_iter().map(|object| object.name).collect())
    }

    /// The objects that [`names`](Self::names) lists.
    pub(crate) async fn objects(&self) -> Result<Vec<Object>, Error> {
        self.collect(self.store.list(None)).await
    }

    /// The objects whose names sort after `name`. A bucket does not have to list the earlier ones.
    pub(crate) async fn objects_after(&self, name: &str) -> Result<Vec<Object>, Error> {
        self.collect(self.store.list_with_offset(None, &name.into())).await
    }

    async fn collect(
        &self,
        listing: impl Stream<Item = object_store::Result<ObjectMeta>>,
    ) -> Result<Vec<Object>, Error> {
        let objects = listing.map_ok(|it| Object {
            name: it.location.to_string(),
            bytes: it.size,
            stored_ms: it.last_modified.timestamp_millis().try_into().unwrap_or_default(),
        });
        let objects = objects.try_filter(|it| future::ready(!it.name.is_empty()));
        objects.try_collect().await.map_err(|cause| failed(&self.name, cause))
    }

    /// The names of the folders that are directly in this place.
    pub(crate) async fn folders(&self) -> Result<Vec<String>, Error> {
        let listed = self.store.list_with_delimiter(None).await;
        let folders = listed.map_err(|cause| failed(&self.name, cause))?.common_prefixes;
        Ok(folders.iter().map(Path::to_string).collect())
    }

    /// Creates an object, atomically. Returns false if it exists already with other contents.
    ///
    /// A request that is retried may find its own object. So `bytes` must differ between any two
    /// callers that may not both succeed.
    pub(crate) async fn create(&self, object: &str, bytes: Vec<u8>) -> Result<bool, Error> {
        let (path, bytes) = (object.into(), Bytes::from(bytes));
        match self.store.put_opts(&path, bytes.clone().into(), PutMode::Create.into()).await {
            Ok(_) => Ok(true),
            // A store gives the same answer while an earlier attempt is still on its way.
            Err(conflict @ object_store::Error::AlreadyExists { .. }) => {
                let found = self.get(object).await?.ok_or_else(|| failed(&self.name, conflict))?;
                Ok(found == bytes)
            }
            Err(cause) => Err(failed(&self.name, cause)),
        }
    }

    pub(crate) fn name_of(&self, object: &str) -> String {
        format!("{}/{object}", self.name)
    }

    /// Consoles and copying tools mark a bucket's folders with empty objects, which do not count.
    pub(crate) async fn check_empty(&self) -> Result<(), Error> {
        let is_bucket = matches!(self.root.medium, Medium::Bucket(_));
        let objects = self.store.list(None);
        match objects.try_filter(|it| future::ready(!is_bucket || it.size > 0)).next().await {
            None => Ok(()),
            Some(Ok(_)) => Err(Error::Occupied(self.name.clone())),
            Some(Err(cause)) => Err(failed(&self.name, cause)),
        }
    }

    async fn put(&self, object: &str, bytes: impl Into<PutPayload>) -> Result<(), Error> {
        let put = self.store.put(&object.into(), bytes.into()).await;
        put.map(drop).map_err(|cause| failed(&self.name, cause))
    }

    pub(crate) async fn get(&self, object: &str) -> Result<Option<Bytes>, Error> {
        match async { self.store.get(&object.into()).await?.bytes().await }.await {
            Ok(bytes) => Ok(Some(bytes)),
            Err(cause) if bucket::is_missing_object(&cause) => Ok(None),
            Err(cause) => Err(failed(&self.name, cause)),
        }
    }

    pub(crate) async fn put_part(
        &self,
        name: String,
        bytes: impl Into<Bytes>,
    ) -> Result<Part, Error> {
        let bytes = bytes.into();
        let part = Part { name, bytes: bytes.len() as u64, checksum: checksum(&bytes) };
        self.put_as(&part, bytes).await.map(|()| part)
    }

    /// Writes a part whose size and checksum are known already.
    pub(crate) async fn put_as(&self, part: &Part, bytes: Bytes) -> Result<(), Error> {
        self.make_folder(part.name.rsplit_once('/').unwrap_or_default().0)?;
        self.put(&part.name, bytes).await
    }

    /// Reads a part, and fails unless its size and checksum match.
    pub(crate) async fn get_part(&self, part: &Part) -> Result<Bytes, Error> {
        let name = self.name_of(&part.name);
        let Some(bytes) = self.get(&part.name).await? else { return Err(Error::Missing(name)) };
        self.compare_size(part, bytes.len() as u64)?;
        match checksum(&bytes) == part.checksum {
            true => Ok(bytes),
            false => Err(Error::Damaged { name, fault: "does not match its checksum".into() }),
        }
    }

    /// The size of each object, by its name.
    pub(crate) async fn sizes(&self) -> Result<BTreeMap<String, u64>, Error> {
        let sizes = self.store.list(None).map_ok(|it| (it.location.to_string(), it.size));
        sizes.try_collect().await.map_err(|cause| failed(&self.name, cause))
    }

    pub(crate) fn compare_size(&self, part: &Part, bytes: u64) -> Result<(), Error> {
        if bytes == part.bytes {
            return Ok(());
        }
        let fault = format!("has {bytes} bytes, and should have {}", part.bytes);
        Err(Error::Damaged { name: self.name_of(&part.name), fault })
    }

    /// Deletes an object, if it is there.
    pub(crate) async fn delete(&self, object: &str) -> Result<(), Error> {
        match self.store.delete(&object.into()).await {
            Err(cause) if !bucket::is_missing_object(&cause) => Err(failed(&self.name, cause)),
            _ => Ok(()),
        }
    }

    /// Deletes an object and ignores failure. A leftover object is harmless, and credentials for
    /// backups often lack permission to delete.
    pub(crate) async fn discard(&self, object: &str) {
        _ = self.delete(object).await;
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name.fmt(f)
    }
}

fn birth_of(path: &str) -> io::Result<String> {
    let file = std::fs::metadata(path)?;
    Ok(match file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()) {
        Some(made) => format!("made at {}", made.as_nanos()),
        None => format!("inode {}", file.ino()),
    })
}

/// Whether `text`, which has no `://`, seems meant for somewhere else than the folder that it names.
///
/// Path libraries turn `s3://vault` into `s3:/vault`, or `/home/me/s3:/vault`. Such a folder can
/// still be named once it exists, by a path that begins with `/` or `.`.
fn is_mistyped(text: &str) -> bool {
    if text.starts_with(['/', '.']) && std::path::Path::new(text).exists() {
        return false;
    }
    let text = text.trim().to_lowercase();
    let is_s3 = |scheme: &str| ["s3", "s3a", "s3n"].contains(&scheme);
    let first = text.split(['/', '\\']).next().unwrap_or_default();
    let has_scheme = text.split(['/', '\\']).any(|name| name.ends_with(':'));
    let lacks_slashes =
        first.split_once([':', ';']).is_some_and(|(it, _)| is_s3(it) || it == "arn");
    let lacks_colon = text.split_once("//").is_some_and(|(scheme, _)| is_s3(scheme));
    let is_remote = first.split_once(':').is_some_and(|(login, _)| login.contains('@'))
        || first.ends_with(".amazonaws.com");
    let is_unexpanded = first == "~" || first.starts_with('$');
    has_scheme || lacks_slashes || lacks_colon || is_remote || is_unexpanded
}

/// Converts a folder's path for the object store, which rejects `..`. It canonicalizes as much of
/// the path as exists.
fn folder(path: &std::path::Path) -> Option<Path> {
    let path = std::path::absolute(path).ok()?;
    let existing = path.ancestors().find(|folder| folder.exists())?;
    let resolved = existing.canonicalize().ok()?.join(path.strip_prefix(existing).ok()?);
    Path::from_absolute_path(resolved).ok()
}

pub(crate) fn failed(place: &str, cause: object_store::Error) -> Error {
    Error::Store { place: place.into(), cause: Box::new(cause) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A link to nowhere stands for an upload that a store has begun and not finished.
    #[tokio::test]
    async fn a_conflict_with_an_object_that_is_not_there_is_a_failure_of_the_store() {
        let folder = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("nowhere", folder.path().join("manifest")).unwrap();
        let place = Place::new(folder.path().to_str().unwrap()).unwrap();
        assert!(matches!(place.create("manifest", vec![1]).await, Err(Error::Store { .. })));
    }

    /// None of these gets as far as a bucket's client.
    #[test]
    fn a_mistyped_bucket_is_not_taken_for_a_folder() {
        let near_misses = r"s3:/vault/a s3:vault/a S3:/vault s3//vault s3;//vault s3:\\vault s3a:/vault
            gs:/vault https:/localhost/vault /srv/s3:/vault ./s3:/vault arn:aws:s3:::vault
            vault.s3.amazonaws.com/a me@db1:/backups me@db1:backups ~/backups $HOME/backups";
        for text in near_misses.split_whitespace() {
            assert!(matches!(Place::new(text), Err(Error::MistypedPlace(_))), "{text}");
        }
        for text in
            ["S3://vault", "s3a://vault", "gs://vault", "https://localhost/a", "s3:///a", ""]
        {
            assert!(matches!(Place::new(text), Err(Error::BadPlace(_))), "{text}");
        }
    }

    #[test]
    fn a_folder_may_have_a_colon_and_one_that_a_mistyped_bucket_made_can_be_read() {
        let root = tempfile::tempdir().unwrap();
        let made = root.path().join("s3:/vault/monday");
        std::fs::create_dir_all(&made).unwrap();
        for text in ["2027-01-08T12:30", "backup-12:30/a", "s3/vault", made.to_str().unwrap()] {
            assert!(matches!(Place::new(text).unwrap().root.medium, Medium::Folders), "{text}");
        }
    }

    #[tokio::test]
    async fn the_empty_objects_that_mark_folders_are_not_part_of_a_place() {
        let place = Place::in_memory().sibling("monday");
        place.root.store.put(&"monday".into(), Vec::new().into()).await.unwrap();
        place.put("shard-0", Vec::new()).await.unwrap();
        place.check_empty().await.unwrap();
        place.put("shard-0/part", vec![1]).await.unwrap();
        assert!(matches!(place.check_empty().await, Err(Error::Occupied(_))));
        assert_eq!(place.names().await.unwrap(), ["shard-0", "shard-0/part"]);
    }
}
