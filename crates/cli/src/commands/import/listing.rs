//! Splits a listing into records, and parses them.
//!
//! A record ends with NUL, the one byte that no file name can hold, and its path is its last field.
//! So nothing in a name can be mistaken for another field or another record.

use std::io::{BufRead, Read};

use anyhow::{Context, bail, ensure};
use gridlog_metadata::NewEntry;
use gridlog_metadata::api::{Kind, MAX_NUMBER, MAX_PATH_BYTES};

use super::dropped::Reason;

/// Only this much of a record is kept. A longer one has a path that is too long.
const MAX_RECORD_BYTES: u64 = 2 * MAX_PATH_BYTES as u64;
/// A listing with no terminator this near its start is in the wrong format, and is read no further.
const MAX_FIRST_RECORD_BYTES: u64 = 16 << 20;
/// A file of this size is dropped. It can only be sparse, and a few like it would use up the 2^53
/// bytes that a volume can count, and leave none for the files after them.
const TOO_LARGE_BYTES: u64 = 1 << 48;

const FORMS: &str = "write `/PATH`, `/PATH/` or `KIND SIZE MODE OWNER MTIME PATH`; see --help";
const NOT_NUL_TERMINATED: &str = r"it does not end with NUL. Make the listing with
  find DIRECTORY -printf '%y %s %m %U %T@ %P\0'
If its records end with newlines, and you are sure that no name holds one, pass --newlines";
const CUT_OFF: &str = "the listing is cut off in the middle of it; make the listing again";

/// What ends each record.
#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
pub enum Terminator {
    Nul = 0,
    Newline = b'\n',
}

/// The end of a record of the listing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Position {
    pub records: u64,
    pub bytes: u64,
}

pub struct Listing<R> {
    input: R,
    terminator: Terminator,
    position: Position,
    record: Vec<u8>,
}

