//! The file in which a folder keeps its [audit records](gridlog_protocol::audit_trail), as one JSON
//! object a line.

use std::env;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use gridlog_protocol::audit_trail::{AuditRecord, WRITE};

pub const NAME: &str = "audit.jsonl";
/// How much of the file's end is read. It has room for a thousand of the longest records.
const TAIL_BYTES: u64 = 2 << 20;

/// The latest records. It skips lines that are torn or damaged.
pub fn read_tail(folder: &Path) -> io::Result<Vec<AuditRecord>> {
    let (mut file, mut tail) = (File::open(folder.join(NAME))?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(TAIL_BYTES)))?;
    file.read_to_end(&mut tail)?;
    Ok(tail.split(|&byte| byte == b'\n').flat_map(serde_json::from_slice).collect())
}

/// All the records, for a folder of certificates, whose file is small.
pub fn read_all(folder: &Path) -> io::Result<Vec<AuditRecord>> {
    let file = std::fs::read(folder.join(NAME))?;
    Ok(file.split(|&byte| byte == b'\n').flat_map(serde_json::from_slice).collect())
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
    // Writes may come in hundreds, and their syncs would delay those of the votes.
    if record.order == WRITE { Ok(()) } else { file.sync_data() }
}

/// Records what a command has done to `folder` without the cluster, under the name of its user.
pub fn append_local(folder: &Path, order: &str, detail: String) -> io::Result<()> {
    let name = env::var("SUDO_USER").or_else(|_| env::var("USER")).unwrap_or_default();
    let by = format!("{name} (uid {})", rustix::process::getuid().as_raw()).trim_start().into();
    let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    append(folder, &AuditRecord { by, ..AuditRecord::new(now_ms, order, detail, "done") })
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
