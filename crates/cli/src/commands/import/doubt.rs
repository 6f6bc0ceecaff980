//! Records that parse, but were probably meant in another way.
//!
//! A path is the rest of its record, and may hold any byte. So another program's columns, or an
//! editor's stray spaces, make a valid path too.

use std::fmt;

use super::listing::is_record;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Doubt {
    Columns,
    StraySpace,
    JoinedLines,
}

impl Doubt {
    /// `path` is the last field of `record`. Only a line is open to stray spaces.
    pub fn about(record: &[u8], path: &[u8], is_line: bool) -> Option<Doubt> {
        // Only a program writes NUL, so there an odd name is far likelier than another format.
        let has_columns = if is_line {
            has_columns(path) || has_spaced_columns(record)
        } else {
            has_number_after(b"\t", path)
        };
        if record.starts_with(b"/") && has_columns {
            return Some(Doubt::Columns);
        }
        let mut later_lines = record.split(|&it| it == b'\n').skip(1);
        // Slashes alone may only close the record of a name that ends with a newline.
        if later_lines.any(|line| line.iter().any(|&it| it != b'/') && is_record(line)) {
            return Some(Doubt::JoinedLines);
        }
        (is_line && path.trim_ascii() != path).then_some(Doubt::StraySpace)
    }
}

/// Names often hold a comma or a space, but seldom a tab, or a number in a field of its own.
fn has_columns(path: &[u8]) -> bool {
    let is_aligned = |it: &[u8]| it.starts_with(b"  ") && it[2].is_ascii_digit();
    path.contains(&b'\t') || has_number_after(b",;|", path) || path.windows(3).any(is_aligned)
}

/// Whether a single space sets off a size, a mode or a date. A name with such a number in its middle,
/// like `Track 01 intro.mp3`, is told by its extension.
fn has_spaced_columns(record: &[u8]) -> bool {
    let is_number = |word: &[u8]| {
        word.first().is_some_and(u8::is_ascii_digit)
            && !word.ends_with(b"/")
            && word.iter().all(|it| b"0123456789.,:/+-TZKMG".contains(it))
    };
    let words = |text| <[u8]>::split(text, |&it| it == b' ').skip(1);
    let name = record.rsplit(|&it| it == b'/').next().unwrap_or_default();
    let has_extension =
        |word: &[u8]| word.windows(2).any(|it| it[0] == b'.' && it[1].is_ascii_alphabetic());
    words(record)
        .last()
        .is_some_and(|last| is_number(last) || !has_extension(last) && words(name).any(is_number))
}

fn has_number_after(separators: &[u8], path: &[u8]) -> bool {
    let is_number = |field: &[u8]| field.iter().all(|it| b"0123456789\" ".contains(it));
    path.split(|it| separators.contains(it)).skip(1).any(is_number)
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Doubt::Columns => {
                "seems to have columns after its path, which would be part of the name"
            }
            Doubt::JoinedLines => {
                "seems to be several records with newlines between them, which would be one name"
            }
            Doubt::StraySpace => {
                "has a space or a tab at an end of its path, which would be part of the name"
            }
        })
    }
}
