//! Records that parse, but were probably meant in another way.
//!
//! A path is the rest of its record, and may hold any byte. So another program's columns, or an
//! editor's stray spaces, make a valid path too.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Doubt {
    Columns,
    StraySpace,
}

impl Doubt {
    /// `path` is the last field of `record`. Only a line is open to stray spaces.
    pub fn about(record: &[u8], path: &[u8], is_line: bool) -> Option<Doubt> {
        // Only a program writes NUL, so there an odd name is far likelier than another format.
        let has_columns = if is_line { has_columns(path) } else { has_number_after(b"\t", path) };
        if record.starts_with(b"/") && has_columns {
            return Some(Doubt::Columns);
        }
        (is_line && path.trim_ascii() != path).then_some(Doubt::StraySpace)
    }
}

/// Names often hold a comma or a space, but seldom a tab, or a number in a field of its own.
fn has_columns(path: &[u8]) -> bool {
    let is_aligned = |it: &[u8]| it.starts_with(b"  ") && it[2].is_ascii_digit();
    path.contains(&b'\t') || has_number_after(b",;|", path) || path.windows(3).any(is_aligned)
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
            Doubt::StraySpace => {
                "has a space or a tab at an end of its path, which would be part of the name"
            }
        })
    }
}
