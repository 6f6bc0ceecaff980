//! The manifest of a backup. Its other files are a checkpoint's, and slots as in a journal.

use gridlog_backup::Manifest;
use gridlog_protocol::codec;

pub fn fuzz(input: &[u8]) {
    if let Ok(manifest) = serde_json::from_slice::<Manifest>(input) {
        codec::encode(&manifest);
    }
}
