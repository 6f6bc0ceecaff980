//! Records that parse, but were probably meant in another way.
//!
//! A path is the rest of its record, and may hold any byte. So another program's columns, or an
//! editor's stray spaces, make a valid path too.

use std::fmt;

use super::listing::is_record;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Doubt {
    Columns,
    OutOfStep,
    Swapped,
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
        if has_joined_lines(record) {
            return Some(Doubt::JoinedLines);
        }
        if !record.starts_with(b"/") && is_out_of_step(record, path) {
            return Some(Doubt::OutOfStep);
        }
        if has_swapped_columns(record) {
            return Some(Doubt::Swapped);
        }
        (is_line && path.trim_ascii() != path).then_some(Doubt::StraySpace)
    }
}

pub fn has_joined_lines(record: &[u8]) -> bool {
    let mut later_lines = record.split(|&it| it == b'\n').skip(1);
    // Slashes alone may only close the record of a name that ends with a newline.
    later_lines.any(|line| line.iter().any(|&it| it != b'/') && is_record(line))
}

/// How many digits a number has before and after its point.
#[derive(Clone, Copy)]
struct Digits {
    whole: usize,
    decimals: usize,
}

impl Digits {
    /// A time since 1973 has so many digits before its point, and find(1) prints as many after it.
    const OF_A_TIME: usize = 9;
    const EXPORTED_DECIMALS: usize = 3;

    fn of(word: &[u8]) -> Option<Digits> {
        let whole = word.iter().take_while(|it| it.is_ascii_digit()).count();
        let fraction = word[whole..].strip_prefix(b".").unwrap_or(&word[whole..]);
        (whole > 0 && fraction.iter().all(u8::is_ascii_digit))
            .then_some(Digits { whole, decimals: fraction.len() })
    }
}

/// Whether a record of the form `KIND SIZE MODE OWNER MTIME PATH` seems to have a column too many.
fn is_out_of_step(record: &[u8], path: &[u8]) -> bool {
    let mut fields = record.split(|&it| it == b' ').skip(3);
    let has_group = fields.next().is_some_and(|owner| owner.contains(&b':'));
    let Some(mtime) = fields.next().and_then(Digits::of) else { return false };
    if has_group && mtime.decimals == Digits::EXPORTED_DECIMALS {
        return false;
    }
    // A name may begin with whole seconds, so those count only if MTIME could be another column.
    let may_be_another_column =
        mtime.decimals == 0 && (!has_group || mtime.whole < Digits::OF_A_TIME);
    let is_time = |it: Digits| {
        it.decimals >= Digits::OF_A_TIME || it.whole >= Digits::OF_A_TIME && may_be_another_column
    };
    let words = path.split_inclusive(|&it| it == b' ');
    let mut leading_numbers = words.map_while(|it| Digits::of(it.strip_suffix(b" ")?));
    // find(1) begins with the top directory, whose empty path leaves a column's separator at an end.
    let is_top_with_a_column = record.starts_with(b"d ")
        && [path.first(), path.last()].into_iter().flatten().any(|it| b" \t".contains(it));
    leading_numbers.any(is_time) || is_top_with_a_column
}

/// Whether the record of a directory seems to have its numbers in another order than `SIZE MODE OWNER MTIME`.
/// Nothing shows that of a file, whose numbers may be any.
fn has_swapped_columns(record: &[u8]) -> bool {
    let mut fields =
        record.split(|&it| it == b' ').map(|it| str::from_utf8(it).unwrap_or_default());
    let [kind, size, mode, owner, mtime] =
        std::array::from_fn(|_| fields.next().unwrap_or_default());
    let Some(mtime) = Digits::of(mtime.as_bytes()).filter(|_| kind == "d") else { return false };
    if owner.contains(':') && mtime.decimals == Digits::EXPORTED_DECIMALS {
        return false;
    }
    let is_time =
        |it: &str| it.len() > Digits::OF_A_TIME && it.bytes().all(|it| it.is_ascii_digit());
    let lets_owner_in = |it| u32::from_str_radix(it, 8).is_ok_and(|it| it & !0o7277 == 0o500);
    mtime.whole < Digits::OF_A_TIME && [size, owner].into_iter().any(is_time)
        || !lets_owner_in(mode) && [size, owner].into_iter().any(lets_owner_in)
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
            Doubt::OutOfStep => {
                "seems to have more columns than KIND SIZE MODE OWNER[:GROUP] MTIME PATH, so one of \
                 them would be part of the name"
            }
            Doubt::Swapped => {
                "seems to have its columns in another order than KIND SIZE MODE OWNER[:GROUP] MTIME PATH"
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
