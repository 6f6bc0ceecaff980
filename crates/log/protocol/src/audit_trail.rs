//! The record of the orders that a node has been given, and of what came of them.
//!
//! It is not in the log, because orders such as a vouch are given just when no log runs.

use std::collections::{BTreeMap, VecDeque};

use gridlog_machine::parts::LabelCalls;
use serde::{Deserialize, Serialize};
use strum::VariantArray;

use crate::access::Rights;
use crate::wire::frontend::{Admin, Response};
use crate::{ClientId, ConnId, Context, Membership, Principal, Route, Seq, Setting, Tag};

/// How many records a node keeps at hand. Its file has them all.
pub const RECENT_RECORDS: usize = 1000;
/// The [`AuditRecord::order`] of a backup that has finished.
pub const BACKUP: &str = "backup";
/// The [`AuditRecord::order`] of a write that the state machine wants recorded.
pub const WRITE: &str = "write";
/// A program can send such writes as fast as any others, and must not fill the disk with records.
/// Those that may destroy data are not counted, and are always recorded.
const MOST_WRITES_AN_HOUR: u32 = 500;
/// The bound for each tenant's writes that may destroy data. A tenant must not fill the disk either.
const MOST_OF_A_TENANT_AN_HOUR: u32 = 10_000;
/// Beyond a bound, each tenant gets one record for all its writes of this long.
const SUMMARY_MS: u64 = 10_000;
const HOUR_MS: u64 = 3_600_000;
const LONGEST_DETAIL_BYTES: usize = 1000;
/// A backup asks many questions on one connection, and only the first is recorded.
const REMEMBERED_COPIERS: usize = 64;
const REMEMBERED_WRITES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    /// By the node's clock, since 1970.
    pub time_ms: u64,
    /// The name in the certificate of whoever gave the order, or empty if there is none.
    pub by: String,
    pub order: String,
    pub detail: String,
    /// `asked`, `done`, `in doubt`, or `refused: ` and the reason.
    pub outcome: String,
}

/// Who has sent a write, under which number, and what it does.
type WriteId = (Principal, ClientId, Seq, String);

/// Which hourly bound a write's record counts against.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Bound {
    Harmless,
    OfTenant(Principal),
}

/// A tenant's writes that were beyond their bound, and have no record yet.
struct Summary {
    count: u64,
    since_ms: u64,
    /// What all their details begin with.
    common: String,
    last: String,
}

#[derive(Default)]
pub struct AuditTrail {
    /// Records for the driver to take. It fills in the name, saves them and adds them to `recent`.
    pub unsaved: Vec<(Principal, AuditRecord)>,
    pub recent: VecDeque<AuditRecord>,
    unanswered: BTreeMap<(ConnId, Tag), (Principal, AuditRecord)>,
    copiers: VecDeque<ConnId>,
    pub labels: Option<LabelCalls>,
    /// An hour since 1970, and how many writes have been recorded in it against each bound.
    writes: (u64, BTreeMap<Bound, u32>),
    summaries: BTreeMap<(Principal, Bound), Summary>,
    /// The latest writes, so that a client's resends are not recorded again.
    latest_writes: VecDeque<WriteId>,
}

impl AuditRecord {
    pub fn new(time_ms: u64, order: &str, mut detail: String, outcome: &str) -> AuditRecord {
        detail.truncate(detail.floor_char_boundary(LONGEST_DETAIL_BYTES));
        AuditRecord {
            time_ms,
            by: String::new(),
            order: order.into(),
            detail,
            outcome: outcome.into(),
        }
    }
}

impl AuditTrail {
    #[cold]
    fn is_resend(&mut self, write: WriteId) -> bool {
        let is_known = self.latest_writes.contains(&write);
        if !is_known {
            self.latest_writes.truncate(REMEMBERED_WRITES - 1);
            self.latest_writes.push_front(write);
        }
        is_known
    }

    #[cold]
    fn add_write(&mut self, by: Principal, mut record: AuditRecord, bound: Bound) {
        let hour = record.time_ms / HOUR_MS;
        if self.writes.0 != hour {
            self.writes = (hour, BTreeMap::new());
        }
        let (most, notice) = match bound {
            Bound::Harmless => (
                MOST_WRITES_AN_HOUR,
                "; further writes in this hour are only summarized, unless they may destroy data",
            ),
            Bound::OfTenant(_) => (
                MOST_OF_A_TENANT_AN_HOUR,
                "; further writes of this client in this hour are only summarized",
            ),
        };
        let count = self.writes.1.entry(bound).or_default();
        if *count < most {
            *count += 1;
            if *count == most {
                record.outcome += notice;
            }
            return self.unsaved.push((by, record));
        }
        let AuditRecord { time_ms: since_ms, detail, .. } = record;
        let first = || Summary { count: 0, since_ms, common: detail.clone(), last: String::new() };
        let summary = self.summaries.entry((by, bound)).or_insert_with(first);
        let same = summary.common.bytes().zip(detail.bytes()).take_while(|(a, b)| a == b).count();
        summary.common.truncate(summary.common.floor_char_boundary(same));
        (summary.count, summary.last) = (summary.count + 1, detail);
    }

