//! Says what was wrong with an operation that was refused as [`Error::Invalid`].
//!
//! A result in the log is only that one word, since its bytes must never change. But nearly every cause
//! shows in the operation itself, and each kind of operation has at most two that depend on the tree.

use gridlog_machine::codec;

use super::{
    Error, Fields, Guard, Kind, LeaseAction, MAX_DATA_BYTES, MAX_KEEP_S, MAX_NAME_BYTES,
    MAX_NUMBER, MAX_PATH_BYTES, MAX_TXN_BYTES, MAX_TXN_STEPS, Op, StepError, is_link_target,
    volume_of,
};
use crate::Path;
use crate::batch::ImportItem;

pub const PATH_RULES: &str = "a path is `/`, or names that each follow a `/`";
const XATTR_RULES: &str = "an entry may have 256 extended attributes, whose names and values take at \
    most 4,096 bytes in all; a name is 1 to 255 bytes without NUL";

impl Op<'_> {
    /// The cause, for an operation that was refused as [`Error::Invalid`].
    pub fn why_invalid(self) -> String {
        self.fault().unwrap_or_else(|| match self {
            // A link has no lease.
            Op::UpdateHeld { fields, .. } if fields.xattrs.is_empty() => TOO_FAR_TO_FOLLOW.into(),
            Op::UpdateHeld { .. } => {
                format!("either {TOO_FAR_TO_FOLLOW}, or this fails: {XATTR_RULES}")
            }
            _ => self.fault_in_tree().into(),
        })
    }

    /// Why this transaction was refused at a step.
    pub fn explain_step(self, failure: StepError) -> String {
        let steps = Vec::from_iter(self.steps().take(failure.index as usize + 1));
        let (Error::Invalid, Some((&step, earlier))) = (failure.error, steps.split_last()) else {
            return failure.to_string();
        };
        let why = fault_of_step(step, earlier, self.path()).unwrap_or_else(|| step.why_invalid());
        format!("step {} of the transaction failed: {why}", failure.index)
    }

    /// What makes it invalid in any tree.
    fn fault(self) -> Option<String> {
        // Without a step it has no path either.
        if let Op::Txn { count, .. } = self
            && !(1..=MAX_TXN_STEPS).contains(&count)
        {
            return Some(format!("a transaction has 1 to 64 steps, and this has {count}"));
        }
        let target = self.destination().unwrap_or(self.path());
        let (from, to) = match (Path::parse(self.path()), Path::parse(target)) {
            (Ok(from), Ok(to)) => (from, to),
            (Ok(_), _) => return Some(fault_of_path(target)),
            _ => return Some(fault_of_path(self.path())),
        };
        let is_volume = to.depth() == 1;
        let why = match self.general() {
            Op::Scan { scan, .. } => scan.fault(),
            Op::List { limit: Some(0), .. }
            | Op::ListFull { limit: Some(0), .. }
            | Op::TrashList { limit: Some(0), .. }
            | Op::CollectList { limit: Some(0), .. } => Some("a limit is at least 1"),
            Op::List { after, .. } | Op::ListFull { after, .. } => {
                (after?.len() > MAX_NAME_BYTES).then_some("`after` is at most 255 bytes")
            }
            Op::Txn { steps, .. } if steps.len() > MAX_TXN_BYTES => {
                Some("the steps of a transaction take at most 64 KiB")
            }
            _ if from.is_root() || to.is_root() => {
                Some("`/` holds volumes and nothing else; name one")
            }
            Op::Import { items, .. } if is_volume => return fault_of_import(self.path(), items),
            Op::Import { .. } => Some("an import is for a whole volume; name one, such as /acme"),
            Op::Make { kind: Kind::File | Kind::Symlink, .. } if is_volume => Some(ONLY_IN_VOLUMES),
            Op::Make { kind, fields, .. } => fault_of_new(kind, fields),
            Op::MakeAll { fields, .. } => fault_of_new(Kind::Directory, fields),
            Op::Update { fields, guard, .. } => fault_of_fields(fields).or(fault_of_guard(guard)),
            Op::Check { guard, is_absent: true, .. } if guard != Guard::default() => {
                Some("a check that an entry is absent takes no guard or token")
            }
            Op::Remove { guard, .. } | Op::Check { guard, .. } => fault_of_guard(guard),
            Op::RemoveAll { guard, .. } => {
                fault_of_guard(guard).or((!self.ended_leases().are_valid()).then_some(GUARD_RULE))
            }
            Op::Exchange { .. } if to.is_below(from) || from.is_below(to) => {
                Some("a directory cannot change places with something inside it")
            }
            Op::Move { .. } if to.is_below(from) => Some("a directory cannot move into itself"),
            Op::Move { guard, to_guard, .. } | Op::Exchange { guard, to_guard, .. } => {
                fault_of_guard(guard).or(fault_of_guard(to_guard))
            }
            Op::Lease { if_id, action, .. } => fault_of_lease(if_id, action),
            Op::Limit { if_id, names, bytes, .. } => (if_id.max(names).max(bytes)
                > Some(MAX_NUMBER))
            .then_some("a quota's limits, and a guard, must be below 2^53"),
            Op::TrashSet { .. } | Op::TrashList { .. } if !is_volume => {
                Some("a trash belongs to a whole volume; name one, such as /acme")
            }
            Op::TrashSet { keep_s, .. } if keep_s > MAX_KEEP_S => {
                return Some(format!("a trash keeps entries for at most {MAX_KEEP_S} s"));
            }
            Op::TrashList { after: Some(id), .. } | Op::Undelete { id, .. } => {
                (id > MAX_NUMBER).then_some("an ID is below 2^53")
            }
            Op::CollectSet { .. } | Op::CollectList { .. } | Op::CollectForget { .. }
                if !is_volume =>
            {
                Some("dead files are collected for a whole volume; name one, such as /acme")
            }
            Op::CollectList { after: Some(receipt), .. } | Op::CollectForget { receipt, .. } => {
                (!receipt.is_in_range()).then_some("that is not a receipt that a page has given")
            }
            _ => None,
        };
        why.map(Into::into)
    }

    /// What is left for an operation that has no [`fault`](Self::fault).
    fn fault_in_tree(self) -> &'static str {
        match self.general() {
            _ if self.needs_format_6() => {
                "an uneven restore has left this volume in dispute; copy it to another"
            }
            Op::RemoveAll { .. } if self.needs_format_7() => {
                "a delete can expect leases only after `gridlog upgrade finish`"
            }
            Op::Move { to, .. } | Op::Undelete { to, .. } if to.rfind('/') == Some(0) => {
                ONLY_IN_VOLUMES
            }
            Op::Move { .. } | Op::Exchange { .. } | Op::Undelete { .. } => {
                "either an uneven restore has left the volume in dispute, or a directory that is spread over many \
                 partitions would go too many levels down at once; take that there in several renames, to at \
                 most 2,048 names"
            }
            Op::Lease { .. } if self.held_lease().is_some() => TOO_FAR_TO_FOLLOW,
            Op::Update { fields, .. } if fields.size.is_none() && fields.data.is_none() => {
                XATTR_RULES
            }
            Op::Update { fields, .. } if fields.xattrs.is_empty() => {
                "a link's size and target cannot be set; replace the link"
            }
            Op::Update { .. } => {
                "either this is a link, whose size and target cannot be set, or the entry would have over \
                 256 extended attributes, or over 4,096 bytes of them"
            }
            Op::Check { .. } => "a check belongs among the `ops` of a `txn`",
            Op::CollectList { .. } | Op::CollectForget { .. } => {
                "no such volume collects its dead files; start that with `gridlog collect on`"
            }
            Op::CollectSet { .. } => {
                "an uneven restore has left this volume in dispute, so it cannot collect; copy it to another"
            }
            _ if self.is_about_layout() => {
                "the request makes no sense: check its path and its boundaries"
            }
            _ => {
                "either an uneven restore has left this volume in dispute, or the cluster is older than this client \
                 and does not know the operation"
            }
        }
    }
}

