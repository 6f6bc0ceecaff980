//! Paces a tenant's large votes while other tenants are active.
//!
//! A batcher charges for a transaction by its command, and cannot know what the votes will carry. A
//! rename of a few bytes may put a whole directory through the log, and have it rebuilt on a lane that
//! others share. So the replica charges for a vote when it submits it, and holds back the large votes
//! of a tenant that is in debt. They need no queue, since any vote that is missing from the log is
//! [repeated](super::submit). A transaction that waits holds only its own locks, and may time out.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_execution::Submission;
use gridlog_protocol::{Context, Note, Principal, Time};

/// The rate for one tenant on one shard. It takes about a tenth of a lane to commit so much.
const BYTES_PER_SECOND: f64 = 4e6;
/// A tenant may be this far ahead of its rate. It is longer than the time between repeats.
const BURST: Duration = Duration::from_millis(100);
/// Other tenants wait for a vote to be committed in one piece, so bytes beyond this many count more.
const LONG_VOTE_BYTES: usize = 16 << 10;
const LONG_VOTE_SURCHARGE: usize = 3;

#[derive(Default)]
pub(crate) struct VotePacer {
    /// When the votes that this replica has submitted for each tenant will have been paid for.
    paid_at: BTreeMap<Principal, Time>,
}

impl VotePacer {
    /// Removes the votes that must wait, and charges for the others. The shard's `replicas` all submit
    /// votes, so each has an equal part of the rate.
    pub fn hold_back(&mut self, records: &mut Vec<Submission>, replicas: usize, cx: &mut Context) {
        self.paid_at.retain(|_, paid_at| *paid_at > cx.now);
        records.retain(|record| {
            let Some((tenant, bytes)) = record.large_vote() else { return true };
            let paid_at = self.paid_at.entry(tenant).or_insert(cx.now);
            if paid_at.since(cx.now) >= BURST {
                cx.note(Note::TenantsHeldBack);
                return false;
            }
            let charged = bytes + LONG_VOTE_SURCHARGE * bytes.saturating_sub(LONG_VOTE_BYTES);
            let seconds = (charged * replicas) as f64 / BYTES_PER_SECOND;
            *paid_at = *paid_at + Duration::from_secs_f64(seconds);
            true
        });
    }
}
