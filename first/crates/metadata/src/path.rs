//! Paths that are known to be well formed.

use crate::api::{Error, MAX_NAME_BYTES, MAX_PATH_BYTES};

/// A slash and a name, any number of times. So `/` is held as the empty string.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path<'a>(&'a str);

impl<'a> Path<'a> {
    pub fn parse(text: &'a str) -> Result<Self, Error> {
        if text == "/" {
            return Ok(Path(""));
        }
        let is_valid = text.len() <= MAX_PATH_BYTES
            && text.starts_with('/')
            && (is_plain(text.as_bytes())
                || !text.contains('\0') && Path(text).names().all(has_name_shape));
        if is_valid { Ok(Path(text)) } else { Err(Error::Invalid) }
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
            let length = memchr::memchr(b'/', names.as_bytes()).unwrap_or(names.len());
            let (name, after) = names.split_at(length);
            rest = after;
            Some(name)
        })
    }

    /// The parent and the last name, for any path but `/`.
    pub fn split_last(self) -> Option<(Path<'a>, &'a str)> {
        split_last(self.0).map(|(parent, name)| (Path(parent), name))
    }

    pub fn volume(self) -> Option<&'a str> {
        self.names().next()
    }

    pub fn depth(self) -> usize {
        memchr::memchr_iter(b'/', self.0.as_bytes()).count()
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

/// What is before the last slash, and what is after it.
#[inline]
pub fn split_last(text: &str) -> Option<(&str, &str)> {
    let slash = memchr::memrchr(b'/', text.as_bytes())?;
    Some((&text[..slash], &text[slash + 1..]))
}

/// Passes nearly every real path without splitting it: it is too short for a long name, and no
/// name is empty or starts with a dot. There are no branches, so the compiler uses vectors.
#[inline]
fn is_plain(path: &[u8]) -> bool {
    let is_suspect = |(&before, &byte): (&u8, &u8)| {
        u8::from((byte == 0) | (before == b'/') & ((byte == b'/') | (byte == b'.')))
    };
    path.len() <= 1 + MAX_NAME_BYTES
        && !path.ends_with(b"/")
        && path.iter().zip(&path[1..]).map(is_suspect).fold(0, |any, this| any | this) == 0
}

pub fn is_name(name: &str) -> bool {
    has_name_shape(name) && memchr::memchr2(b'/', 0, name.as_bytes()).is_none()
}

fn has_name_shape(name: &str) -> bool {
    name.len() <= MAX_NAME_BYTES && !matches!(name, "" | "." | "..")
}
