//! What makes an operation well formed, and how paths relate.

use gridlog_metadata::api::{
    Fields, Guard, Kind, LeaseAction, MAX_DATA_BYTES, MAX_KEEP_S, MAX_NAME_BYTES, MAX_NUMBER,
    MAX_PATH_BYTES, MAX_TXN_BYTES, MAX_TXN_STEPS, MAX_XATTR_BYTES, MAX_XATTRS, Op,
};

pub fn is_well_formed(op: Op<'_>) -> bool {
    let fit = |numbers: &[Option<u64>]| numbers.iter().flatten().all(|&n| n <= MAX_NUMBER);
    let guard_fits = |guard: Guard| fit(&[guard.if_id, guard.if_version, guard.token]);
    let fields_fit = |Fields { size, mtime_ms, data, xattrs, .. }| {
        let is_name =
            |name: &str| (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains('\0');
        fit(&[size, mtime_ms])
            && data.is_none_or(|data| data.len() <= MAX_DATA_BYTES)
            && xattrs.iter().all(|(name, _)| is_name(name))
            && xattrs_fit(xattrs.iter().filter_map(|(name, it)| Some(name.len() + it?.len())))
    };
    is_path(op.path())
        && match op.general() {
            Op::Stat { .. } | Op::StatFull { .. } | Op::QuotaGet { .. } => true,
            Op::Make { kind, fields, .. } => {
                let target = fields.data.and_then(|data| str::from_utf8(data).ok());
                let is_target = target.is_some_and(|it| !it.is_empty() && !it.contains('\0'));
                fields_fit(fields)
                    && (kind == Kind::File || matches!(fields.size, None | Some(0)))
                    && (kind != Kind::Symlink || is_target)
            }
            Op::Update { fields, guard, .. } => fields_fit(fields) && guard_fits(guard),
            Op::Remove { guard, .. } | Op::RemoveAll { guard, .. } => guard_fits(guard),
            Op::MakeAll { path, fields } => {
                is_well_formed(Op::Make { path, kind: Kind::Directory, fields })
            }
            Op::Check { guard, is_absent, .. } => {
                guard_fits(guard) && (!is_absent || guard == Guard::default())
            }
            Op::Txn { path, count, steps } => {
                is_volume(path)
                    && (1..=MAX_TXN_STEPS).contains(&count)
                    && steps.len() <= MAX_TXN_BYTES
            }
            Op::TrashSet { path, keep_s } => is_volume(path) && keep_s <= MAX_KEEP_S,
            Op::TrashList { path, after, limit } => {
                is_volume(path) && limit != Some(0) && fit(&[after])
            }
            Op::CollectSet { path, .. } | Op::CollectForget { path, .. } => is_volume(path),
            Op::CollectList { path, limit, .. } => is_volume(path) && limit != Some(0),
            Op::Undelete { id, .. } => id <= MAX_NUMBER,
            Op::Revive { row, fields, if_version, .. } => {
                fields_fit(fields) && fit(&[Some(row.id), if_version])
            }
            Op::Move { to, guard, to_guard, .. } | Op::Exchange { to, guard, to_guard, .. } => {
                is_path(to) && guard_fits(guard) && guard_fits(to_guard)
            }
            Op::Lease { if_id, action, .. } => match action {
                LeaseAction::Acquire { ttl_ms } => ttl_ms > 0 && fit(&[if_id, Some(ttl_ms)]),
                LeaseAction::Renew { token, ttl_ms } => {
                    ttl_ms != Some(0) && fit(&[if_id, Some(token), ttl_ms])
                }
                LeaseAction::Release { token } => fit(&[if_id, Some(token)]),
            },
            Op::Limit { if_id, names, bytes, .. } => fit(&[if_id, names, bytes]),
            Op::List { after, limit, .. } | Op::ListFull { after, limit, .. } => {
                limit != Some(0) && after.is_none_or(|after| after.len() <= MAX_NAME_BYTES)
            }
            // The model has no imports, and knows nothing of where entries live.
            _ => false,
        }
}

pub fn paths_of(op: Op<'_>) -> impl Iterator<Item = &str> {
    [op.path()].into_iter().chain(op.destination())
}

/// Whether one entry may have extended attributes of these sizes.
pub fn xattrs_fit(sizes: impl Iterator<Item = usize>) -> bool {
    let sizes = Vec::from_iter(sizes);
    sizes.len() <= MAX_XATTRS && sizes.iter().sum::<usize>() <= MAX_XATTR_BYTES
}

fn is_path(path: &str) -> bool {
    let is_name = |name: &str| {
        !["", ".", ".."].contains(&name) && name.len() <= MAX_NAME_BYTES && !name.contains('\0')
    };
    let has_names = path.strip_prefix('/').is_some_and(|names| names.split('/').all(is_name));
    path == "/" || (has_names && path.len() <= MAX_PATH_BYTES)
}

/// The directories above `path`, from `/` down.
pub fn ancestors(path: &str) -> impl Iterator<Item = &str> {
    let slashes = path.match_indices('/').filter(move |_| path != "/");
    slashes.map(move |(at, _)| &path[..at.max(1)])
}

pub fn parent(path: &str) -> Option<&str> {
    ancestors(path).last()
}

pub fn is_below(path: &str, directory: &str) -> bool {
    let rest = path.strip_prefix(directory.trim_end_matches('/'));
    path != directory && rest.is_some_and(|rest| rest.starts_with('/'))
}

pub fn is_volume(path: &str) -> bool {
    parent(path) == Some("/")
}

pub fn name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or_default()
}

pub fn volume(path: &str) -> &str {
    path.split('/').nth(1).unwrap_or_default()
}
