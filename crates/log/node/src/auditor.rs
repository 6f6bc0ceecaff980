//! Keeps a node's [audit trail](gridlog_protocol::audit_trail) in its folder and in its log.

use std::io;
use std::path::Path;
use std::sync::Arc;

use gridlog_cluster::audit_file::{NAME, read_tail};
use gridlog_protocol::audit_trail::{AuditRecord, BACKUP, RECENT_RECORDS, WRITE, describe_change};
use gridlog_protocol::{Context, Membership, Principal, Role};
use gridlog_transport::tls::Tls;

use crate::cache::Cache;
use crate::exposition::tenant_label;

/// A command repeats an order that is refused. Repeats within this time are not recorded again.
const REPEAT_MS: u64 = 5000;

pub struct Auditor {
    /// The last that the node has adopted.
    membership: Arc<Membership>,
}

impl Auditor {
    /// Takes up the records in `folder`. A file that cannot be read does not stop the node.
    pub fn start(folder: &Path, cx: &mut Context) -> Auditor {
        match read_tail(folder) {
            Ok(records) => records.into_iter().for_each(|record| remember(record, cx)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(%error, "cannot read {NAME}"),
        }
        Auditor { membership: cx.membership.clone() }
    }

    /// Logs and saves what the round has recorded. Leader nodes also record each change that they
    /// learn of, since the node that took the order may have died before it knew the outcome.
    pub fn save(&mut self, cx: &mut Context, tls: Option<&Tls>, cache: &Cache) {
        if cx.membership.epoch != self.membership.epoch {
            let before = std::mem::replace(&mut self.membership, cx.membership.clone());
            if before.has_role(cx.me, Role::Leader) {
                let detail = describe_change(&before, &cx.membership);
                let record = AuditRecord::new(cx.wall_ms, "membership", detail, "done");
                cx.audit_trail.unsaved.push((Principal::default(), record));
            }
        }
        for (by, record) in std::mem::take(&mut cx.audit_trail.unsaved) {
            // Of a gateway's caller, the node may know only the hash.
            let hash = (by != Principal::default()).then(|| tenant_label(by));
            let by = tls.and_then(|tls| tls.callers().name_of(by)).or(hash).unwrap_or_default();
            let record = AuditRecord { by, ..record };
            if !cx.audit_trail.recent.back().is_some_and(|last| is_repeat(last, &record)) {
                let AuditRecord { by, order, detail, outcome, .. } = &record;
                tracing::info!(target: "audit", by, order, detail, outcome, "audit");
                cache.add_audit_record(record.clone());
                remember(record, cx);
            }
        }
    }
}

fn is_repeat(last: &AuditRecord, next: &AuditRecord) -> bool {
    // A write that is given twice may well have run twice.
    next.order != WRITE
        && next.time_ms.abs_diff(last.time_ms) < REPEAT_MS
        && *last == AuditRecord { time_ms: last.time_ms, ..next.clone() }
}

fn remember(record: AuditRecord, cx: &mut Context) {
    if record.order == BACKUP {
        cx.process.last_backup_s = Some(record.time_ms / 1000);
    }
    let recent = &mut cx.audit_trail.recent;
    if recent.len() == RECENT_RECORDS {
        recent.pop_front();
    }
    recent.push_back(record);
}