pub enum Record<'a> {
    /// The entry's `name` is its whole path in the listing, without a slash at either end.
    Entry(NewEntry<'a>),
    /// An entry that the namespace cannot hold, with its path in the listing.
    Unsupported(&'a [u8], Reason),
    /// The directory at the top of the listed tree. An empty record is one without attributes.
    Top(NewEntry<'a>),
}

impl<R: BufRead> Listing<R> {
    pub fn new(input: R, terminator: Terminator) -> Self {
        Listing { input, terminator, position: Position::default(), record: Vec::new() }
    }

    /// The end of the last record that was returned.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Returns `None` at the end. An error means that the listing itself is at fault, never a name.
    pub fn next(&mut self) -> anyhow::Result<Option<Record<'_>>> {
        let number = self.position.records + 1;
        let place = || format!("record {number}");
        let length = self.read_record().with_context(place)?;
        if length == 0 {
            return Ok(None);
        }
        self.position = Position { records: number, bytes: self.position.bytes + length };
        let (entry, path) = parse_fields(&self.record).context(FORMS).with_context(place)?;
        let is_truncated = length > MAX_RECORD_BYTES;
        Ok(Some(match entry {
            _ if is_truncated => Record::Unsupported(path, Reason::TooLong),
            Some(entry) => with_name(entry, path),
            None => Record::Unsupported(path, Reason::OtherKind),
        }))
    }

    /// Keeps the start of the next record, without its terminator, and returns its whole length.
    fn read_record(&mut self) -> anyhow::Result<u64> {
        let (terminator, is_first) = (self.terminator as u8, self.position.records == 0);
        let (mut length, mut overflow) = (0, Vec::new());
        self.record.clear();
        loop {
            let piece = if length == 0 { &mut self.record } else { &mut overflow };
            piece.clear();
            let read = (&mut self.input).take(MAX_RECORD_BYTES).read_until(terminator, piece)?;
            length += read as u64;
            let has_ended = piece.pop_if(|last| *last == terminator).is_some();
            ensure!(
                self.terminator == Terminator::Nul || !piece.contains(&0),
                "it holds a NUL, so leave out --newlines"
            );
            if has_ended || length == 0 {
                return Ok(length);
            }
            if read == 0 || is_first && length > MAX_FIRST_RECORD_BYTES {
                let is_other_format = is_first && self.terminator == Terminator::Nul;
                bail!(if is_other_format { NOT_NUL_TERMINATED } else { CUT_OFF });
            }
        }
    }
}

/// Returns the attributes, or `None` for a kind that the namespace lacks, and the path.
fn parse_fields(record: &[u8]) -> Option<(Option<NewEntry<'static>>, &[u8])> {
    let directory = Some(NewEntry::directory(""));
    match record {
        [] | b"/" => Some((directory, &[])),
        [b'/', path @ .., b'/'] => Some((directory, path)),
        [b'/', path @ ..] => Some((Some(NewEntry::file("", 0)), path)),
        [kind, b' ', rest @ ..] => parse_detailed(*kind, rest),
        _ => None,
    }
}

fn parse_detailed(kind: u8, rest: &[u8]) -> Option<(Option<NewEntry<'static>>, &[u8])> {
    let mut fields = rest.splitn(5, |&byte| byte == b' ');
    let mut text = || str::from_utf8(fields.next()?).ok();
    let size = text()?.parse().ok()?;
    let mode = Some(u32::from_str_radix(text()?, 8).ok()?);
    let owner = Some(text()?.parse().ok()?);
    let mtime_ms = Some(parse_milliseconds(text()?)?);
    let path = fields.next()?;
    let entry = match kind {
        b'f' => Some(NewEntry::file("", size)),
        b'd' => Some(NewEntry::directory("")),
        _ => None,
    };
    let entry = entry.map(|entry| NewEntry { mode, owner, mtime_ms, ..entry });
    Some((entry, path.strip_prefix(b"/").unwrap_or(path)))
}

/// Cuts a decimal number of seconds to whole milliseconds, within the times that can be stored.
///
/// It goes by the digits, since the nearest `f64` may lie in the millisecond before or after.
fn parse_milliseconds(text: &str) -> Option<u64> {
    let seconds = text.parse::<f64>().ok().filter(|seconds| seconds.is_finite())?;
    if seconds <= 0.0 {
        return Some(0);
    }
    if text.contains(['e', 'E']) {
        return parse_milliseconds(&seconds.to_string());
    }
    let unsigned = text.trim_start_matches('+');
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let digits = whole.bytes().chain(fraction.bytes().chain([b'0'; 3]).take(3));
    Some(digits.fold(0, |number, digit| (number * 10 + u64::from(digit - b'0')).min(MAX_NUMBER)))
}

fn with_name<'a>(entry: NewEntry<'static>, path: &'a [u8]) -> Record<'a> {
    match str::from_utf8(path) {
        Err(_) => Record::Unsupported(path, Reason::NotUtf8),
        Ok("") if entry.kind == Kind::Directory => Record::Top(entry),
        Ok("") => Record::Unsupported(path, Reason::BadName),
        Ok(_) if entry.size >= TOO_LARGE_BYTES => Record::Unsupported(path, Reason::TooLarge),
        Ok(name) => Record::Entry(NewEntry { name, ..entry }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn time_of(text: &str) -> Option<u64> {
        parse_fields(format!("f 0 644 0 {text} name").as_bytes())?.0?.mtime_ms
    }

    #[test]
    fn a_time_keeps_its_millisecond() {
        for (seconds, ms) in (0..1000).flat_map(|ms| [(1_087_000_000, ms), (1_700_000_000, ms)]) {
            for finer in ["", "0000000", "9999990"] {
                let text = format!("{seconds}.{ms:03}{finer}");
                assert_eq!(time_of(&text), Some(seconds * 1000 + ms), "{text}");
            }
        }
    }

    #[test]
    fn a_time_may_be_any_decimal_number() {
        let forms =
            [("7", 7000), ("+7.", 7000), (".5", 500), ("1.087000000001e9", 1_087_000_000_001)];
        let extremes =
            [("-1.5", 0), ("1e300", MAX_NUMBER), ("99999999999999999999999", MAX_NUMBER)];
        for (text, ms) in forms.into_iter().chain(extremes) {
            assert_eq!(time_of(text), Some(ms), "{text}");
        }
        assert_eq!(["", "inf", "nan", "1.2.3", "1,5"].map(time_of), [None; 5]);
    }
}
