//! What a slash at the end of a path means to `mv` and `rm`. As in coreutils, it names a directory.

use gridlog_client::{Error, Namespace};
use gridlog_metadata::api::{self, Guard, Kind, Op};

use super::Command;

/// Looks up each path of `command` that ends with a slash, and returns the operation that was meant.
/// `inside` is given the path that a move into a directory leads to.
pub async fn resolve<'a>(
    command: &Command,
    mut op: Op<'a>,
    inside: &'a mut String,
    namespace: &Namespace,
) -> Result<Op<'a>, Error> {
    let (source, target) = match command {
        Command::Mv { from, to, .. } => (from.ends_with('/'), to.ends_with('/')),
        Command::Rm { path, .. } => (path.ends_with('/'), false),
        _ => return Ok(op),
    };
    if source
        && let Op::Move { from: path, guard, .. }
        | Op::Exchange { from: path, guard, .. }
        | Op::Remove { path, guard }
        | Op::RemoveAll { path, guard, .. }
        | Op::RemoveLeased { path, guard, .. } = &mut op
    {
        require_directory(path, guard, namespace).await?;
    }
    match &mut op {
        Op::Exchange { from, to, guard, to_guard } if target => {
            require_directory(from, guard, namespace).await?;
            require_directory(to, to_guard, namespace).await?;
        }
        Op::Move { from, to, replace, guard, .. } if target => match namespace.stat(to).await {
            // The directory gets that name, unless something else has taken it by then.
            Err(Error::Rejected(api::Error::NotFound)) => {
                require_directory(from, guard, namespace).await?;
                *replace = false;
            }
            Err(error) => return Err(error),
            // The service refuses this path if it leads through a file or a link.
            Ok(_) => {
                let name = from.rsplit('/').next().unwrap_or_default();
                *inside = format!("{}/{name}", to.trim_end_matches('/'));
                *to = inside;
            }
        },
        _ => {}
    }
    Ok(op)
}

/// Also makes `guard` match only that directory, so that no file can take its place meanwhile.
async fn require_directory(
    path: &str,
    guard: &mut Guard,
    namespace: &Namespace,
) -> Result<(), Error> {
    let found = namespace.stat(path).await?;
    if found.kind != Kind::Directory {
        return Err(api::Error::NotADirectory.into());
    }
    match *guard.if_id.get_or_insert(found.id) == found.id {
        true => Ok(()),
        false => Err(api::Error::VersionMismatch.into()),
    }
}
