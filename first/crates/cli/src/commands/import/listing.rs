//! The lines of a listing.

use gridlog_metadata::NewEntry;
use gridlog_metadata::api::{Kind, MAX_NUMBER};

#[derive(Debug, PartialEq)]
pub enum Line<'a> {
    /// The entry's `name` is its whole path in the listing, without a slash at either end.
    Entry(NewEntry<'a>),
    /// Empty, or the top of the listed tree.
    Nothing,
    /// A link, a device or the like.
    Unsupported,
}

const FORMS: &str = "write `/PATH`, `/PATH/` or `KIND SIZE MODE OWNER MTIME PATH`; see --help";

pub fn parse(line: &[u8]) -> Result<Line<'_>, &'static str> {
    let line = line.strip_suffix(b"\n").unwrap_or(line);
    let line = str::from_utf8(line).map_err(|_| "names must be UTF-8")?;
    let entry = match line.strip_prefix('/') {
        _ if line.is_empty() => return Ok(Line::Nothing),
        Some(path) => path.strip_suffix('/').map_or(NewEntry::file(path, 0), NewEntry::directory),
        None => match detailed(line).ok_or(FORMS)? {
            Some(entry) => entry,
            None => return Ok(Line::Unsupported),
        },
    };
    Ok(if entry.name.is_empty() { Line::Nothing } else { Line::Entry(entry) })
}

/// The inner `None` is for a kind that the namespace lacks.
fn detailed(line: &str) -> Option<Option<NewEntry<'_>>> {
    let mut fields = line.splitn(6, ' ');
    let kind = match fields.next()? {
        "f" => Some(Kind::File),
        "d" => Some(Kind::Directory),
        other if other.len() == 1 => None,
        _ => return None,
    };
    let size = fields.next()?.parse().ok().filter(|&size| size <= MAX_NUMBER)?;
    let mode = Some(u32::from_str_radix(fields.next()?, 8).ok()?);
    let owner = Some(fields.next()?.parse().ok()?);
    let seconds: f64 = fields.next()?.parse().ok()?;
    let mtime_ms = Some(((seconds * 1000.0) as u64).min(MAX_NUMBER));
    let path = fields.next()?;
    let name = path.strip_prefix('/').unwrap_or(path);
    Some(kind.map(|kind| {
        let size = if kind == Kind::File { size } else { 0 };
        NewEntry { name, kind, size, mode, owner, mtime_ms }
    }))
}
