//! What makes an operation well formed, and how paths relate.

use gridlog_metadata::api::{MAX_NAME_BYTES, MAX_NUMBER, MAX_PATH_BYTES, Op};

pub fn is_well_formed(op: Op<'_>) -> bool {
    let fit = |numbers: &[Option<u64>]| numbers.iter().flatten().all(|&n| n <= MAX_NUMBER);
    is_path(op.path())
        && match op {
            Op::Mkdir { .. } | Op::Stat { .. } | Op::QuotaGet { .. } => true,
            Op::Create { size, .. } => fit(&[size]),
            Op::SetAttr { size, if_version, token, .. } => fit(&[size, if_version, token]),
            Op::Delete { if_version, token, .. } => fit(&[if_version, token]),
            Op::Rename { to, token, to_token, .. } => is_path(to) && fit(&[token, to_token]),
            Op::LeaseAcquire { ttl_ms, .. } => ttl_ms > 0 && fit(&[Some(ttl_ms)]),
            Op::LeaseRenew { token, ttl_ms, .. } => {
                ttl_ms != Some(0) && fit(&[Some(token), ttl_ms])
            }
            Op::LeaseRelease { token, .. } => fit(&[Some(token)]),
            Op::QuotaSet { names, bytes, .. } => fit(&[names, bytes]),
            Op::List { after, limit, .. } => {
                limit != Some(0) && after.is_none_or(|after| after.len() <= MAX_NAME_BYTES)
            }
            Op::Import { .. } => false,
        }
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
