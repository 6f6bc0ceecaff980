//! Splits a listing into records, and parses them.
//!
//! A record ends with NUL, the one byte that no file name can hold, and its path is its last field.
//! So nothing in a name can be mistaken for another field or another record.

use std::io::{BufRead, Read};

use anyhow::{Context, bail, ensure};
use gridlog_metadata::NewEntry;
use gridlog_metadata::api::{Kind, MAX_NUMBER, MAX_PATH_BYTES};

use super::detailed::JsonRecord;
use super::doubt::Doubt;
use super::dropped::Reason;
use crate::escape;

/// Only this much of a record is kept. No entry's is longer, even in JSON with every byte escaped.
const MAX_RECORD_BYTES: u64 = 24 * MAX_PATH_BYTES as u64;
/// A listing with no terminator this near its start is in the wrong format, and is read no further.
const MAX_FIRST_RECORD_BYTES: u64 = 16 << 20;
/// A file of this size is dropped. It can only be sparse, and a few like it would use up the 2^53
/// bytes that a volume can count, and leave none for the files after them.
const TOO_LARGE_BYTES: u64 = 1 << 48;

const FORMS: &str = "write `/PATH`, `/PATH/` or `KIND SIZE MODE OWNER MTIME PATH`; see --help";
const NOT_NUL_TERMINATED: &str = r"it does not end with NUL. Make the listing with
  find DIRECTORY -printf '%y %s %m %U:%G %T@ %P//%l\0'
If its records end with newlines, and you are sure that no name holds one, pass --newlines";
const CUT_OFF: &str = "the listing is cut off in the middle of it; make the listing again";
const LINE_CUT_OFF: &str = "it does not end with a newline, so the listing may be cut off; make the \
    listing again, or add the newline if it is whole";
const STRAY_RETURN: &str = "it holds a carriage return that is not part of a line ending like the \
    first line's; end every line in the same way, or if a name holds one, end records with NUL";

/// What ends each record.
#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
pub enum Terminator {
    Nul = 0,
    Newline = b'\n',
}

/// How much a record says of its entry's group, data and extended attributes.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    /// Nothing. The record is a bare path, or has an owner without a group.
    Partial,
    /// Everything, as `export` does. So group 0 means that group, and no data means that there is none.
    Complete,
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
    /// The latest record that was JSON.
    json: Option<JsonRecord>,
    is_time_clamped: bool,
    /// Whether the first line ended with CRLF.
    is_crlf: bool,
    /// Whether all records so far were empty. The first that is not shows the listing's format.
    is_at_start: bool,
    /// The first later line that was in doubt, and how many were.
    doubted: Option<(String, u64)>,
}