const ONLY_IN_VOLUMES: &str = "files live only inside volumes; make one with mkdir, such as /acme";
const TOO_FAR_TO_FOLLOW: &str =
    "renames have taken the leased file to a path of over 32 KiB, where no write can follow it";
const GUARD_RULE: &str = "a guard or a token must be below 2^53";

/// Which rule a text that is not a path breaks.
pub fn fault_of_path(text: &str) -> String {
    let why = match text.strip_prefix('/') {
        None => "it does not begin with `/`",
        Some(_) if text.len() > MAX_PATH_BYTES => "it is over 4,096 bytes long",
        Some(names) if names.ends_with('/') => "it ends with `/`",
        Some(names) => names.split('/').find_map(fault_of_name).unwrap_or_default(),
    };
    format!("that is not a path, since {why}; {PATH_RULES}")
}

fn fault_of_name(name: &str) -> Option<&'static str> {
    match name {
        "" => Some("a name is empty"),
        "." | ".." => Some("`.` and `..` are not names"),
        _ if name.len() > MAX_NAME_BYTES => Some("a name is over 255 bytes long"),
        _ => name.contains(['\0', '/']).then_some("a name has a NUL or a `/` in it"),
    }
}

fn fault_of_new(kind: Kind, fields: Fields<'_>) -> Option<&'static str> {
    if kind == Kind::Symlink && !fields.data.is_some_and(is_link_target) {
        Some("a link's target is 1 to 4,096 bytes of UTF-8 without NUL")
    } else if kind != Kind::File && fields.size > Some(0) {
        Some("only a file is given a size")
    } else {
        fault_of_fields(fields)
    }
}

fn fault_of_fields(fields: Fields<'_>) -> Option<&'static str> {
    if fields.size.max(fields.mtime_ms) > Some(MAX_NUMBER) {
        Some("a size or a time must be below 2^53")
    } else if fields.data.is_some_and(|data| data.len() > MAX_DATA_BYTES) {
        Some("an entry's data may take at most 4,096 bytes")
    } else {
        (!fields.xattrs.are_valid()).then_some(XATTR_RULES)
    }
}

fn fault_of_guard(guard: Guard) -> Option<&'static str> {
    (!guard.is_in_range()).then_some(GUARD_RULE)
}

fn fault_of_lease(if_id: Option<u64>, action: LeaseAction) -> Option<&'static str> {
    let (token, ttl_ms) = match action {
        LeaseAction::Acquire { ttl_ms } => (None, Some(ttl_ms)),
        LeaseAction::Renew { token, ttl_ms } => (Some(token), ttl_ms),
        LeaseAction::Release { token } => (Some(token), None),
    };
    let is_bad_term = ttl_ms.is_some_and(|it| !(1..=MAX_NUMBER).contains(&it));
    (is_bad_term.then_some("a lease's term is at least 1 ms, and below 2^53 ms"))
        .or(fault_of_guard(Guard { if_id, token, if_version: None }))
}

