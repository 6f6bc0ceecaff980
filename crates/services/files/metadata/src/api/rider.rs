//! Options that were added when the layout of [`Options`] could not change.
//!
//! A replica refuses a field that its format lacks, and a client does not know the format. But every format takes a
//! `most_carried_bytes` above the greatest for the default. So these travel as such values, and only this file knows it.

use super::{MAX_CARRIED_BYTES, Options};

/// The upper half of a value whose lower half is a depth.
const LOCK_DEPTH: u32 = 0xfffe;
const STAND_IN: u32 = 0xffff_ff05;
const READS_FORGOTTEN: u32 = 0xffff_ff06;

/// An option of which a command can have one, and only with the default `most_carried_bytes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Rider {
    /// See [`Options::locking_at`].
    LockDepth(u16),
    /// Marks the general form of a write that [needs format 5](super::Op::needs_format_5). Clients of
    /// release 0.3 send one until they know the format. Format 4 ran it, and later ones redirect it.
    StandIn,
    /// The sender of a `collect_forget` reads [`Answer::Forgotten`](super::Answer::Forgotten).
    ReadsForgotten,
}

impl Options {
    pub(super) fn with_rider(self, rider: Rider) -> Options {
        Options { rider: Some(rider), most_carried_bytes: MAX_CARRIED_BYTES, ..self }
    }

    /// The same options as they are encoded.
    pub(super) fn folding_rider(self) -> Options {
        let most_carried_bytes = match self.rider {
            None => return self,
            Some(Rider::LockDepth(depth)) => LOCK_DEPTH << 16 | u32::from(depth),
            Some(Rider::StandIn) => STAND_IN,
            Some(Rider::ReadsForgotten) => READS_FORGOTTEN,
        };
        Options { most_carried_bytes, rider: None, ..self }
    }

    /// The inverse, for options that have just been decoded.
    pub(super) fn unfolding_rider(self) -> Options {
        match self.most_carried_bytes {
            value if value >> 16 == LOCK_DEPTH => self.with_rider(Rider::LockDepth(value as u16)),
            STAND_IN => self.with_rider(Rider::StandIn),
            READS_FORGOTTEN => self.with_rider(Rider::ReadsForgotten),
            _ => self,
        }
    }
}

#[cfg(test)]
mod tests {
    use gridlog_machine::codec;

    use super::*;
    use crate::api::{Op, decode_command};

    #[test]
    fn each_rider_keeps_the_bytes_that_logs_and_older_clients_have() {
        for (rider, value) in [
            (Rider::LockDepth(0), 0xfffe_0000u32),
            (Rider::LockDepth(u16::MAX), 0xfffe_ffff),
            (Rider::StandIn, 0xffff_ff05),
            (Rider::ReadsForgotten, 0xffff_ff06),
        ] {
            let (options, mut command) =
                (Options::default().with_rider(rider), codec::encode(&Op::Reap));
            options.append_to(&mut command);
            assert_eq!(command, codec::encode(&(Op::Reap, false, value)));
            assert_eq!(decode_command(&command), Ok((Op::Reap, options)));
        }
    }
}
