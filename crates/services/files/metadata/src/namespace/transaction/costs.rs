//! What a transaction and its votes take in memory and work, for the log to charge and pace.

use gridlog_machine::{Payload, codec};

use super::file_move::ShortVote;
use super::votes::{Fact, STEP_FOOTPRINT_BYTES, facts};
use crate::search::count_slashes;

/// The first bytes of [`Fact::Payload`] and [`Fact::Report`].
const PAYLOAD: u8 = 16;
const REPORT: u8 = 23;

/// Votes and reservations have a few numbers for each split directory on a path, whose name may take
/// only two bytes of the command. Counting slashes is quicker than decoding it, and never gives less.
pub fn extra_footprint(command: &[u8]) -> usize {
    const BYTES_PER_NAME: usize = 160;
    /// What every participant counts for covers so many.
    const FREE_NAMES: usize = 16;
    let names = count_slashes(command);
    let for_names =
        names.min(crate::api::MAX_SPLIT_DEPTH).saturating_sub(FREE_NAMES) * BYTES_PER_NAME;
    for_names + crate::api::txn_steps_in(command) * STEP_FOOTPRINT_BYTES
}

pub fn extra_work(vote: &[u8]) -> usize {
    let work = before_report(vote).map(|fact| if let Fact::Work(bytes) = fact { bytes } else { 0 });
    work.fold(0, usize::saturating_add).min(u32::MAX as usize)
}

pub fn payload_of(vote: &[u8]) -> Payload {
    let mut rest = vote;
    let first = (vote.first() == Some(&PAYLOAD)).then(|| codec::take(&mut rest));
    let Some(Ok(Fact::Payload { growth_bytes, reader })) = first else {
        let claimed = before_report(vote).map(|fact| match fact {
            Fact::Claim { growth_bytes } | Fact::LargeEntry(growth_bytes) => growth_bytes,
            _ => 0,
        });
        return Payload { growth_bytes: claimed.fold(0, u64::saturating_add), private: None };
    };
    Payload { growth_bytes, private: reader.map(|reader| (reader, vote.len() - rest.len())) }
}

/// The facts of one of this partition's own votes, as far as any can state work or growth. A report is dear to decode.
fn before_report(mut vote: &[u8]) -> impl Iterator<Item = Fact<'_>> {
    std::iter::from_fn(move || match vote {
        [] => None,
        [REPORT, ..] => {
            let is_cost =
                |fact| matches!(fact, Fact::Work(_) | Fact::Claim { .. } | Fact::LargeEntry(_));
            debug_assert!(!facts(vote).any(is_cost), "no cost is stated after a report");
            None
        }
        _ if ShortVote::parse(vote).is_some() => None,
        _ => codec::take(&mut vote).ok(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::namespace::transaction::compound::Report;

    #[test]
    fn a_payload_and_a_report_are_known_by_their_first_bytes() {
        let first = |fact: Fact<'_>| codec::encode(&fact)[0];
        assert_eq!(first(Fact::Payload { growth_bytes: 0, reader: None }), PAYLOAD);
        assert_eq!(first(Fact::Report(Report::default())), REPORT);
    }
}