fn fault_of_import(volume: &str, items: &[u8]) -> Option<String> {
    let (mut directory, mut index) = (Path::parse(volume).ok()?, 0);
    for item in codec::decode_each(items) {
        let why = match item.ok()? {
            ImportItem::In(path) => match Path::parse(path) {
                Ok(path) if path.volume() == directory.volume() => {
                    directory = path;
                    continue;
                }
                Ok(_) => Some("its directory is in another volume".into()),
                Err(_) => Some(format!("as for its directory, {}", fault_of_path(path))),
            },
            ImportItem::Entry(entry) => fault_of_name(entry.name)
                .or((!directory.can_hold(entry.name))
                    .then_some("its path is over 4,096 bytes long"))
                .or(fault_of_new(entry.kind, entry.fields()))
                .map(String::from),
        };
        if let Some(why) = why {
            return Some(format!("entry {index} of the import is refused: {why}"));
        }
        index += 1;
    }
    None
}

/// What a step may not do only because it is in a transaction.
fn fault_of_step(step: Op<'_>, earlier: &[Op<'_>], volume: &str) -> Option<String> {
    fn paths(op: Op<'_>) -> impl Iterator<Item = Path<'_>> {
        [op.path()].into_iter().chain(op.destination()).flat_map(Path::parse)
    }
    let is_check = |op: Op<'_>| matches!(op, Op::Check { .. });
    let changes_for = |one: Op<'_>, other: Op<'_>| {
        !is_check(one) && paths(one).any(|top| paths(other).any(|it| it == top || it.is_below(top)))
    };
    let why = if step.fault().is_some() {
        return None;
    } else if step.held_lease().is_some() {
        "a step cannot follow a lease by `id`; give the file's present path"
    } else if !matches!(
        step.general(),
        Op::Check { .. }
            | Op::Make { .. }
            | Op::Update { .. }
            | Op::Remove { .. }
            | Op::RemoveAll { .. }
            | Op::Move { .. }
            | Op::Exchange { .. }
            | Op::Lease { .. }
            | Op::Limit { .. }
    ) {
        "a transaction takes only checks and plain writes, without `parents`, the trash or collection"
    } else if paths(step).any(|it| it.volume() != Some(volume_of(volume))) {
        "all steps must be in the volume of the first"
    } else if !is_check(step) && paths(step).any(|it| it.depth() == 1) {
        "a volume's own entry can only be checked"
    } else {
        let other =
            earlier.iter().position(|&it| changes_for(it, step) || changes_for(step, it))?;
        return Some(format!(
            "it overlaps step {other}: one names a path at or below one that the other changes"
        ));
    };
    Some(why.into())
}
