//! What to do about a listed entry whose name may have been taken already.

use anyhow::{Context, bail};
use gridlog_client::{Error, Namespace};
use gridlog_metadata::NewEntry;
use gridlog_metadata::api::{self, Attributes, DEFAULT_DIRECTORY_MODE, Kind, Op};

use super::dropped::{Dropped, Reason};
use crate::escape;

/// Gives a directory at `path` the listed attributes, if it is a placeholder or lacks only the time.
/// Reports any other difference.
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
    let mut reason = difference(listed, &found);
    let may_fill_in = match reason {
        None => found.kind == Kind::Directory,
        Some(reason) => reason == Reason::TakenByOtherDirectory && is_placeholder(&found),
    };
    if may_fill_in {
        let failed = || format!("cannot set the attributes of {}", escape::word(&path));
        reason = fill_in(namespace, &path, listed, &found).await.with_context(failed)?;
    }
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

/// Gives the directory `found` the listed attributes. Returns why it was left as it is, if it was.
async fn fill_in(
    namespace: &Namespace,
    path: &str,
    listed: NewEntry<'_>,
    found: &Attributes,
) -> Result<Option<Reason>, Error> {
    let NewEntry { mode: Some(mode), owner: Some(owner), mtime_ms: Some(mtime_ms), .. } = listed
    else {
        return Ok(None);
    };
    if (mode, owner, mtime_ms) == (found.mode, found.owner, found.mtime_ms) {
        return Ok(None);
    }
    let op = Op::SetDirectory { path, mode, owner, mtime_ms, if_version: found.version };
    match namespace.execute(op).await {
        Ok(_) => Ok(None),
        // Another record for this directory, or another client, has just set its attributes.
        Err(Error::Rejected(api::Error::VersionMismatch)) => {
            let found = namespace.stat(path).await?;
            let has_other_time = (found.mtime_ms != mtime_ms).then_some(Reason::OtherTime);
            Ok(difference(listed, &found).or(has_other_time))
        }
        Err(error) => Err(error),
    }
}
