//! Sends a rollback's writes. Each that changes an entry is guarded by its ID and version.

use gridlog_client::{Error, Namespace};
use gridlog_metadata::api::{self, Answer, Attributes, Fields, FullEntry, Kind, Op, Xattrs};

use super::plan::{Name, Plan, Write};
use crate::commands::past::join;

/// Returns the entry that the write has brought or changed, if it is not a move. Its name is left to the caller.
pub async fn send(
    files: &Namespace,
    plan: &Plan<'_>,
    write: &Write,
) -> Result<Option<FullEntry>, Error> {
    let (path, guard) = (|id| plan.present.path(id), |id| plan.present.guard(id));
    let path_of = |(directory, name): &Name| join(&path(*directory), name);
    match *write {
        Write::Move { id, ref to } => {
            let (from, to, to_guard) = (&path(id), &path_of(to), Default::default());
            files.execute(Op::Move { from, to, replace: false, guard: guard(id), to_guard }).await?
        }
        Write::Exchange { id, other } => {
            let (from, to, to_guard) = (&path(id), &path(other), guard(other));
            files.execute(Op::Exchange { from, to, guard: guard(id), to_guard }).await?
        }
        Write::Delete { id } => {
            files.execute(Op::Remove { path: &path(id), guard: guard(id) }).await?
        }
        Write::Undelete { id, ref to } => {
            let to = &path_of(to);
            let answer = files.execute(Op::Undelete { to, id }).await?;
            let past = plan.past.contains(id).then(|| plan.past.get(id));
            return match past
                .filter(|it| answer == Answer::Changed { version: it.attributes.version })
            {
                Some(unchanged) => Ok(Some(unchanged.clone())),
                None => stat(files, to, id).await.map(Some),
            };
        }
        Write::Make { past, ref to } => {
            let old = plan.past.get(past);
            let xattrs = xattrs_for(old, None);
            let fields = Fields { data: Some(&old.details.data), ..fields_of(old, &xattrs) };
            let id = files.make(&path_of(to), old.attributes.kind, fields).await?;
            return Ok(Some(renumbered(old, id, id)));
        }
        Write::Update { id, past } => {
            let old = plan.past.get(past);
            let xattrs = xattrs_for(old, Some(plan.present.get(id)));
            let version = files.update(&path(id), fields_of(old, &xattrs), guard(id)).await?;
            return Ok(Some(renumbered(old, id, version)));
        }
        Write::Revive { id, row, ref to } => {
            let (new, now) = (&revived(plan, id, row), to.is_none().then(|| plan.present.get(id)));
            let (path, xattrs) =
                (&to.as_ref().map_or_else(|| path(id), path_of), xattrs_for(new, now));
            let (row, if_version) = (plan.dead[&id][row].0, now.map(|it| it.attributes.version));
            let op = Op::Revive { path, row, fields: fields_of(new, &xattrs), if_version };
            let Answer::Changed { version } = files.execute(op).await? else {
                return Err(Error::Unreadable);
            };
            return Ok(Some(renumbered(new, id, version)));
        }
    };
    Ok(None)
}

/// What [`send`] would return if all went well. `unused_id` is for an entry that is made.
pub fn pretend(plan: &Plan<'_>, write: &Write, unused_id: u64) -> Option<FullEntry> {
    match *write {
        Write::Undelete { id, .. } => Some(plan.past.get(id).clone()),
        Write::Make { past, .. } => Some(renumbered(plan.past.get(past), unused_id, unused_id)),
        Write::Update { id, past } => Some(renumbered(plan.past.get(past), id, id)),
        Write::Revive { id, row, .. } => Some(revived(plan, id, row)),
        Write::Move { .. } | Write::Exchange { .. } | Write::Delete { .. } => None,
    }
}

/// The file as it was in the past. One that died with other data keeps that, and what may describe it.
fn revived(plan: &Plan<'_>, id: u64, row: usize) -> FullEntry {
    let (mut entry, (_, dead)) = (plan.past.get(id).clone(), &plan.dead[&id][row]);
    if dead.details.data != entry.details.data {
        (entry.attributes.size, entry.details) = (dead.size, dead.details.clone());
    }
    entry
}

async fn stat(files: &Namespace, path: &str, id: u64) -> Result<FullEntry, Error> {
    let (attributes, details) = files.stat_full(path).await?;
    let entry = FullEntry { name: String::new(), attributes, details };
    Ok(Some(entry).filter(|_| attributes.id == id).ok_or(api::Error::VersionMismatch)?)
}

fn renumbered(entry: &FullEntry, id: u64, version: u64) -> FullEntry {
    FullEntry { attributes: Attributes { id, version, ..entry.attributes }, ..entry.clone() }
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
