//! What to do about a listed entry whose name may have been taken already.

use anyhow::{Context, bail};
use gridlog_client::{Error, Namespace};
use gridlog_metadata::NewEntry;
use gridlog_metadata::api::{self, Attributes, DEFAULT_DIRECTORY_MODE, Kind, Op};

use super::dropped::{Dropped, Reason};
use crate::escape;

/// Gives a placeholder at `path` the listed mode and owner, and reports any other difference.
pub async fn reconcile(
    namespace: &Namespace,
    path: String,
    listed: NewEntry<'_>,
) -> anyhow::Result<Option<Dropped>> {
    let found = match namespace.stat(&path).await {
        Ok(found) => found,
        Err(Error::Rejected(api::Error::NotADirectory)) => {
            return Ok(Some(Dropped { path: path.into(), reason: Reason::BelowFile }));
        }
        Err(error) => bail!("cannot check {}: {error}", escape::word(&path)),
    };
    let reason = match difference(listed, &found) {
        Some(Reason::TakenByOtherDirectory) if is_placeholder(&found) => {
            let failed = || format!("cannot set the mode and owner of {}", escape::word(&path));
            fill_in(namespace, &path, listed).await.with_context(failed)?
        }
        reason => reason,
    };
    Ok(reason.map(|reason| Dropped { path: path.into(), reason }))
}

/// A record that is only a path gives no attributes, so any entry of its kind will do.
fn difference(listed: NewEntry<'_>, found: &Attributes) -> Option<Reason> {
    let has_same_access = (listed.mode, listed.owner) == (Some(found.mode), Some(found.owner));
    let has_same_contents = (listed.size, listed.mtime_ms) == (found.size, Some(found.mtime_ms));
    match listed.kind {
        kind if kind != found.kind => Some(Reason::TakenByOtherKind),
        _ if listed.mode.is_none() => None,
        Kind::Directory => (!has_same_access).then_some(Reason::TakenByOtherDirectory),
        Kind::File => (!has_same_access || !has_same_contents).then_some(Reason::TakenByOtherFile),
    }
}

/// The version of an entry whose attributes have never been set.
const FIRST_VERSION: u64 = 1;

/// Whether a directory was made with the default mode and owner, and has never been given others.
///
/// An import makes such a directory when it meets an entry before its parent. They are told by
/// their attributes, and not remembered, so that a second run also knows them.
fn is_placeholder(found: &Attributes) -> bool {
    (found.mode, found.owner, found.version) == (DEFAULT_DIRECTORY_MODE, 0, FIRST_VERSION)
}

/// Sets a placeholder's mode and owner. Returns why it was left as it is, if it was.
async fn fill_in(
    namespace: &Namespace,
    path: &str,
    NewEntry { mode, owner, .. }: NewEntry<'_>,
) -> Result<Option<Reason>, Error> {
    let if_version = Some(FIRST_VERSION);
    let op = Op::SetAttr { path, size: None, mode, owner, if_version, token: None };
    match namespace.execute(op).await {
        Ok(_) => Ok(None),
        // Somebody else has just set them.
        Err(Error::Rejected(api::Error::VersionMismatch)) => {
            Ok(Some(Reason::TakenByOtherDirectory))
        }
        Err(error) => Err(error),
    }
}
