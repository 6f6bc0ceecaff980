//! The rules of log format 6 and earlier, where they differ from today's.
//!
//! - A plain `collect_set` turned overwrites off under a floor, and the floor ended with collection.
//! - A file that died in the millisecond in which a floor was raised from 0 was due at once.
//! - A revival stopped with its volume's memory.
//! - A compound write that lacked memory gave `no_space` even if its second leg had another answer.
//! - A volume could be exchanged with itself, and the exchange of any entry with itself ignored its tokens.
//! - A rename within a volume that passed the limits on placeholders gave `cross_volume`.

use gridlog_machine::{LogFormat, Moment};

#[inline]
pub fn governs(at: Moment) -> bool {
    at.format < LogFormat::V7
}
