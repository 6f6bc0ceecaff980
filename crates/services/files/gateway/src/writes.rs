//! The operation for each write that may stand alone or be a step of a transaction.

use gridlog_metadata::api::{
    EndedLeases, Error, Fields, Guard, Kind, LeaseAction, LeaseTokens, Op, StepAnswer, StepError,
    Txn, TxnOutcome, Xattrs,
};
use gridlog_protocol::LogFormat;

use crate::convert::xattrs;
use crate::pb;

/// The fields of a request that its operation borrows in another encoding.
#[derive(Default)]
pub struct Encoded {
    xattrs: Xattrs,
    lease_tokens: LeaseTokens,
    expected_tokens: LeaseTokens,
}

impl From<Xattrs> for Encoded {
    fn from(xattrs: Xattrs) -> Encoded {
        Encoded { xattrs, ..Encoded::default() }
    }
}

/// The operation, or which of the request's fields contradict each other.
type Translated<'a> = Result<Op<'a>, &'static str>;

pub trait Write {
    fn encoded(&self) -> Encoded {
        Encoded::default()
    }

    fn op<'a>(&'a self, encoded: &'a Encoded) -> Translated<'a>;
}

/// The [`Fields`] of a request that has the usual attributes.
macro_rules! fields {
    ($it:expr, $size:expr, $data:expr, $xattrs:expr) => {{
        let Self { mode, owner, group, mtime_ms, .. } = *$it;
        Fields { size: $size, mode, owner, group, mtime_ms, data: $data, xattrs: $xattrs.changes() }
    }};
}

macro_rules! guard {
    ($it:expr) => {
        Guard { if_id: $it.if_id, if_version: $it.if_version, token: $it.token }
    };
}

