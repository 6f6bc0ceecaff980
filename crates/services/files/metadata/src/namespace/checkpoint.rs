//! A partition as a stream of bytes.
//!
//! ```text
//! checkpoint = preamble? │ the store's checkpoint
//! preamble   = TAG │ length: u64 │ the layout, reservations, counts and history │ (additions │ (pauses │ true?)?)? │ checksum: u64
//! ```
//!
//! A partition that has none of those writes no preamble. So its checkpoint is just what release 0.1 wrote.

use std::collections::BTreeSet;
use std::hint::black_box;
use std::io::{self, BufRead, Read, Write};

use gridlog_machine::checked::Checked;
use gridlog_machine::{PartitionId, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Namespace;
use super::departures::Departures;
use super::quota::{Counts, Pending};
use super::spread::SpreadHistory;
use super::trash::Disposal;
use crate::layout::Row;
use crate::store::{EntryId, Store, altered};

/// It differs from the first byte of a store's checkpoint.
const TAG: u8 = 2;

#[derive(Default, Serialize, Deserialize)]
struct Preamble {
    /// Parents come before their children.
    rows: Vec<Row>,
    pending: Pending,
    counts: Counts,
    spread_history: Checked<SpreadHistory>,
    disputed: Checked<BTreeSet<String>>,
    /// Only format 5 sets it. It is encoded last, if it is set.
    #[serde(skip)]
    has_repaired_trash_flags: bool,
}

/// What format 4 added.
type Additions = (Checked<Disposal>, Checked<Departures>);

/// The preamble is summed, audited, written and summed again, so no altered bit is written unreported.
pub fn write(namespace: Namespace, to: &mut dyn Write) -> io::Result<()> {
    let preamble = encode_preamble(&namespace).map(|bytes| (xxh3_64(&bytes), bytes));
    namespace.audit_all_but_store().map_err(altered)?;
    if let Some((checksum, bytes)) = preamble {
        to.write_all(&[TAG])?;
        to.write_all(&(bytes.len() as u64).to_le_bytes())?;
        to.write_all(&bytes)?;
        to.write_all(&checksum.to_le_bytes())?;
        if xxh3_64(black_box(&bytes)) != checksum {
            return Err(altered("its layout changed while it was written"));
        }
    }
    namespace.store.into_checkpoint(to)
}

fn encode_preamble(namespace: &Namespace) -> Option<Vec<u8>> {
    let Namespace {
        partition: _,
        copy_of_partition: _,
        store: _,
        layout,
        pending,
        mut counts,
        spread_history,
        disputed,
        disposal,
        departures,
        has_repaired_trash_flags,
        last_write: _,
    } = namespace.clone();
    // Without a layout there is nothing to repair, so a second repair changes nothing.
    let is_repaired = *has_repaired_trash_flags && !layout.is_empty();
    let pauses =
        Some(std::mem::take(&mut counts.pauses)).filter(|it| !it.is_empty() || is_repaired);
    let additions =
        Some((disposal, departures)).filter(|it| *it != Additions::default() || pauses.is_some());
    if layout.is_empty()
        && pending.is_empty()
        && spread_history.is_empty()
        && disputed.is_empty()
        && additions.is_none()
    {
        return None;
    }
    let rows = layout.below(EntryId::ROOT).map(|directory| directory.row.clone()).collect();
    let has_repaired_trash_flags = is_repaired;
    let preamble =
        Preamble { rows, pending, counts, spread_history, disputed, has_repaired_trash_flags };
    let mut bytes = codec::encode(&preamble);
    additions.inspect(|it| codec::append(it, &mut bytes));
    pauses.inspect(|it| codec::append(it, &mut bytes));
    if is_repaired {
        codec::append(&true, &mut bytes);
    }
    Some(bytes)
}

pub fn read(partition: PartitionId, from: &mut dyn BufRead) -> io::Result<Namespace> {
    let has_preamble = from.fill_buf()?.first() == Some(&TAG);
    let (preamble, (disposal, departures)) =
        if has_preamble { read_preamble(from)? } else { Default::default() };
    let Preamble { rows, pending, counts, spread_history, disputed, has_repaired_trash_flags } =
        preamble;
    let (layout, store) = (rows.into_iter().collect(), Store::restore(from)?);
    Ok(Namespace {
        partition,
        copy_of_partition: partition,
        store,
        layout,
        pending,
        counts,
        spread_history,
        disputed,
        disposal,
        departures,
        has_repaired_trash_flags: Checked::new(has_repaired_trash_flags),
        last_write: Default::default(),
    })
}

fn read_preamble(from: &mut dyn BufRead) -> io::Result<(Preamble, Additions)> {
    from.consume(size_of_val(&TAG));
    let (length, mut bytes) = (read_u64(from)?, Vec::new());
    from.take(length).read_to_end(&mut bytes)?;
    let is_intact = read_u64(from)? == xxh3_64(&bytes);
    is_intact.then(|| decode_preamble(&bytes).ok()).flatten().ok_or_else(|| {
        io::Error::new(
            io::ErrorKind::InvalidData,
            "cannot restore a namespace: its layout is damaged",
        )
    })
}

fn decode_preamble(mut bytes: &[u8]) -> Result<(Preamble, Additions), codec::Malformed> {
    let mut preamble: Preamble = codec::take(&mut bytes)?;
    let additions = if bytes.is_empty() { Additions::default() } else { codec::take(&mut bytes)? };
    if !bytes.is_empty() {
        preamble.counts.pauses = codec::take(&mut bytes)?;
    }
    if !bytes.is_empty() {
        preamble.has_repaired_trash_flags = codec::decode(bytes)?;
    }
    Ok((preamble, additions))
}

fn read_u64(from: &mut dyn BufRead) -> io::Result<u64> {
    let mut bytes = [0; 8];
    from.read_exact(&mut bytes).map(|()| u64::from_le_bytes(bytes))
}
