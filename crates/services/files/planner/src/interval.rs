//! Intervals of paths. Paths are in *tree order*: a directory comes just before all that is below
//! it, and siblings are in the order of their names.

use std::cmp::Ordering;

use gridlog_metadata::api::MAX_NAME_BYTES;

pub fn tree_order(left: &str, right: &str) -> Ordering {
    left.split('/').cmp(right.split('/'))
}

/// The parent and the last name. A volume's parent is `""`.
pub fn split_last(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

pub fn join(directory: &str, name: &str) -> String {
    format!("{directory}/{name}")
}

/// The first boundary after `name`. A boundary is no longer than a name, so the very last name has none.
pub fn successor(name: &str) -> Option<String> {
    let raised = name.char_indices().rev().filter_map(|(at, last)| {
        Some(format!("{}{}", &name[..at], (last..=char::MAX).skip(1).find(|&it| it != '/')?))
    });
    std::iter::once(format!("{name}\u{1}")).chain(raised).find(|it| it.len() <= MAX_NAME_BYTES)
}

/// The directories above `path`, from its volume down.
pub fn ancestors(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').skip(1).map(|(slash, _)| &path[..slash])
}

/// The same from its parent up.
pub fn upwards(path: &str) -> impl Iterator<Item = &str> {
    path.rmatch_indices('/').map(|(slash, _)| &path[..slash]).filter(|it| !it.is_empty())
}

/// The name in `directory` that `path` goes through, if it is below that directory.
pub fn name_in<'a>(directory: &str, path: &'a str) -> Option<&'a str> {
    path.strip_prefix(directory)?.strip_prefix('/')?.split('/').next()
}

/// The volume's own path.
pub fn volume_path(path: &str) -> &str {
    ancestors(path).next().unwrap_or(path)
}

/// Some of what is below `directory`: the paths from `start` up to, but not including, `end`.
///
/// Invariant: `start` and `end` are below `directory`. Their last name need not exist, and may be
/// empty. The entry of a directory that a bound passes through goes with what follows the bound.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Interval {
    pub directory: String,
    pub start: String,
    /// `None` for the end of `directory`.
    pub end: Option<String>,
}

/// The names `start..end` of one directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Names {
    pub start: String,
    pub end: Option<String>,
}

impl Interval {
    /// Everything below a directory.
    pub fn below(directory: &str) -> Interval {
        Interval { directory: directory.into(), start: join(directory, ""), end: None }
    }

    /// The directories that must be split before it can move, parents first, with repeats.
    pub fn boundary_directories(&self) -> impl Iterator<Item = &str> {
        self.bounds().flat_map(ancestors)
    }

    pub fn bounds(&self) -> impl Iterator<Item = &str> {
        std::iter::once(&*self.start).chain(self.end.as_deref())
    }

    pub fn contains(&self, path: &str) -> bool {
        name_in(&self.directory, path).is_some()
            && tree_order(&self.start, path).is_le()
            && self.end.as_ref().is_none_or(|end| tree_order(path, end).is_lt())
    }

    /// The names of `directory` that lie in the interval, which is `self.directory` or below it.
    pub fn names_of(&self, directory: &str) -> Option<Names> {
        let is_before = |bound| tree_order(bound, directory).is_le();
        let start = name_in(directory, &self.start).or(is_before(&self.start).then_some(""))?;
        let end = match self.end.as_deref().map(|end| (name_in(directory, end), is_before(end))) {
            Some((None, true)) => return None,
            Some((name, _)) => name,
            None => None,
        };
        Names::new(start, end)
    }
}

impl Names {
    pub const ALL: Names = Names { start: String::new(), end: None };

    /// `None` if there are none.
    pub fn new(start: &str, end: Option<&str>) -> Option<Names> {
        let names = || Names { start: start.into(), end: end.map(String::from) };
        end.is_none_or(|end| start < end).then(names)
    }

    pub fn intersection(&self, other: &Names) -> Option<Names> {
        let end = self.end.iter().chain(&other.end).min();
        Names::new((&self.start).max(&other.start), end.map(String::as_str))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interval_covers_part_of_each_directory_that_its_bounds_pass_through() {
        let (start, end) = ("/v/b/m".into(), Some("/v/d/x/k".into()));
        let interval = Interval { directory: "/v".into(), start, end };
        for (directory, expected) in [
            ("/v", Names::new("b", Some("d"))),
            ("/v/a", None),
            ("/v/b", Names::new("m", None)),
            ("/v/b/a", None),
            ("/v/b/m", Some(Names::ALL)),
            ("/v/b-", Some(Names::ALL)),
            ("/v/d", Names::new("", Some("x"))),
            ("/v/d/x", Names::new("", Some("k"))),
            ("/v/d/x/k", None),
            ("/v/e", None),
        ] {
            assert_eq!(interval.names_of(directory), expected, "{directory}");
        }
    }
}
