//! What clients sent and got back, as one JSON object a line.

pub mod command;
mod gaps;
mod owned_op;

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use gridlog_metadata::api::Outcome;
use gridlog_protocol::{ClientId, LogFormat, Seq};
use serde::{Deserialize, Serialize};

pub use gaps::{Gap, Gaps};
pub use owned_op::{OwnedOp, error_of, import_entries, may_move_a_directory, verb_of};

/// One attempt at one operation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The operation touches only volumes whose names begin with this, and only the records of
    /// this group touch them. So each group can be judged alone, and needs only one clock.
    pub group: String,
    /// Who made it. A caller waits for one attempt before it makes the next.
    pub caller: u32,
    /// Read before the request was sent, in microseconds since 1970. The clock never steps.
    pub invoked_us: u64,
    /// Read after the reply arrived.
    pub returned_us: u64,
    pub op: OwnedOp,
    /// Set when the caller chose the identity. All attempts under it are one command.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub identity: Option<(ClientId, Seq)>,
    pub reply: Reply,
    /// The log had at least this format before the request was sent. Release 0.2 did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format: Option<LogFormat>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    Answered(Outcome),
    /// For the reason given, this attempt had no effect and never will.
    Refused(String),
    /// For the reason given, the write may have happened once, or may yet.
    Unknown(String),
}

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("cannot use the history {0}: {1}")]
    Io(PathBuf, io::Error),
    #[error("line {1} of {0} is not a record ({2}); make histories with `gridlog history record`")]
    Malformed(PathBuf, usize, serde_json::Error),
}

pub fn save(path: &Path, records: &[Record]) -> Result<(), FileError> {
    let write = || {
        let mut file = BufWriter::new(File::create(path)?);
        for record in records {
            serde_json::to_writer(&mut file, record)?;
            file.write_all(b"\n")?;
        }
        file.flush()
    };
    write().map_err(|error| FileError::Io(path.into(), error))
}

pub fn load(path: &Path) -> Result<Vec<Record>, FileError> {
    let failed = |error| FileError::Io(path.into(), error);
    let lines = BufReader::new(File::open(path).map_err(failed)?).lines();
    let parse = |(line, number): (io::Result<String>, usize)| {
        serde_json::from_str(&line.map_err(failed)?)
            .map_err(|error| FileError::Malformed(path.into(), number, error))
    };
    lines.zip(1..).map(parse).collect()
}
