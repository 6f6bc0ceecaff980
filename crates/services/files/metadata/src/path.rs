//! Paths that are known to be well formed.

use crate::api::{Error, MAX_FOLLOWED_PATH_BYTES, MAX_NAME_BYTES, MAX_PATH_BYTES};
use crate::search::{count_slashes, first_slash, last_slash};

/// A slash and a name, any number of times. So `/` is held as the empty string.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path<'a>(&'a str);

impl<'a> Path<'a> {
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

/// Passes nearly every real path without splitting it: it is too short for a long name, and no
/// name is empty or starts with a dot. There are no branches, so the compiler uses vectors.
#[inline]
fn is_plain(path: &[u8]) -> bool {
    const STEP: usize = 32;
    let is_suspect = |(&before, &byte): (&u8, &u8)| {
        u8::from((byte == 0) | (before == b'/') & ((byte == b'/') | (byte == b'.')))
    };
    let suspects = |bytes: &[u8]| {
        bytes.iter().zip(&bytes[1..]).map(is_suspect).fold(0, |any, this| any | this)
    };
    // The last step overlaps the one before, which leaves no odd bytes to take one at a time.
    let in_steps = |last: usize| {
        let step = |at: usize| suspects(&path[at..][..=STEP]);
        (0..last).step_by(STEP).fold(step(last), |any, at| any | step(at))
    };
    path.len() <= 1 + MAX_NAME_BYTES
        && !path.ends_with(b"/")
        && path.len().checked_sub(STEP + 1).map_or_else(|| suspects(path), in_steps) == 0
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
