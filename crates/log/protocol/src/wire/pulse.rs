//! What lets a server find out that it has gone back in time.

use serde::{Deserialize, Serialize};

use crate::Incarnation;

/// How far one process has come in its exchanges with one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse {
    pub incarnation: Incarnation,
    /// It rises each time that the peer echoes it.
    pub count: u64,
}