    /// Records the summaries that are due, or all of them if the node `is_stopping`.
    #[inline]
    pub fn summarize(&mut self, now_ms: u64, is_stopping: bool) {
        let is_due = |it: &Summary| is_stopping || now_ms.abs_diff(it.since_ms) >= SUMMARY_MS;
        for ((by, _), summary) in self.summaries.extract_if(.., |_, it| is_due(it)) {
            let Summary { count, common, last, .. } = summary;
            let detail = match count {
                1 => last,
                _ => format!("{count} writes that begin `{common}`, the last of which is `{last}`"),
            };
            self.unsaved.push((by, AuditRecord::new(now_ms, WRITE, detail, "asked")));
        }
    }
}

impl Context {
    /// Records an order that changes the cluster or copies its data.
    pub(crate) fn audit_order(&mut self, asker: (ConnId, Tag), by: Principal, order: &Admin) {
        let (trail, me) = (&mut self.audit_trail, self.membership.name_of(self.me));
        let (order, detail, outcome) = match order {
            Admin::Reconfigure(next) => {
                ("change", describe_change(&self.membership, next), "asked")
            }
            Admin::Vouch => ("vouch", me.to_string(), "asked"),
            Admin::VouchForOnlyCopy => ("vouch", format!("{me} --only-copy"), "asked"),
            Admin::VouchNeverReplaced => ("vouch", format!("{me} --never-replaced"), "asked"),
            Admin::BackupFinished(detail) => (BACKUP, detail.clone(), "done"),
            Admin::AskReplica(_) if !trail.copiers.contains(&asker.0) => {
                trail.copiers.truncate(REMEMBERED_COPIERS - 1);
                trail.copiers.push_front(asker.0);
                ("copy", format!("open the files of {me}"), "done")
            }
            _ => return,
        };
        let record = (by, AuditRecord::new(self.wall_ms, order, detail, outcome));
        trail.unanswered.extend((outcome == "asked").then(|| (asker, record.clone())));
        trail.unsaved.push(record);
    }

    /// Records a write that the state machine wants recorded. Its result does not pass this node.
    #[inline]
    pub(crate) fn audit_write(
        &mut self,
        (by, rights): (Principal, &Rights),
        (client, seq): (ClientId, Seq),
        route: &Route,
        command: &[u8],
    ) {
        let gate = self.gate();
        let trail = &mut self.audit_trail;
        let Some(labels) = &trail.labels else { return };
        let Some(detail) = (labels.audited)(command) else { return };
        let record = AuditRecord::new(self.wall_ms, WRITE, detail, "asked");
        // Behind a gateway, only the command shows that its sender must be an administrator.
        let is_of_admin = *rights == Rights::Admin || !gate(None, route, command);
        match (labels.destroys)(command) {
            _ if trail.is_resend((by, client, seq, record.detail.clone())) => {}
            true if is_of_admin => trail.unsaved.push((by, record)),
            true => trail.add_write(by, record, Bound::OfTenant(by)),
            false => trail.add_write(by, record, Bound::Harmless),
        }
    }

    /// Records the outcome, if this response ends an order that has been recorded.
    pub(crate) fn audit_answer(&mut self, conn: ConnId, response: &Response) {
        let (tag, outcome) = match response {
            Response::Done { tag, outcome: Ok(()) } => (tag, "done".into()),
            Response::Done { tag, outcome: Err(why) } => (tag, format!("refused: {why}")),
            Response::InDoubt { tag } => (tag, "in doubt".into()),
            _ => return,
        };
        let trail = &mut self.audit_trail;
        if let Some(asked) = trail.unanswered.remove(&(conn, *tag)) {
            // An order that is answered at once needs only one record.
            trail.unsaved.pop_if(|last| *last == asked);
            trail
                .unsaved
                .push((asked.0, AuditRecord { time_ms: self.wall_ms, outcome, ..asked.1 }));
        }
    }
}

