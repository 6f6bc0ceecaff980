//! Keeps a node's [audit trail](gridlog_protocol::audit_trail) in its folder, as one JSON object a line.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use gridlog_protocol::audit_trail::{AuditRecord, BACKUP, RECENT_RECORDS, describe_change};
use gridlog_protocol::{Context, Membership, Principal, Role};
use gridlog_transport::tls::Tls;

use crate::cache::Cache;

const NAME: &str = "audit.jsonl";
/// How much of the file's end a starting node reads.
const TAIL_BYTES: u64 = 256 << 10;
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
            let by = tls.and_then(|tls| tls.callers().name_of(by)).unwrap_or_default();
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
    next.time_ms.abs_diff(last.time_ms) < REPEAT_MS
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

/// Skips lines that are torn or damaged.
fn read_tail(folder: &Path) -> io::Result<Vec<AuditRecord>> {
    let (mut file, mut tail) = (File::open(folder.join(NAME))?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(TAIL_BYTES)))?;
    file.read_to_end(&mut tail)?;
    Ok(tail.split(|&byte| byte == b'\n').flat_map(serde_json::from_slice).collect())
}

/// Opens the file afresh, so that an operator may move it away at any time.
pub fn append(folder: &Path, record: &AuditRecord) -> io::Result<()> {
    let mut file =
        File::options().read(true).append(true).create(true).mode(0o600).open(folder.join(NAME))?;
    let (mut last, mut line) = ([b'\n'], Vec::new());
    file.read_at(&mut last, file.metadata()?.len().saturating_sub(1))?;
    // A crash or a full disk may have left half a line.
    line.extend((last != [b'\n']).then_some(b'\n'));
    serde_json::to_writer(&mut line, record)?;
    line.push(b'\n');
    file.write_all(&line)?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_line_costs_no_other_record() {
        let folder = tempfile::tempdir().unwrap();
        let records = [1, 2].map(|ms| AuditRecord::new(ms, "vouch", "a\nb".into(), "done"));
        append(folder.path(), &records[0]).unwrap();
        let mut file = File::options().append(true).open(folder.path().join(NAME)).unwrap();
        file.write_all(br#"{"time_ms":"#).unwrap();
        append(folder.path(), &records[1]).unwrap();
        assert_eq!(read_tail(folder.path()).unwrap(), records);
    }
}
