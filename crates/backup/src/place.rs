//! Where a backup is stored: a folder or an S3 bucket. It holds small objects, each of which is
//! written and read whole.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::Error;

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

pub(crate) fn checksum(bytes: &[u8]) -> String {
    format!("{:032x}", xxh3_128(bytes))
}

impl Place {
    /// A folder, which need not exist yet, or `s3://BUCKET/PREFIX`. The endpoint and credentials of
    /// a bucket come from the usual `AWS_` variables.
    pub fn new(text: &str) -> Result<Place, Error> {
        let bad = || Error::BadPlace(text.into());
        let name = text.trim_end_matches('/').to_owned();
        let (root, path) = match text.split_once("://") {
            None => {
                let store = Arc::new(LocalFileSystem::new().with_fsync(true));
                (Root { name: "/".into(), store }, folder(text.as_ref()))
            }
            Some(("s3", rest)) if !rest.is_empty() && !rest.starts_with('/') => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                choose_cryptography();
                let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
                if let Some(missing) = missing_credentials(&builder) {
                    return Err(Error::NoCredentials { place: name, missing });
                }
                let store = Arc::new(builder.build().map_err(|cause| failed(&name, cause))?);
                (Root { name: format!("s3://{bucket}/"), store }, Path::parse(prefix).ok())
            }
            Some(_) => return Err(bad()),
        };
        Ok(root.place(name, path.ok_or_else(bad)?))
    }

    /// An in-memory place, which lasts until its last clone is dropped.
    pub fn in_memory() -> Place {
        let root = Root { name: "memory/".into(), store: Arc::new(InMemory::new()) };
        root.place("memory".into(), Path::default())
    }

    /// The place called `name` in this one's parent, or in this one if it has no parent.
    pub(crate) fn sibling(&self, name: &str) -> Place {
        let mut parts: Vec<_> = self.path.parts().collect();
        parts.pop();
        let path = Path::from_iter(parts.into_iter().chain([name.into()]));
        self.root.clone().place(format!("{}{path}", self.root.name), path)
    }

    pub(crate) async fn names(&self) -> Result<Vec<String>, Error> {
        let names = self.store.list(None).map_ok(|object| object.location.to_string());
        names.try_collect().await.map_err(|cause| failed(&self.name, cause))
    }

    /// Creates an empty object, atomically. Returns false if it exists already.
    pub(crate) async fn create(&self, object: &str) -> Result<bool, Error> {
        match self.store.put_opts(&object.into(), PutPayload::new(), PutMode::Create.into()).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(cause) => Err(failed(&self.name, cause)),
        }
    }

    pub(crate) fn name_of(&self, object: &str) -> String {
        format!("{}/{object}", self.name)
    }

    pub(crate) async fn check_empty(&self) -> Result<(), Error> {
        match self.store.list(None).next().await {
            None => Ok(()),
            Some(Ok(_)) => Err(Error::Occupied(self.name.clone())),
            Some(Err(cause)) => Err(failed(&self.name, cause)),
        }
    }

    pub(crate) async fn put(&self, object: &str, bytes: Vec<u8>) -> Result<(), Error> {
        let put = self.store.put(&object.into(), bytes.into()).await;
        put.map(drop).map_err(|cause| failed(&self.name, cause))
    }

    pub(crate) async fn get(&self, object: &str) -> Result<Option<Bytes>, Error> {
        match async { self.store.get(&object.into()).await?.bytes().await }.await {
            Ok(bytes) => Ok(Some(bytes)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(cause) => Err(failed(&self.name, cause)),
        }
    }

    pub(crate) async fn put_part(&self, name: String, bytes: Vec<u8>) -> Result<Part, Error> {
        let part = Part { name, bytes: bytes.len() as u64, checksum: checksum(&bytes) };
        self.put(&part.name, bytes).await.map(|()| part)
    }

    /// Reads a part, and fails unless its size and checksum match.
    pub(crate) async fn get_part(&self, part: &Part) -> Result<Bytes, Error> {
        let name = self.name_of(&part.name);
        let fault = match self.get(&part.name).await? {
            None => return Err(Error::Missing(name)),
            Some(bytes) if bytes.len() as u64 != part.bytes => {
                format!("has {} bytes, and should have {}", bytes.len(), part.bytes)
            }
            Some(bytes) if checksum(&bytes) != part.checksum => {
                "does not match its checksum".into()
            }
            Some(bytes) => return Ok(bytes),
        };
        Err(Error::Damaged { name, fault })
    }

    /// Deletes an object and ignores failure. A leftover object is harmless, and credentials for
    /// backups often lack permission to delete.
    pub(crate) async fn discard(&self, object: &str) {
        _ = self.store.delete(&object.into()).await;
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name.fmt(f)
    }
}

/// Names the variables that must still be set, unless the environment names a source of credentials.
/// With no source, the library would ask the cloud's instance-metadata address for some.
fn missing_credentials(builder: &AmazonS3Builder) -> Option<&'static str> {
    use AmazonS3ConfigKey::*;
    let has = |key| builder.get_config_value(&key).is_some_and(|value| !value.is_empty());
    let has_role = (has(WebIdentityTokenFile) && has(RoleArn))
        || has(ContainerCredentialsRelativeUri)
        || (has(ContainerCredentialsFullUri) && has(ContainerAuthorizationTokenFile))
        || has(MetadataEndpoint);
    match (has(AccessKeyId), has(SecretAccessKey)) {
        (true, true) => None,
        (true, false) => Some("AWS_SECRET_ACCESS_KEY"),
        (false, true) => Some("AWS_ACCESS_KEY_ID"),
        (false, false) => (!has_role).then_some("AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"),
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange; docs/security.md says so")]
fn choose_cryptography() {
    // This fails only if a provider has already been installed.
    _ = rustls::crypto::ring::default_provider().install_default();
}

/// Converts a folder's path for the object store, which rejects `..`. It canonicalizes as much of
/// the path as exists.
fn folder(path: &std::path::Path) -> Option<Path> {
    let path = std::path::absolute(path).ok()?;
    let existing = path.ancestors().find(|folder| folder.exists())?;
    let resolved = existing.canonicalize().ok()?.join(path.strip_prefix(existing).ok()?);
    Path::from_absolute_path(resolved).ok()
}

fn failed(place: &str, cause: object_store::Error) -> Error {
    Error::Store { place: place.into(), cause: Box::new(cause) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No client is built, so nothing can be contacted.
    #[test]
    fn a_bucket_is_used_only_with_a_source_of_credentials_that_was_named() {
        let both = Some("AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        let cases: [(&[(&str, &str)], _); 9] = [
            (&[], both),
            (&[("access_key_id", ""), ("secret_access_key", "")], both),
            (&[("role_arn", "dummy")], both),
            (&[("container_credentials_full_uri", "http://127.0.0.1:1")], both),
            (&[("access_key_id", "dummy")], Some("AWS_SECRET_ACCESS_KEY")),
            (&[("secret_access_key", "dummy")], Some("AWS_ACCESS_KEY_ID")),
            (&[("access_key_id", "dummy"), ("secret_access_key", "dummy")], None),
            (&[("role_arn", "dummy"), ("web_identity_token_file", "dummy")], None),
            (&[("metadata_endpoint", "http://127.0.0.1:1")], None),
        ];
        for (settings, missing) in cases {
            let local = AmazonS3Builder::new().with_endpoint("http://127.0.0.1:1");
            let builder = settings.iter().fold(local, |builder, &(key, value)| {
                builder.with_config(key.parse().unwrap(), value)
            });
            assert_eq!(missing_credentials(&builder), missing, "{settings:?}");
        }
    }
}