pub enum Record<'a> {
    /// The entry's `name` is its whole path in the listing, without a slash at either end.
    Entry(NewEntry<'a>, Extent),
    /// An entry that the namespace cannot hold, with its path in the listing.
    Unsupported(&'a [u8], Reason),
    /// The directory at the top of the listed tree. An empty record is one without attributes.
    Top(NewEntry<'a>, Extent),
}

impl<R: BufRead> Listing<R> {
    pub fn new(input: R, terminator: Terminator) -> Self {
        let (position, record) = (Position::default(), Vec::new());
        Listing {
            input,
            terminator,
            position,
            record,
            json: None,
            is_time_clamped: false,
            is_crlf: false,
            is_at_start: true,
            doubted: None,
        }
    }

    /// For input that begins at some later record of a listing.
    pub fn midway(input: R, terminator: Terminator) -> Self {
        Listing { is_at_start: false, ..Listing::new(input, terminator) }
    }

    /// What to tell the user of the lines that were in doubt, and were taken as they are written.
    pub fn warning(&self) -> Option<String> {
        let (first, count) = self.doubted.as_ref()?;
        Some(format!("{first}. Such lines are imported as written, and there were {count}"))
    }

    /// The end of the last record that was returned.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Whether the last record's time cannot be stored, and was replaced by the nearest that can.
    pub fn is_time_clamped(&self) -> bool {
        self.is_time_clamped
    }

    /// Returns `None` at the end. An error means that the listing itself is at fault, never a name.
    pub fn next(&mut self) -> anyhow::Result<Option<Record<'_>>> {
        let number = self.position.records + 1;
        let is_line = self.terminator == Terminator::Newline;
        let place = || format!("{} {number}", if is_line { "line" } else { "record" });
        let length = self.read_record().with_context(place)?;
        if length == 0 {
            return Ok(None);
        }
        self.position = Position { records: number, bytes: self.position.bytes + length };
        if is_line {
            self.trim_line().with_context(place)?;
        }
        let Fields { entry, path, is_time_clamped, extent } = if self.record.starts_with(b"{") {
            let json = self.json.insert(serde_json::from_slice(&self.record).with_context(place)?);
            let path = json.path.strip_prefix('/').unwrap_or(&json.path).as_bytes();
            Fields { entry: json.entry(), path, is_time_clamped: false, extent: Extent::Complete }
        } else {
            parse_fields(&self.record).context(FORMS).with_context(place)?
        };
        // Another format shows in the first record, before anything is changed. An odd name further
        // on is most likely real, and certainly so if a program has ended it with NUL.
        if (self.is_at_start || is_line)
            && !self.record.starts_with(b"{")
            && let Some(doubt) = Doubt::about(&self.record, path, is_line)
        {
            let what = || format!("{} {doubt}: {}", place(), escape::word(&self.record));
            ensure!(
                !self.is_at_start,
                "{}. Mend the listing as --help describes, or if it is right, put the record `/` first",
                what()
            );
            self.doubted.get_or_insert_with(|| (what(), 0)).1 += 1;
        }
        self.is_at_start &= self.record.is_empty();
        self.is_time_clamped = is_time_clamped;
        let is_truncated = length > MAX_RECORD_BYTES;
        Ok(Some(match entry {
            _ if is_truncated => Record::Unsupported(path, Reason::TooLong),
            Ok(entry) => with_name(entry, path, extent, is_line),
            Err(reason) => Record::Unsupported(path, reason),
        }))
    }

    /// Takes the CR of a CRLF off a line, and empties one that is blank. Where lines end with LF
    /// alone, a CR may be a name's or not.
    fn trim_line(&mut self) -> anyhow::Result<()> {
        self.is_crlf |= self.position.records == 1 && self.record.ends_with(b"\r");
        self.record.pop_if(|last| self.is_crlf && *last == b'\r');
        if self.record.trim_ascii().is_empty() {
            self.record.clear();
        }
        ensure!(!self.record.contains(&b'\r'), STRAY_RETURN);
        Ok(())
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
                "it holds a NUL, so leave out --newlines; or if it is UTF-16, save it as UTF-8"
            );
            if has_ended || length == 0 {
                return Ok(length);
            }
            // An editor adds a line ending after the last NUL.
            let is_after_nul = self.terminator == Terminator::Nul && !is_first;
            if read == 0 && is_after_nul && matches!(&self.record[..], b"\n" | b"\r\n") {
                return Ok(0);
            }
            if read == 0 || is_first && length > MAX_FIRST_RECORD_BYTES {
                bail!(match self.terminator {
                    Terminator::Nul if is_first => NOT_NUL_TERMINATED,
                    Terminator::Nul => CUT_OFF,
                    Terminator::Newline if self.record.trim_ascii_end().contains(&b'\r') => {
                        "it ends with a carriage return alone; end each line with LF or CRLF"
                    }
                    Terminator::Newline => LINE_CUT_OFF,
                });
            }
        }
    }
}

struct Fields<'a> {
    /// The attributes, or why the namespace cannot hold them.
    entry: Result<NewEntry<'a>, Reason>,
    path: &'a [u8],
    extent: Extent,
    is_time_clamped: bool,
}

/// Whether these bytes could be a record of their own.
pub fn is_record(bytes: &[u8]) -> bool {
    bytes.starts_with(b"{\"") || parse_fields(bytes).is_some()
}

fn parse_fields(record: &[u8]) -> Option<Fields<'_>> {
    let (entry, path) = match record {
        [] | b"/" => (NewEntry::directory(""), &[][..]),
        [b'/', path @ .., b'/'] => (NewEntry::directory(""), path),
        [b'/', path @ ..] => (NewEntry::file("", 0), path),
        [kind, b' ', rest @ ..] => return parse_detailed(*kind, rest),
        _ => return None,
    };
    Some(Fields { entry: Ok(entry), path, is_time_clamped: false, extent: Extent::Partial })
}

