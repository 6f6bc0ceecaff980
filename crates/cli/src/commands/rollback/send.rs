//! Sends a rollback's requests. Each write that changes an entry is guarded by its ID and version.

use gridlog_client::Error;
use gridlog_metadata::api::{self, Answer, Attributes, Fields, FullEntry, Kind, Op, Xattrs};

use super::plan::{Name, Plan, Write};
use crate::commands::past::join;

/// The running cluster. A test puts the state machine itself in its place.
pub trait Files {
    async fn execute(&self, op: Op<'_>) -> Result<Answer, Error>;

    fn explain(&self, error: Error, path: &str) -> anyhow::Error;

    async fn collects(&self, path: &str) -> Result<bool, Error> {
        let op = Op::CollectList { path, after: None, min_age_s: api::MAX_KEEP_S, limit: Some(1) };
        match self.execute(op).await {
            Err(Error::Rejected(api::Error::Invalid)) => Ok(false),
            listed => listed.map(|_| true),
        }
    }

    async fn stat(&self, path: &str) -> Result<FullEntry, Error> {
        let Answer::FullStat(attributes, details) = self.execute(Op::StatFull { path }).await?
        else {
            return Err(Error::Unreadable);
        };
        let name = path.rsplit('/').next().unwrap_or_default().into();
        Ok(FullEntry { name, attributes, details: *details })
    }
}

/// Returns the entry that the write has brought, moved or changed. Its name is left to the caller.
pub async fn send(
    files: &impl Files,
    plan: &Plan<'_>,
    write: &Write,
) -> Result<Option<FullEntry>, Error> {
    let (path, guard) = (|id| plan.present.path(id), |id| plan.present.guard(id));
    let path_of = |(directory, name): &Name| join(&path(*directory), name);
    let version_after = async |op: Op<'_>| match files.execute(op).await? {
        Answer::Changed { version } | Answer::Made { id: version } => Ok(version),
        _ => Err(Error::Unreadable),
    };
    Ok(Some(match *write {
        Write::Move { id, ref to, over } => {
            let (from, to, to_guard) =
                (&path(id), &path_of(to), over.map(guard).unwrap_or_default());
            let op = Op::Move { from, to, replace: over.is_some(), guard: guard(id), to_guard };
            renumbered(plan.present.get(id), id, version_after(op).await?)
        }
        Write::Exchange { id, other } => {
            let (from, to, to_guard) = (&path(id), &path(other), guard(other));
            let op = Op::Exchange { from, to, guard: guard(id), to_guard };
            renumbered(plan.present.get(id), id, version_after(op).await?)
        }
        Write::Delete { id } => {
            return files
                .execute(Op::Remove { path: &path(id), guard: guard(id) })
                .await
                .and(Ok(None));
        }
        Write::PutBack { id } => {
            let op = Op::RemoveAll { path: &path(id), guard: guard(id), is_permanent: false };
            return files.execute(op).await.and(Ok(None));
        }
        Write::Undelete { id, ref to } => {
            let to = &path_of(to);
            let version = version_after(Op::Undelete { to, id }).await?;
            let past = plan.past().contains(id).then(|| plan.past().get(id));
            let entry = match past.filter(|it| it.attributes.version == version) {
                Some(unchanged) => unchanged,
                None => &files.stat(to).await?,
            };
            if entry.attributes.id != id {
                return Err(api::Error::VersionMismatch.into());
            }
            // The tenant may have written since the undelete, so the version that was read is no guard.
            renumbered(entry, id, version)
        }
        Write::Make { past, ref to } => {
            let old = plan.past().get(past);
            let (xattrs, kind) = (xattrs_for(old, None), old.attributes.kind);
            let fields = Fields { data: Some(&old.details.data), ..fields_of(old, &xattrs) };
            let id = version_after(Op::Make { path: &path_of(to), kind, fields }).await?;
            renumbered(old, id, id)
        }
        Write::Update { id, past } => {
            let old = plan.past().get(past);
            let xattrs = xattrs_for(old, Some(plan.present.get(id)));
            let op =
                Op::Update { path: &path(id), fields: fields_of(old, &xattrs), guard: guard(id) };
            renumbered(old, id, version_after(op).await?)
        }
        Write::Revive { id, row, ref to } => {
            let (new, now) = (&revived(plan, id, row), to.is_none().then(|| plan.present.get(id)));
            let (path, xattrs) =
                (&to.as_ref().map_or_else(|| path(id), path_of), xattrs_for(new, now));
            let (row, if_version) =
                (plan.found.dead[&id][row].0, now.map(|it| it.attributes.version));
            let op = Op::Revive { path, row, fields: fields_of(new, &xattrs), if_version };
            renumbered(new, id, version_after(op).await?)
        }
    }))
}

/// What [`send`] would return if all went well.
pub fn pretend(plan: &Plan<'_>, write: &Write) -> Option<FullEntry> {
    Some(match *write {
        Write::Move { id, .. } | Write::Exchange { id, .. } => plan.present.get(id).clone(),
        Write::Undelete { id, .. } => renumbered(plan.past().get(id), id, id),
        // No log gives out such an ID.
        Write::Make { past, .. } => renumbered(plan.past().get(past), past | 1 << 62, past),
        Write::Update { id, past } => renumbered(plan.past().get(past), id, id),
        Write::Revive { id, row, .. } => revived(plan, id, row),
        Write::Delete { .. } | Write::PutBack { .. } => return None,
    })
}

/// The file as it was in the past. One that died with other data keeps that, and what may describe it.
fn revived(plan: &Plan<'_>, id: u64, row: usize) -> FullEntry {
    let (mut entry, (_, dead)) = (plan.past().get(id).clone(), &plan.found.dead[&id][row]);
    if dead.details.data != entry.details.data {
        (entry.attributes.size, entry.details) = (dead.size, dead.details.clone());
    }
    entry
}

/// The entry after a write of the rollback's, which no lease can have outlived.
fn renumbered(entry: &FullEntry, id: u64, version: u64) -> FullEntry {
    let attributes = Attributes { id, version, lease: None, ..entry.attributes };
    FullEntry { attributes, ..entry.clone() }
}

fn fields_of<'a>(old: &'a FullEntry, xattrs: &'a Xattrs) -> Fields<'a> {
    let Attributes { kind, size, mode, owner, group, mtime_ms, .. } = old.attributes;
    Fields {
        size: (kind == Kind::File).then_some(size),
        mode: Some(mode),
        owner: Some(owner),
        group: Some(group),
        mtime_ms: Some(mtime_ms),
        data: (kind != Kind::Symlink).then_some(&old.details.data),
        xattrs: xattrs.changes(),
    }
}

/// Sets the old extended attributes, and removes any others.
fn xattrs_for(old: &FullEntry, now: Option<&FullEntry>) -> Xattrs {
    let removed = now.into_iter().flat_map(|it| it.details.xattrs.keys()).map(|name| (name, None));
    removed.chain(old.details.xattrs.iter().map(|(name, value)| (name, Some(value)))).collect()
}
