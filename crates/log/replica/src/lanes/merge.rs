//! Merges the lanes' outcomes of a round into one.

use std::collections::BTreeMap;

use gridlog_execution::measurement::Measurement;
use gridlog_protocol::NodeId;
use gridlog_protocol::wire::message::Replies;
use gridlog_protocol::wire::status::StateHash;

use crate::job::Outcome;

/// Replies are merged into messages of up to about this size. Beyond it, copying costs more than
/// another message does.
const MESSAGE_BYTES: usize = 4 << 10;

/// Combines one outcome from each lane. Small replies to the same unbatcher are joined, so that
/// more lanes do not mean more messages.
pub(crate) fn merge(parts: Vec<Outcome>) -> Outcome {
    let lanes = parts.len();
    let mut whole = Outcome::default();
    let mut replies = BTreeMap::<NodeId, Vec<Replies>>::new();
    let (mut state_hashes, mut measurements) = (Vec::new(), Vec::new());
    for mut part in parts {
        part.replies.into_iter().for_each(|(to, some)| replies.entry(to).or_default().push(some));
        state_hashes.extend(part.state_hashes);
        whole.submissions.extend(part.submissions);
        whole.late_submissions.extend(part.late_submissions);
        whole.vote_charges.extend(part.vote_charges);
        whole.has_unsettled |= part.has_unsettled;
        measurements.extend(part.measurement);
        whole.charges.add(part.charges);
        whole.requests.take_from(&mut part.requests);
        whole.samples.extend(part.samples);
        whole.alteration = whole.alteration.or(part.alteration);
        whole.pending_imports.began = part.pending_imports.began;
        whole.pending_imports.has_pending |= part.pending_imports.has_pending;
        whole.pending_imports.is_lacking |= part.pending_imports.is_lacking;
    }
    for (unbatcher, replies) in replies {
        whole.replies.extend(join(replies).into_iter().map(|message| (unbatcher, message)));
    }
    assert!([0, lanes].contains(&measurements.len()), "all lanes measure in the same rounds");
    whole.measurement = measurements.into_iter().reduce(add_measurements);
    state_hashes.sort_by_key(|state_hash| state_hash.slot);
    // A lane takes no hash while one of its snapshots is ahead of the slot being applied. A hash is
    // usable only if every lane contributed to it.
    let complete =
        state_hashes.chunk_by(|a, b| a.slot == b.slot).filter(|parts| parts.len() == lanes);
    whole.state_hashes = complete.map(StateHash::sum).collect();
    whole
}

fn add_measurements(mut sum: Measurement, part: Measurement) -> Measurement {
    sum.usage.state_bytes += part.usage.state_bytes;
    sum.reserved_bytes += part.reserved_bytes;
    sum.usage.accounts.extend(part.usage.accounts);
    sum.clients.add(*part.clients);
    sum
}

fn join(parts: Vec<Replies>) -> Vec<Replies> {
    let mut bytes = 0;
    let groups = parts.chunk_by(|previous, _| {
        bytes += previous.bytes.len();
        let fits = bytes < MESSAGE_BYTES;
        bytes = if fits { bytes } else { 0 };
        fits
    });
    let concatenate = |group: &[Replies]| Replies {
        runs: group.iter().map(|part| &part.runs[..]).collect::<Vec<_>>().concat(),
        bytes: match group {
            [only] => only.bytes.clone(),
            _ => group.iter().map(|part| &part.bytes[..]).collect::<Vec<_>>().concat().into(),
        },
    };
    groups.map(concatenate).collect()
}
