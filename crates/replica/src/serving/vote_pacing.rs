//! Paces a tenant's large votes while other tenants are active.
//!
//! A batcher charges for a transaction by its command, and cannot know what the votes will carry. A
//! rename of a few bytes may put a whole directory through the log, and have it rebuilt on a lane that
//! others share. So the replica charges for each large vote, and holds back those of a tenant that is
//! in debt. They need no queue, since any vote that is missing from the log is
//! [repeated](super::submit). A transaction that waits holds only its own locks, and may time out.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_execution::{Submission, VoteCharge};
use gridlog_protocol::{Context, Note, Principal, Time};

/// The rate for one tenant on one shard. It takes about a tenth of a lane to commit so much.
const BYTES_PER_SECOND: f64 = 4e6;
/// A tenant may be this far ahead of its rate. It is longer than the time between repeats.
const BURST: Duration = Duration::from_millis(100);
/// Other tenants wait for a vote to be committed in one piece, so bytes beyond this many count more.
const LONG_VOTE_BYTES: usize = 16 << 10;
const LONG_VOTE_SURCHARGE: usize = 3;

/// Any replica of a shard may submit a vote, so each goes by the log, which they all see. It also
/// counts what it submits itself, since that takes a while to get there.
#[derive(Default)]
pub(crate) struct VotePacer {
    logged: Debts,
    submitted: Debts,
}

/// When each tenant's votes will have been paid for.
#[derive(Default)]
struct Debts(BTreeMap<Principal, Time>);

impl VotePacer {
    pub fn on_logged(&mut self, charges: &[VoteCharge], now: Time) {
        charges.iter().for_each(|&charge| self.logged.add(charge, now));
    }

    /// Removes the votes that must wait, and charges for the others.
    pub fn hold_back(&mut self, records: &mut Vec<Submission>, cx: &mut Context) {
        records.retain(|record| {
            let Some(charge) = record.large_vote() else { return true };
            let debt = |debts: &Debts| debts.of(charge.tenant, cx.now);
            if debt(&self.logged).max(debt(&self.submitted)) >= BURST {
                cx.note(Note::TenantsHeldBack);
                return false;
            }
            self.submitted.add(charge, cx.now);
            true
        });
    }
}

impl Debts {
    fn of(&self, tenant: Principal, now: Time) -> Duration {
        self.0.get(&tenant).map_or(Duration::ZERO, |paid_at| paid_at.since(now))
    }

    fn add(&mut self, VoteCharge { tenant, bytes }: VoteCharge, now: Time) {
        let charged = bytes + LONG_VOTE_SURCHARGE * bytes.saturating_sub(LONG_VOTE_BYTES);
        let debt =
            self.of(tenant, now) + Duration::from_secs_f64(charged as f64 / BYTES_PER_SECOND);
        if self.0.insert(tenant, now + debt).is_none() {
            self.0.retain(|_, paid_at| *paid_at > now);
        }
    }
}
