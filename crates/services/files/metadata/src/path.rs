//! Paths that are known to be well formed.

use wide::u8x16;

use crate::api::{Error, MAX_FOLLOWED_PATH_BYTES, MAX_NAME_BYTES, MAX_PATH_BYTES};
use crate::search::{count_slashes, first_slash, last_slash, vector};

/// If a path is cut into parts of this length, a name that is too long covers one of them.
const LONG_NAME_COVERS: usize = MAX_NAME_BYTES.div_ceil(2);

/// A slash and a name, any number of times. So `/` is held as the empty string.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path<'a>(&'a str);

impl<'a> Path<'a> {
    #[inline]
    pub fn parse(text: &'a str) -> Result<Self, Error> {
        Self::parse_up_to(MAX_PATH_BYTES, text)
    }

    /// Also accepts the longer paths at which a search may find a leased file.
    pub fn parse_followed(text: &'a str) -> Result<Self, Error> {
        Self::parse_up_to(MAX_FOLLOWED_PATH_BYTES, text)
    }

    fn parse_up_to(most_bytes: usize, text: &'a str) -> Result<Self, Error> {
        if text == "/" {
            return Ok(Path(""));
        }
        let is_valid = text.len() <= most_bytes
            && text.starts_with('/')
            && (is_plain(text.as_bytes())
                || !text.contains('\0') && Path(text).names().all(has_name_shape));
        if is_valid { Ok(Path(text)) } else { Err(Error::Invalid) }
    }

    /// A path made of names that were checked when they were stored. It may be longer than a client
    /// could give, since renames move names out of reach.
    pub(crate) fn of_stored(text: &'a str) -> Self {
        Path(text)
    }

    /// Empty for `/`.
    pub fn as_str(self) -> &'a str {
        self.0
    }

    pub fn is_root(self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn names(self) -> impl Iterator<Item = &'a str> {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let names = rest.get(1..)?;
            let length = first_slash(names.as_bytes()).unwrap_or(names.len());
            let (name, after) = names.split_at(length);
            rest = after;
            Some(name)
        })
    }

    /// The parent and the last name, for any path but `/`.
    #[inline]
    pub fn split_last(self) -> Option<(Path<'a>, &'a str)> {
        let slash = last_slash(self.0.as_bytes())?;
        Some((Path(&self.0[..slash]), &self.0[slash + 1..]))
    }

    /// The path without its last name. `/` is its own parent.
    pub fn parent(self) -> Path<'a> {
        self.split_last().map_or(self, |(parent, _)| parent)
    }

    /// The last name, which is empty for `/`.
    pub fn name(self) -> &'a str {
        self.split_last().map_or("", |(_, name)| name)
    }

    pub fn volume(self) -> Option<&'a str> {
        self.names().next()
    }

    pub fn depth(self) -> usize {
        count_slashes(self.0.as_bytes())
    }

    /// How many names at the start are the same in both.
    pub fn shared_depth(self, other: Path<'_>) -> usize {
        self.names().zip(other.names()).take_while(|(mine, theirs)| mine == theirs).count()
    }

    pub fn is_below(self, other: Path<'_>) -> bool {
        self.0.strip_prefix(other.0).is_some_and(|rest| rest.starts_with('/'))
    }

    /// Whether `name` is a name, and can be put after this path.
    pub fn can_hold(self, name: &str) -> bool {
        is_name(name) && self.0.len() + 1 + name.len() <= MAX_PATH_BYTES
    }
}

/// Passes nearly every real path without splitting it: no name is long, is empty or starts with a dot.
#[inline]
fn is_plain(path: &[u8]) -> bool {
    let has_slash = |part: &[u8; LONG_NAME_COVERS]| first_slash(part).is_some();
    let has_suspects = match path.len() {
        ..=16 => path.windows(2).any(|it| it[1] == 0 || matches!(it, b"//" | b"/.")),
        17..=64 => has_suspects::<16>(path),
        _ => has_suspects::<64>(path),
    };
    !has_suspects
        && !path.ends_with(b"/")
        && (path.len() <= 1 + MAX_NAME_BYTES || path.as_chunks().0.iter().all(has_slash))
}

/// Whether a NUL follows any byte, or a slash or a dot follows a slash. `path` is longer than `STEP`.
#[inline(always)]
fn has_suspects<const STEP: usize>(path: &[u8]) -> bool {
    let [zero, slash, low_bit] = [0, b'/', 1].map(u8x16::splat);
    let lowest_from = |start: usize| {
        let part = &path[start..start + STEP + 1];
        (0..STEP).step_by(16).fold(slash, |lowest, at| {
            let (before, byte) = (vector(part, at), vector(part, at + 1));
            // A dot differs from a slash only in its lowest bit.
            lowest.min(byte).min(before ^ slash | (byte | low_bit) ^ slash)
        })
    };
    // The last step overlaps the one before, which leaves no odd bytes to take one at a time.
    let last = path.len() - STEP - 1;
    let steps = (0..last.div_ceil(STEP)).map(|step| lowest_from(step * STEP));
    steps.fold(lowest_from(last), u8x16::min).simd_eq(zero).any()
}

fn is_name(name: &str) -> bool {
    has_name_shape(name) && memchr::memchr2(b'/', 0, name.as_bytes()).is_none()
}

/// As [`is_name`], but it checks the encoding too. Most names are plain enough to need no more than
/// a glance.
pub fn is_encoded_name(name: &[u8]) -> bool {
    let is_plain = (3..=MAX_NAME_BYTES).contains(&name.len())
        && name.is_ascii()
        && memchr::memchr2(b'/', 0, name).is_none();
    is_plain || str::from_utf8(name).is_ok_and(is_name)
}

fn has_name_shape(name: &str) -> bool {
    name.len() <= MAX_NAME_BYTES && !matches!(name, "" | "." | "..")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flaw_is_found_wherever_it_is_in_a_path_of_any_length() {
        let (long, too_long) = (format!("/{}/", "n".repeat(255)), "n".repeat(256));
        let middles = ["", "/", "//", "/./", "/../", "/.a", "\0", "/é", &long, &too_long];
        let filler = |length| String::from_iter("/abcdefgh".chars().cycle().take(length));
        for (before, after) in (1..300).flat_map(|it| [0, 1, 7, 40, 90, 200].map(|n| (it, n))) {
            for middle in middles {
                let path = filler(before) + middle + &filler(after).replacen('/', "z", 1);
                let is_valid = path == "/" || path[1..].split('/').all(is_name);
                assert_eq!(Path::parse(&path).is_ok(), is_valid, "{path:?}");
            }
        }
    }
}