fn parse_detailed(kind: u8, rest: &[u8]) -> Option<Fields<'_>> {
    let mut fields = rest.splitn(5, |&byte| byte == b' ');
    let mut text = || str::from_utf8(fields.next()?).ok();
    let size = text()?.parse().ok()?;
    let mode = Some(u32::from_str_radix(text()?, 8).ok()?);
    let owner = text()?;
    let extent = if owner.contains(':') { Extent::Complete } else { Extent::Partial };
    let (owner, group) = owner.split_once(':').unwrap_or((owner, "0"));
    let (owner, group) = (Some(owner.parse().ok()?), group.parse().ok()?);
    let time = parse_milliseconds(text()?)?;
    let mtime_ms = Some(time.clamp(0, MAX_NUMBER as i64) as u64);
    // No path has two slashes in a row, so those begin the target. It is empty unless the entry is a link.
    let last = fields.next()?;
    let (path, target) = match last.windows(2).position(|pair| pair == b"//") {
        Some(end) if kind == b'l' => (&last[..end], &last[end + 2..]),
        _ => (last.strip_suffix(b"//").unwrap_or(last), &[][..]),
    };
    let entry = match kind {
        b'l' => Ok(NewEntry { data: target, ..NewEntry::symlink("", "") }),
        b'f' => Ok(NewEntry::file("", size)),
        b'd' => Ok(NewEntry::directory("")),
        _ => Err(Reason::OtherKind),
    };
    let entry = entry.map(|entry| NewEntry { mode, owner, group, mtime_ms, ..entry });
    let is_time_clamped = mtime_ms != time.try_into().ok();
    Some(Fields { entry, path: path.strip_prefix(b"/").unwrap_or(path), is_time_clamped, extent })
}

/// Cuts a decimal number of seconds to whole milliseconds. A time that cannot be stored comes out
/// just beyond those that can.
///
/// It goes by the digits, since the nearest `f64` may lie in the millisecond before or after.
fn parse_milliseconds(text: &str) -> Option<i64> {
    let seconds = text.parse::<f64>().ok().filter(|seconds| seconds.is_finite())?;
    if seconds <= 0.0 {
        return Some(if seconds < 0.0 { -1 } else { 0 });
    }
    if text.contains(['e', 'E']) {
        return parse_milliseconds(&seconds.to_string());
    }
    let unsigned = text.trim_start_matches('+');
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let digits = whole.bytes().chain(fraction.bytes().chain([b'0'; 3]).take(3));
    let too_late = MAX_NUMBER as i64 + 1;
    Some(digits.fold(0, |number, digit| (number * 10 + i64::from(digit - b'0')).min(too_late)))
}

fn with_name<'a>(entry: NewEntry<'a>, path: &'a [u8], extent: Extent, is_line: bool) -> Record<'a> {
    // `export` and `find` write such records, with each name as it really is.
    let is_exact = extent == Extent::Complete && !is_line;
    match str::from_utf8(path) {
        Err(_) => Record::Unsupported(path, Reason::NotUtf8),
        Ok(name) if !is_exact && name.contains(char::REPLACEMENT_CHARACTER) => {
            Record::Unsupported(path, Reason::LostCharacter)
        }
        _ if entry.kind == Kind::Symlink && entry.data.is_empty() => {
            Record::Unsupported(path, Reason::NoTarget)
        }
        _ if entry.size >= TOO_LARGE_BYTES => Record::Unsupported(path, Reason::TooLarge),
        _ if !entry.fields().can_make(entry.kind) => Record::Unsupported(path, Reason::PastLimits),
        Ok("") if entry.kind == Kind::Directory => Record::Top(entry, extent),
        Ok("") => Record::Unsupported(path, Reason::BadName),
        Ok(name) => Record::Entry(NewEntry { name, ..entry }, extent),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn time_of(text: &str) -> Option<u64> {
        parse_fields(format!("f 0 644 0 {text} name").as_bytes())?.entry.ok()?.mtime_ms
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