fn following(id: Option<u64>, op: Op<'_>) -> Translated<'_> {
    let Some(id) = id else { return Ok(op) };
    op.following(Some(id).filter(|&id| id != 0)).ok_or("`id` needs a `token`, and no other `if_id`")
}

impl Write for pb::MkdirRequest {
    fn encoded(&self) -> Encoded {
        xattrs(&self.xattrs, &[]).into()
    }

    fn op<'a>(&'a self, encoded: &'a Encoded) -> Translated<'a> {
        let (path, fields) =
            (&self.path, fields!(self, None, self.data.as_deref(), encoded.xattrs));
        Ok(match self.parents {
            true => Op::MakeAll { path, fields },
            false => Op::Make { path, kind: Kind::Directory, fields },
        })
    }
}

impl Write for pb::CreateRequest {
    fn encoded(&self) -> Encoded {
        xattrs(&self.xattrs, &[]).into()
    }

    fn op<'a>(&'a self, encoded: &'a Encoded) -> Translated<'a> {
        let fields = fields!(self, self.size, self.data.as_deref(), encoded.xattrs);
        Ok(Op::Make { path: &self.path, kind: Kind::File, fields })
    }
}

impl Write for pb::SymlinkRequest {
    fn encoded(&self) -> Encoded {
        xattrs(&self.xattrs, &[]).into()
    }

    fn op<'a>(&'a self, encoded: &'a Encoded) -> Translated<'a> {
        let fields = fields!(self, None, Some(self.target.as_bytes()), encoded.xattrs);
        Ok(Op::Make { path: &self.path, kind: Kind::Symlink, fields })
    }
}

impl Write for pb::SetAttrRequest {
    fn encoded(&self) -> Encoded {
        xattrs(&self.xattrs, &self.remove_xattrs).into()
    }

    fn op<'a>(&'a self, encoded: &'a Encoded) -> Translated<'a> {
        let fields = fields!(self, self.size, self.data.as_deref(), encoded.xattrs);
        following(self.id, Op::Update { path: &self.path, fields, guard: guard!(self) })
    }
}

impl pb::DeleteRequest {
    /// Format 6 cannot expect a lease, and only ends it. This can go with that format.
    pub(crate) fn fit(&mut self, format: Option<LogFormat>) {
        if format < Some(LogFormat::V7) {
            self.lease_tokens.append(&mut self.expected_tokens);
        }
    }
}

impl Write for pb::DeleteRequest {
    fn encoded(&self) -> Encoded {
        let [lease_tokens, expected_tokens] =
            [&self.lease_tokens, &self.expected_tokens].map(|it| it.iter().copied().collect());
        Encoded { lease_tokens, expected_tokens, ..Encoded::default() }
    }

    fn op<'a>(&'a self, encoded: &'a Encoded) -> Translated<'a> {
        let (path, guard) = (&self.path, guard!(self));
        let leases =
            encoded.expected_tokens.expected((!self.break_leases).then_some(&encoded.lease_tokens));
        match (self.recursive, self.permanent) {
            (true, is_permanent) => {
                Ok(Op::RemoveAll { path, guard, is_permanent }.ending_leases(leases))
            }
            (false, false) if leases == EndedLeases::NONE => Ok(Op::Remove { path, guard }),
            (false, _) => Err(
                "`permanent`, `lease_tokens` and `break_leases` go with `recursive`, as does `expected_tokens`",
            ),
        }
    }
}

impl Write for pb::RenameRequest {
    fn op<'a>(&'a self, _: &'a Encoded) -> Translated<'a> {
        let (from, to, guard) = (&self.path, &self.to, guard!(self));
        let to_guard =
            Guard { if_id: self.to_if_id, if_version: self.to_if_version, token: self.to_token };
        Ok(match self.exchange {
            true => Op::Exchange { from, to, guard, to_guard },
            false => Op::Move { from, to, replace: self.replace, guard, to_guard },
        })
    }
}

impl Write for pb::LeaseAcquireRequest {
    fn op<'a>(&'a self, _: &'a Encoded) -> Translated<'a> {
        let action = LeaseAction::Acquire { ttl_ms: self.ttl_ms };
        Ok(Op::Lease { path: &self.path, if_id: self.if_id, action })
    }
}

impl Write for pb::LeaseRenewRequest {
    fn op<'a>(&'a self, _: &'a Encoded) -> Translated<'a> {
        let action = LeaseAction::Renew { token: self.token, ttl_ms: self.ttl_ms };
        following(self.id, Op::Lease { path: &self.path, if_id: self.if_id, action })
    }
}

impl Write for pb::LeaseReleaseRequest {
    fn op<'a>(&'a self, _: &'a Encoded) -> Translated<'a> {
        let action = LeaseAction::Release { token: self.token };
        following(self.id, Op::Lease { path: &self.path, if_id: self.if_id, action })
    }
}

impl Write for pb::QuotaSetRequest {
    fn op<'a>(&'a self, _: &'a Encoded) -> Translated<'a> {
        let pb::QuotaSetRequest { ref path, if_id, names, bytes, .. } = *self;
        Ok(Op::Limit { path, if_id, names, bytes })
    }
}

impl Write for pb::Check {
    fn op<'a>(&'a self, _: &'a Encoded) -> Translated<'a> {
        Ok(Op::Check { path: &self.path, guard: guard!(self), is_absent: self.absent })
    }
}

impl TryFrom<&pb::TxnRequest> for Txn {
    type Error = String;

    fn try_from(request: &pb::TxnRequest) -> Result<Txn, String> {
        use pb::txn_op::Op::*;
        let mut txn = Txn::default();
        for (index, step) in request.ops.iter().enumerate() {
            let fault = |why| format!("in step {index}: {why}");
            let write: &dyn Write =
                match step.op.as_ref().ok_or_else(|| fault("it names no operation"))? {
                    Check(it) => it,
                    Mkdir(it) => it,
                    Create(it) => it,
                    Symlink(it) => it,
                    SetAttr(it) => it,
                    Delete(it) => it,
                    Rename(it) => it,
                    LeaseAcquire(it) => it,
                    LeaseRenew(it) => it,
                    LeaseRelease(it) => it,
                    QuotaSet(it) => it,
                };
            txn.push(write.op(&write.encoded()).map_err(fault)?);
        }
        // Without a step it has no volume, and a tenant would be told that it is denied.
        if request.ops.is_empty() { Err("a transaction needs a step".into()) } else { Ok(txn) }
    }
}

pub fn txn_response(txn: &Txn, outcome: TxnOutcome) -> pb::TxnResponse {
    let result = |answer| match answer {
        StepAnswer::Done => pb::TxnResult::default(),
        StepAnswer::Made { id } => pb::TxnResult { id, version: id, token: 0 },
        StepAnswer::Changed { version } => pb::TxnResult { version, ..Default::default() },
        StepAnswer::Leased { token } => pb::TxnResult { token, ..Default::default() },
    };
    let failure = |&step: &StepError| pb::TxnFailure {
        index: step.index,
        error: <&str>::from(step.error).into(),
        message: match step.error {
            Error::Invalid => txn.op().explain_step(step),
            error => error.to_string(),
        },
    };
    let failure = outcome.as_ref().err().map(failure);
    pb::TxnResponse { results: outcome.into_iter().flatten().map(result).collect(), failure }
}
