//! Entries of the listing that are not imported as listed, and why.

use std::fmt;

use crate::escape;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    OtherKind,
    NoTarget,
    StrayField,
    PastLimits,
    NotUtf8,
    LostCharacter,
    TooLong,
    BadName,
    TooLarge,
    OutsideVolumes,
    TakenByOtherKind,
    TakenByOtherFile,
    TakenByOtherDirectory,
    BelowFile,
    MayHaveLeft,
    OtherTime,
    TimeOutOfRange,
}

pub struct Dropped {
    /// Where it would have been in the namespace.
    pub path: Vec<u8>,
    pub reason: Reason,
}

/// One line, whatever bytes the path holds.
impl fmt::Display for Dropped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let why = match self.reason {
            Reason::OtherKind => "it is not a file, a directory or a symbolic link",
            Reason::NoTarget => "the listing does not say where the link points; see --help",
            Reason::StrayField => "only a link can have a target, and a link cannot have data",
            Reason::PastLimits => {
                "its target is not UTF-8, or its target, data, extended attributes or time are past their limits"
            }
            Reason::NotUtf8 => "its path is not UTF-8",
            Reason::LostCharacter => {
                "its path has U+FFFD, which stands for a character that could not be converted; if that is the name, list it as --help shows"
            }
            Reason::TooLong => "its path is over 4,096 bytes, or has a name of over 255",
            Reason::BadName => "its path has a name that is empty, `.` or `..`",
            Reason::TooLarge => "its size is 2^48 bytes (256 TiB) or more",
            Reason::OutsideVolumes => "a file must be inside a volume; name one with --into",
            Reason::TakenByOtherKind => "an entry of another kind has that name",
            Reason::TakenByOtherFile => "a file with other attributes has that name",
            Reason::TakenByOtherDirectory => {
                "a directory with other attributes has that name, and was given its entries"
            }
            Reason::BelowFile => "a file has the name of a directory above it",
            Reason::MayHaveLeft => {
                "it may have been imported before and then renamed or deleted, and its data must not be given twice; see --remake"
            }
            Reason::OtherTime => "only its time, since the directory was given another meanwhile",
            Reason::TimeOutOfRange => {
                "only its time, which is before 1970 or over 2^53 ms after; it has the nearest one"
            }
        };
        write!(f, "dropped {}: {why}", escape::word(&self.path))
    }
}
