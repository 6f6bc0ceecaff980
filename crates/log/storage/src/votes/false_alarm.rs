//! Recognising a log that is recorded as damaged only because a segment's file was short.
//!
//! Release 0.2.0 could begin a segment whose size was not durable, and took the short file for damage
//! after a reboot. It then began another segment, whose head says that the log is not whole. While
//! both segments are there, that verdict can be checked again.

use std::io;

use gridlog_protocol::wire::vote::VoteHeader;

use super::ledger::Summary;
use super::scan::Opened;
use super::segment::Manifest;
use crate::Fs;

/// What the log held before the verdict. It is whole if it still has all of this.
pub struct FalseAlarm {
    /// The segments that the short one's head lists.
    pub older: Vec<Manifest>,
    /// The short segment's votes, including those beyond its mark.
    pub votes: Vec<VoteHeader>,
}

impl FalseAlarm {
    /// Looks for a short but sound segment, of a whole log, just before the `newest`.
    pub fn find<F: Fs>(
        opened: &[Opened<F>],
        newest: u64,
        buffer: &mut Vec<u8>,
    ) -> io::Result<Option<FalseAlarm>> {
        let [.., short, Opened { head: Some(verdict), .. }] = opened else { return Ok(None) };
        let Some(head) = &short.head else { return Ok(None) };
        if verdict.summary.whole || head.number + 1 != newest || !short.is_short() {
            return Ok(None);
        }
        let scan = short.scan(u64::MAX, buffer)?;
        let before = scan.summary(head);
        // An earlier copy of the file, put back since the verdict, would reach its own marks too.
        let is_as_judged = |it: &Manifest| {
            (it.number, it.salt, it.end) == (short.number, short.salt, scan.synced_end)
        };
        let is_false = scan.reaches_its_mark()
            && verdict.older.iter().any(is_as_judged)
            && before.whole
            && verdict.summary == Summary { whole: false, heir: None, ..before };
        let votes = scan.records.iter().filter_map(|(_, record)| record.vote());
        Ok(is_false.then(|| FalseAlarm { older: head.older.clone(), votes: votes.collect() }))
    }
}
