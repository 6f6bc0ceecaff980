//! Finds the watchers that a change may concern, without looking at the others.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

#[derive(Debug, Default)]
pub struct PathIndex {
    /// By their paths, each with a `/` at its end.
    watchers: BTreeMap<String, Vec<usize>>,
    /// The least and the greatest length of all the keys that it has had. They save most lookups.
    lengths: Option<(usize, usize)>,
}

fn key_of(path: &str) -> String {
    [path.trim_end_matches('/'), "/"].concat()
}

impl PathIndex {
    pub fn insert(&mut self, path: &str, watcher: usize) {
        let key = key_of(path);
        let (least, most) = self.lengths.unwrap_or((usize::MAX, 0));
        self.lengths = Some((least.min(key.len()), most.max(key.len())));
        self.watchers.entry(key).or_default().push(watcher);
    }

    pub fn remove(&mut self, path: &str, watcher: usize) {
        let key = key_of(path);
        let watchers = self.watchers.get_mut(&key).expect("it was inserted");
        watchers.retain(|&it| it != watcher);
        if watchers.is_empty() {
            self.watchers.remove(&key);
        }
    }

    /// Calls `each` with every watcher at, above or below `path`.
    pub fn around(&self, path: &str, mut each: impl FnMut(&usize)) {
        let (path, (least, most)) = (path.trim_end_matches('/'), self.lengths.unwrap_or((1, 0)));
        let ends = (least..=most.min(path.len())).filter(|end| path.as_bytes()[end - 1] == b'/');
        ends.filter_map(|end| self.watchers.get(&path[..end])).flatten().for_each(&mut each);
        if path.len() >= most {
            return;
        }
        let key = key_of(path);
        let from_here = self.watchers.range::<str, _>((Included(&*key), Unbounded));
        let within = from_here.take_while(|it| it.0.starts_with(&key)).map(|it| it.1);
        within.flatten().for_each(each);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_those_at_above_and_below_a_path_and_no_others() {
        let paths = ["/", "/v", "/v/a", "/v/a/b/c", "/v/a-", "/v/ab", "/w/a", "/v/a/gone"];
        let (mut index, mut found) = (PathIndex::default(), Vec::new());
        paths.iter().enumerate().for_each(|(watcher, path)| index.insert(path, watcher));
        index.remove("/v/a/gone", 7);
        index.around("/v/a", |&watcher| found.push(watcher));
        assert_eq!(found, [0, 1, 2, 3]);
    }
}