/// What differs between two memberships, for people.
pub fn describe_change(now: &Membership, next: &Membership) -> String {
    let mut parts = Vec::new();
    parts.extend((next.format != now.format).then(|| format!("log format {}", next.format)));
    for &setting in Setting::VARIANTS {
        let value = next.settings.get(setting);
        let describe = || format!("{setting} {}", setting.describe().unit.format(value));
        parts.extend((value != now.settings.get(setting)).then(describe));
    }
    for (id, member) in next.nodes.iter().filter(|&(id, it)| now.nodes.get(id) != Some(it)) {
        let is_same = now.nodes.get(id).is_some_and(|was| was.roles == member.roles);
        let verb = if is_same { "move" } else { "add" };
        let place = format!("{} {}", member.address, member.zone);
        parts.push(format!("{verb} {} at {}", member.name, place.trim_end()));
    }
    let removed = now.nodes.iter().filter(|(id, _)| !next.nodes.contains_key(id));
    parts.extend(removed.map(|(_, member)| format!("remove {}", member.name)));
    let grid = &next.grid;
    if (&grid.columns, grid.write_quorum) != (&now.grid.columns, now.grid.write_quorum) {
        let seated = Vec::from_iter(grid.acceptors().map(|node| next.name_of(node))).join(" ");
        let (rows, columns, quorum) = (grid.rows(), grid.columns.len(), grid.write_quorum);
        parts.push(format!("grid {rows}x{columns} of {seated}, write quorum {quorum}"));
    }
    if next.placement != now.placement {
        let step = match next.placement.target {
            Some(_) => "begin",
            None if next.placement.map == now.placement.map => "cancel",
            None => "finish",
        };
        parts.push(format!("{step} a move between shards"));
    }
    if next.healing.delays != now.healing.delays {
        parts.push(next.healing.delays.map_or("healing off".into(), |it| {
            format!("healing after {} and {} ms", it.absence_ms, it.rebuild_ms)
        }));
    }
    if parts.is_empty() {
        parts.push("another change".into());
    }
    format!("epoch {}: {}", next.epoch, parts.join("; "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_a_resend_only_under_the_same_number_and_with_the_same_effect() {
        let mut trail = AuditTrail::default();
        let resends = [(1, "a"), (2, "a"), (1, "b"), (1, "a")].map(|(seq, detail)| {
            trail.is_resend((Principal(0), ClientId::default(), Seq(seq), detail.into()))
        });
        assert_eq!(resends, [false, false, false, true]);
    }

    #[test]
    fn a_flood_of_writes_leaves_a_bounded_record_that_says_so() {
        let mut trail = AuditTrail::default();
        for time_ms in (0..2000).chain([HOUR_MS]) {
            let record = AuditRecord::new(time_ms, WRITE, "x".into(), "asked");
            trail.add_write(Principal(0), record, Bound::Harmless);
        }
        let [.., (_, last), (_, next_hour)] = &trail.unsaved[..] else { panic!("too few") };
        assert_eq!(trail.unsaved.len(), MOST_WRITES_AN_HOUR as usize + 1);
        assert!(last.outcome.contains("only summarized"));
        assert_eq!((next_hour.time_ms, &*next_hour.outcome), (HOUR_MS, "asked"));
    }

    #[test]
    fn a_tenant_cannot_hide_a_delete_behind_a_flood_of_others() {
        let (mut trail, by) = (AuditTrail::default(), Principal(2));
        let delete = |trail: &mut AuditTrail, time_ms, path: &str| {
            let record = AuditRecord::new(time_ms, WRITE, format!("delete {path}"), "asked");
            trail.add_write(by, record, Bound::OfTenant(by));
            trail.summarize(time_ms, false);
        };
        (0..MOST_OF_A_TENANT_AN_HOUR).for_each(|_| delete(&mut trail, 0, "/shop/noise"));
        trail.unsaved.clear();
        for (time_ms, path) in [(1, "/shop/é"), (2, "/shop/è"), (1 + SUMMARY_MS, "/shop/books")] {
            delete(&mut trail, time_ms, path);
        }
        delete(&mut trail, 2 * SUMMARY_MS, "/shop/last");
        trail.summarize(2 * SUMMARY_MS, true);
        let details = Vec::from_iter(trail.unsaved.iter().map(|(_, it)| it.detail.as_str()));
        let summary =
            "3 writes that begin `delete /shop/`, the last of which is `delete /shop/books`";
        assert_eq!(details, [summary, "delete /shop/last"]);
    }

    #[test]
    fn a_tenants_flood_is_bounded_and_hides_nothing_of_another() {
        let (mut trail, most) = (AuditTrail::default(), MOST_OF_A_TENANT_AN_HOUR as usize);
        for by in std::iter::repeat_n(Principal(2), 2 * most).chain([Principal(4)]) {
            let record = AuditRecord::new(0, WRITE, "x".into(), "asked");
            trail.add_write(by, record, Bound::OfTenant(by));
        }
        let [.., (_, last), (other, its)] = &trail.unsaved[..] else { panic!("too few") };
        assert_eq!((trail.unsaved.len(), *other, &*its.outcome), (most + 1, Principal(4), "asked"));
        assert!(last.outcome.contains("further writes of this client"));
    }
}
