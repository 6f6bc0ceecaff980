//! What to do about a listed entry whose name may have been taken already.

use anyhow::{Context, bail};
use gridlog_client::{Error, Namespace};
use gridlog_metadata::NewEntry;
use gridlog_metadata::api::{
    self, Attributes, DEFAULT_DIRECTORY_MODE, Details, Fields, Guard, Kind,
};

use super::dropped::{Dropped, Reason};
use super::listing::Extent;
use crate::escape;

/// Gives a directory at `path` the listed attributes, if it is a placeholder or lacks only the time.
/// Reports any other difference, and an entry that is not there with `if_absent`, if that can be so.
pub async fn reconcile(
    namespace: &Namespace,
    path: String,
    listed: NewEntry<'_>,
    extent: Extent,
    if_absent: Option<Reason>,
) -> anyhow::Result<Option<Dropped>> {
    let (found, details) = match namespace.stat_full(&path).await {
        Ok(found) => found,
        Err(Error::Rejected(api::Error::NotADirectory)) => {
            return Ok(Some(Dropped { path: path.into(), reason: Reason::BelowFile }));
        }
        Err(Error::Rejected(api::Error::NotFound)) if if_absent.is_some() => {
            return Ok(if_absent.map(|reason| Dropped { path: path.into(), reason }));
        }
        Err(error) => bail!("cannot check {}: {error}", escape::word(&path)),
    };
    let mut reason = difference(listed, extent, &found, &details);
    let may_fill_in = match reason {
        None => found.kind == Kind::Directory,
        Some(reason) => {
            reason == Reason::TakenByOtherDirectory
                && is_placeholder(&found)
                && details == Details::default()
        }
    };
    if may_fill_in {
        let failed = || format!("cannot set the attributes of {}", escape::word(&path));
        reason = fill_in(namespace, &path, listed, extent, &found, &details)
            .await
            .with_context(failed)?;
    }
    Ok(reason.map(|reason| Dropped { path: path.into(), reason }))
}

/// A record that is only a path gives no attributes, so any entry of its kind will do.
fn difference(
    listed: NewEntry<'_>,
    extent: Extent,
    found: &Attributes,
    details: &Details,
) -> Option<Reason> {
    let has_xattr = |(name, value): (&str, _)| details.xattrs.get(name).map(|it| &it[..]) == value;
    let has_same_details = (listed.group, listed.data) == (found.group, &details.data[..])
        && listed.xattrs.iter().all(has_xattr)
        && listed.xattrs.iter().count() == details.xattrs.len();
    let has_same_access = (listed.mode, listed.owner) == (Some(found.mode), Some(found.owner))
        && match extent {
            Extent::Complete => has_same_details,
            // A link's data is its target.
            Extent::Partial => listed.data.is_empty() || listed.data == details.data,
        };
    let has_same_contents = listed.mtime_ms == Some(found.mtime_ms)
        && (listed.size == found.size || listed.kind == Kind::Symlink);
    match listed.kind {
        kind if kind != found.kind => Some(Reason::TakenByOtherKind),
        _ if listed.mode.is_none() => None,
        Kind::Directory => (!has_same_access).then_some(Reason::TakenByOtherDirectory),
        Kind::File | Kind::Symlink => {
            (!has_same_access || !has_same_contents).then_some(Reason::TakenByOtherFile)
        }
    }
}

/// Whether a directory was made with the default mode and owner, and has never been given others.
///
/// An import makes such a directory when it meets an entry before its parent. They are told by
/// their attributes, and not remembered, so that a second run also knows them.
fn is_placeholder(found: &Attributes) -> bool {
    // An entry's first version is its ID, and was 1 in format 3.
    let is_unchanged = [found.id, 1].contains(&found.version);
    is_unchanged && (found.mode, found.owner, found.group) == (DEFAULT_DIRECTORY_MODE, 0, 0)
}

/// Gives the directory `found` the listed attributes. Returns why it was left as it is, if it was.
async fn fill_in(
    namespace: &Namespace,
    path: &str,
    listed: NewEntry<'_>,
    extent: Extent,
    found: &Attributes,
    details: &Details,
) -> Result<Option<Reason>, Error> {
    let Some(mtime_ms) = listed.mtime_ms else { return Ok(None) };
    if mtime_ms == found.mtime_ms && difference(listed, extent, found, details).is_none() {
        return Ok(None);
    }
    let group = Some(listed.group).filter(|&group| group != 0);
    let guard = Guard { if_id: Some(found.id), if_version: Some(found.version), token: None };
    match namespace.update(path, Fields { size: None, group, ..listed.fields() }, guard).await {
        Ok(_) => Ok(None),
        // Another record for this directory, or another client, has just set its attributes.
        Err(Error::Rejected(api::Error::VersionMismatch)) => {
            let (found, details) = namespace.stat_full(path).await?;
            let has_other_time = (found.mtime_ms != mtime_ms).then_some(Reason::OtherTime);
            Ok(difference(listed, extent, &found, &details).or(has_other_time))
        }
        Err(error) => Err(error),
    }
}
