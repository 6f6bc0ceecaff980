//! The names under which operations and errors are counted. They are those of `gridlog pipe`.

use std::sync::LazyLock;

use gridlog_machine::codec;
use gridlog_machine::parts::Labels;
use strum::VariantNames;

use crate::Namespace;
use crate::api::{Answer, Error, Kind, MAX_TXN_STEPS, Op, is_redirect};

/// For each variant of [`Op`], by its number.
static OPERATIONS: LazyLock<Vec<Option<&str>>> =
    LazyLock::new(|| Op::VARIANTS.iter().map(|variant| label_of(variant)).collect());

/// Several variants do one operation. [`Op::Make`] has no label, since that depends on its kind.
fn label_of(variant: &'static str) -> Option<&'static str> {
    Some(match variant {
        "make" => return None,
        "make_all" => "mkdir",
        "update" | "update_held" | "set_directory" => "set_attr",
        "remove" | "remove_all" | "remove_leased" => "delete",
        "collect_abandon" => "collect_set",
        "move" | "exchange" => "rename",
        "lease_acquire" | "lease_renew" | "lease_release" | "lease_held" => "lease",
        "limit" => "quota_set",
        "stat_full" => "stat",
        "list_part" | "list_full" | "list_full_part" => "list",
        other => other,
    })
}

fn making(kind: Kind) -> &'static str {
    match kind {
        Kind::File => "create",
        Kind::Directory => "mkdir",
        Kind::Symlink => "symlink",
    }
}

impl Op<'_> {
    /// The operation's name in metrics.
    pub fn label(&self) -> &'static str {
        match *self {
            Op::Make { kind, .. } => making(kind),
            _ => label_of(self.into()).unwrap_or_default(),
        }
    }
}

impl Answer {
    /// The name of the error that has stopped a transaction or an import.
    pub fn error_label(&self) -> Option<&'static str> {
        match self {
            Answer::Txn(Err(step)) => Some(step.error.into()),
            Answer::Imported(imported) => imported.stopped.map(Into::into),
            _ => None,
        }
    }
}

/// Describes a command's recursive deletes. A batcher cannot tell which go to a trash, so all count.
/// Only deletes and transactions are decoded.
#[inline]
fn recursive_deletes(command: &[u8]) -> Option<String> {
    Namespace::operation(command).filter(|&name| matches!(name, "delete" | "txn"))?;
    let steps = crate::api::decode_command(command).ok()?.0.steps().take(MAX_TXN_STEPS as usize);
    let paths = Vec::from_iter(steps.filter_map(|step| match step.general() {
        Op::RemoveAll { path, .. } => Some(path),
        _ => None,
    }));
    match paths[..] {
        [] => None,
        [path] => Some(format!("delete {path} and all in it")),
        _ => Some(format!("delete {} subtrees: {}", paths.len(), paths.join(", "))),
    }
}

impl Labels for Namespace {
    #[inline]
    fn operation(request: &[u8]) -> Option<&'static str> {
        let (&variant, mut fields) = request.split_first()?;
        OPERATIONS.get(usize::from(variant))?.or_else(|| {
            let (_path, kind): (&[u8], _) = codec::take(&mut fields).ok()?;
            Some(making(kind))
        })
    }

    fn audited(command: &[u8]) -> Option<String> {
        crate::access::change_of_limits(command).or_else(|| recursive_deletes(command))
    }

    fn destroys(command: &[u8]) -> bool {
        crate::api::decode_command(command).is_ok_and(|(op, _)| {
            !matches!(op.general(), Op::Limit { .. } | Op::CollectSet { collection: Some(_), .. })
        })
    }

    #[inline]
    fn error(result: &[u8]) -> Option<&'static str> {
        const OK: u8 = 0;
        const ERR: u8 = 1;
        const IMPORTED: u8 = 7;
        const TXN: u8 = 17;
        match result {
            [OK, IMPORTED | TXN, ..] => codec::decode::<Answer>(&result[1..]).ok()?.error_label(),
            [OK, ..] => None,
            [ERR, error @ ..] => codec::decode::<Error>(error).ok().map(Into::into),
            _ => is_redirect(result).then_some("redirect"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Imported, Redirect, Reply, StepError};

    #[test]
    fn a_recursive_delete_is_audited_in_a_transaction_too() {
        let guard = Default::default();
        let delete = |path, is_permanent| Op::RemoveAll { path, guard, is_permanent };
        let audited = |steps: &[Op<'_>]| {
            Namespace::audited(&codec::encode(&crate::api::Txn::from_iter(steps.to_vec()).op()))
        };
        let steps =
            [Op::Remove { path: "/v/a", guard }, delete("/v/b", false), delete("/v/c", true)];
        assert_eq!(audited(&steps[..1]), None);
        assert_eq!(audited(&steps[..2]).unwrap(), "delete /v/b and all in it");
        assert_eq!(audited(&steps).unwrap(), "delete 2 subtrees: /v/b, /v/c");
    }

    #[test]
    fn encoded_requests_and_results_have_the_names_that_users_know() {
        let (path, fields, guard) = ("/v/a", Default::default(), Default::default());
        for (op, name) in [
            (Op::Make { path, kind: Kind::Directory, fields }, "mkdir"),
            (Op::Make { path, kind: Kind::File, fields }, "create"),
            (Op::Remove { path, guard }, "delete"),
            (Op::Stat { path }, "stat"),
        ] {
            assert_eq!((op.label(), Namespace::operation(&codec::encode(&op))), (name, Some(name)));
        }
        assert_eq!(Namespace::operation(&[u8::MAX]), None);
        let stopped = Imported { stopped: Some(Error::NoSpace), ..Imported::default() };
        for (reply, name) in [
            (
                Reply::Ok(Answer::Txn(Err(StepError { index: 1, error: Error::Exists }))),
                Some("exists"),
            ),
            (Reply::Ok(Answer::Imported(stopped)), Some("no_space")),
            (Reply::Ok(Answer::Done), None),
            (Reply::Err(Error::NotFound), Some("not_found")),
            (Reply::Redirect(Redirect::Busy), Some("redirect")),
        ] {
            assert_eq!(Namespace::error(&codec::encode(&reply)), name);
        }
    }
}
