//! Finds the watchers that a change may concern, without looking at the others.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

/// Watchers by their paths, each with a `/` at its end.
#[derive(Debug, Default)]
pub struct PathIndex(BTreeMap<String, Vec<usize>>);

fn key_of(path: &str) -> String {
    [path.trim_end_matches('/'), "/"].concat()
}

impl PathIndex {
    pub fn insert(&mut self, path: &str, watcher: usize) {
        self.0.entry(key_of(path)).or_default().push(watcher);
    }

    pub fn remove(&mut self, path: &str, watcher: usize) {
        let key = key_of(path);
        let watchers = self.0.get_mut(&key).expect("it was inserted");
        watchers.retain(|&it| it != watcher);
        if watchers.is_empty() {
            self.0.remove(&key);
        }
    }

    /// Calls `each` with every watcher at, above or below `path`.
    pub fn around(&self, path: &str, each: impl FnMut(&usize)) {
        let key = key_of(path);
        let above = key[..key.len() - 1].match_indices('/');
        let above = above.filter_map(|(end, _)| self.0.get(&key[..=end]));
        let from_here = self.0.range::<str, _>((Included(&*key), Unbounded));
        let within = from_here.take_while(|it| it.0.starts_with(&key)).map(|it| it.1);
        above.chain(within).flatten().for_each(each);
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
