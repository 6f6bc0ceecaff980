//! What to tell a person about an operation that has failed.

use gridlog_metadata::api::{self, Op};
use gridlog_protocol::codec;
use gridlog_protocol::wire::frontend::MAX_COMMAND_BYTES;

use crate::{Error, Failure};

const STOP_COLLECTING: &str = "if it collects dead files, turn that off first";

impl Error {
    /// Its text, with the cause that `op` shows. For `invalid` it says what was wrong.
    pub fn explain(self, op: Op<'_>) -> String {
        match self {
            Error::Rejected(api::Error::Invalid) => op.why_invalid(),
            Error::Rejected(error) => why_refused(error, op).unwrap_or_else(|| self.to_string()),
            Error::Failed(Failure::Invalid) => match codec::encode(&op).len() {
                bytes if bytes > MAX_COMMAND_BYTES => {
                    format!("the request takes {bytes} bytes, and may take 256 KiB")
                }
                _ => format!("{self}; a `seq` counts from 1, and a `floor` is at most its `seq`"),
            },
            _ => self.to_string(),
        }
    }
}

/// What stands in the way of a write that would destroy more than it names.
fn why_refused(error: api::Error, op: Op<'_>) -> Option<String> {
    Some(match (error, op.general()) {
        (api::Error::NotEmpty, Op::RemoveAll { .. }) => format!(
            "if the volume keeps a trash, only a permanent delete removes it whole; {STOP_COLLECTING}"
        ),
        (api::Error::NotEmpty, Op::Remove { path, .. }) if path.rfind('/') == Some(0) => {
            format!("{error}, or its trash is not; {STOP_COLLECTING}")
        }
        (api::Error::NotEmpty, Op::CollectSet { .. }) => {
            "deleted files have yet to be collected: set the trash's term to 0, collect, and try \
             again; or force it, which leaves their contents in the store"
                .into()
        }
        (api::Error::LeaseHeld, Op::RemoveAll { .. }) => {
            "it or a file below it is leased: give the token, wait for the lease to end, or break \
             the leases below it"
                .into()
        }
        _ => return None,
    })
}
