//! Saves the pulses that a node has seen, so that its next process can tell a peer of a revert.
//!
//! Nothing waits for this, not even the node's end. So it has a thread of its own, which may hang on its disk.

use std::sync::mpsc::{self, SyncSender};
use std::{io, thread};

use gridlog_protocol::pulses::Seen;
use gridlog_storage::DataDir;

pub struct PulseSaver(SyncSender<Seen>);

impl PulseSaver {
    pub fn spawn(dir: &DataDir) -> io::Result<PulseSaver> {
        let (sender, queue) = mpsc::sync_channel(1);
        let Ok(save) = dir.pulse_saver().inspect_err(warn) else { return Ok(PulseSaver(sender)) };
        thread::Builder::new().name("pulses".into()).spawn(move || {
            let mut has_failed = false;
            for seen in queue {
                let outcome = save(&seen);
                if let (Err(error), false) = (&outcome, has_failed) {
                    warn(error);
                }
                has_failed = outcome.is_err();
            }
        })?;
        Ok(PulseSaver(sender))
    }

    /// Passes them over while the disk is behind.
    pub fn offer(&self, seen: Seen) {
        if !seen.is_empty() {
            _ = self.0.try_send(seen);
        }
    }
}

fn warn(error: &io::Error) {
    tracing::warn!(%error, "could not save the peers' pulses");
}
