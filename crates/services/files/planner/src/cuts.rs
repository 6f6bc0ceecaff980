//! Chooses where to cut a tree, from a sample of its paths in which each has a weight.
//!
//! The pieces are intervals in tree order, so `n` pieces take only `n - 1` cuts, and a piece keeps
//! its share of a load that shifts a little. A cut needs every directory above it to be split, so
//! each is put at the shallowest place that is near enough to an even division. That also keeps a
//! directory whole unless it is too heavy for one piece.

use crate::interval::{Interval, ancestors, name_in, tree_order, volume_path};
use crate::limits::MAX_CUT_DEPTH;

/// How far a cut may be from an even division, as a share of one piece.
const TOLERANCE: f64 = 0.15;
/// The last piece may leave out this share of its weight, if that keeps it in a smaller directory.
const STRAY_SHARE: f64 = 0.05;

/// A path below a volume, and how much load or data it stands for.
#[derive(Clone, Debug, PartialEq)]
pub struct Point {
    pub path: String,
    pub weight: f64,
}

/// Points of one volume in tree order.
pub struct Profile {
    paths: Vec<String>,
    /// The weight before each path, and then the total.
    before: Vec<f64>,
}

impl Profile {
    pub fn new(mut points: Vec<Point>) -> Profile {
        for Point { path, .. } in &mut points {
            // No directory deeper than this is split, so what is in one cannot be cut.
            let slash = path.match_indices('/').nth(MAX_CUT_DEPTH + 1).map(|(slash, _)| slash);
            path.truncate(slash.unwrap_or(path.len()));
        }
        points.sort_by(|left, right| tree_order(&left.path, &right.path));
        let mut profile = Profile { paths: Vec::new(), before: vec![0.0] };
        for Point { path, weight } in points {
            let total = profile.total() + weight;
            if profile.paths.last() == Some(&path) {
                profile.before.pop();
            } else {
                profile.paths.push(path);
            }
            profile.before.push(total);
        }
        profile
    }

    /// Cuts it into at most `count` pieces of about equal weight, and returns all but the first.
    pub fn pieces(&self, count: usize) -> Vec<Interval> {
        self.pieces_after(1.0 / count as f64, count.saturating_sub(1))
    }

    /// Leaves about `share` of the weight, and cuts what follows into at most `count` even pieces.
    pub fn pieces_after(&self, share: f64, count: usize) -> Vec<Interval> {
        if count == 0 {
            return Vec::new();
        }
        let first = self.total() * share;
        let mut gaps = Vec::from_iter(self.best_gap(0, first, first * TOLERANCE));
        for left in (2..=count).rev() {
            // What is left is shared anew, so that one very heavy path does not starve the rest.
            let last = gaps.last().copied().unwrap_or(0);
            let piece = (self.total() - self.before[last]) / left as f64;
            gaps.extend(self.best_gap(last, self.before[last] + piece, piece * TOLERANCE));
        }
        self.intervals(&gaps)
    }

    /// As [`pieces`](Self::pieces), for paths that are all below `directory`. The last piece ends
    /// where that does.
    pub fn pieces_to_the_end_of(&self, directory: &str, count: usize) -> Vec<Interval> {
        let extend = |piece| Interval { directory: directory.into(), ..piece };
        self.pieces(count).into_iter().map(extend).collect()
    }

    /// The piece that begins once `share` of the weight has passed, and ends where `directory` does.
    pub fn tail(&self, directory: &str, share: f64) -> Option<Interval> {
        let tolerance = self.total() * (1.0 - share) * TOLERANCE;
        let start = self.cut_at(self.best_gap(0, self.total() * share, tolerance)?).into();
        Some(Interval { start, ..Interval::below(directory) })
    }

    /// A piece that ends where `directory` does and has nearly `most` of the weight, with its share.
    pub fn tail_within(&self, directory: &str, most: f64) -> Option<(Interval, f64)> {
        let share_after = |gap: usize| 1.0 - self.before[gap] / self.total();
        let too_early = (1..self.paths.len()).take_while(|&gap| share_after(gap) > most).count();
        let weight = self.total() * most;
        let tolerance = weight * TOLERANCE;
        let gap = self.best_gap(too_early, self.total() - weight + tolerance, tolerance)?;
        let start = self.cut_at(gap).into();
        Some((Interval { start, ..Interval::below(directory) }, share_after(gap)))
    }

    fn total(&self) -> f64 {
        self.before[self.paths.len()]
    }

    /// A gap after `last` that has about `ideal` weight before it. Gap `n` is just before path `n`.
    fn best_gap(&self, last: usize, ideal: f64, tolerance: f64) -> Option<usize> {
        let miss = |&gap: &usize| (self.before[gap] - ideal).abs();
        let nearer = |left: &usize, right: &usize| miss(left).total_cmp(&miss(right));
        let depth = |&gap: &usize| ancestors(self.cut_at(gap)).count();
        let gaps = last + 1..self.paths.len();
        let near = gaps.clone().filter(|gap| miss(gap) <= tolerance);
        let shallowest = near.min_by(|a, b| depth(a).cmp(&depth(b)).then_with(|| nearer(a, b)));
        shallowest.or_else(|| gaps.min_by(nearer))
    }

    /// The shortest path that is after the one before the gap, and at or above the one after it.
    fn cut_at(&self, gap: usize) -> &str {
        let (left, right) = (&self.paths[gap - 1], &self.paths[gap]);
        ancestors(right).find(|above| tree_order(above, left).is_gt()).unwrap_or(right)
    }

    fn intervals(&self, gaps: &[usize]) -> Vec<Interval> {
        let interval = |(index, &gap): (usize, &usize)| {
            let start = self.cut_at(gap);
            let end = gaps.get(index + 1).map(|&next| self.cut_at(next).to_owned());
            let directory =
                if end.is_some() { volume_path(start) } else { self.last_directory(gap) };
            Interval { directory: directory.into(), start: start.into(), end }
        };
        gaps.iter().enumerate().map(interval).collect()
    }

    /// The deepest directory that holds nearly all the weight after a gap. The last piece ends
    /// where this does, so that cutting a hot directory leaves the cold data after it in place.
    fn last_directory(&self, gap: usize) -> &str {
        let enough = self.total() - (self.total() - self.before[gap]) * STRAY_SHARE;
        let after = self.before.partition_point(|&weight| weight < enough);
        let last = &self.paths[after.clamp(gap + 1, self.paths.len()) - 1];
        let above = ancestors(self.cut_at(gap)).take_while(|it| name_in(it, last).is_some());
        above.last().expect("all the paths are below one volume")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn profile(directories: &[(&str, usize)]) -> Profile {
        let files = |&(directory, count): &(&str, usize)| {
            let point = |file| Point { path: format!("{directory}/{file:04}"), weight: 1.0 };
            (0..count).map(point).collect::<Vec<_>>()
        };
        Profile::new(directories.iter().flat_map(files).collect())
    }

    fn starts(pieces: &[Interval]) -> Vec<&str> {
        pieces.iter().map(|piece| &*piece.start).collect()
    }

    #[test]
    fn a_cut_goes_between_directories_if_that_is_nearly_even() {
        let profile = profile(&[("/v/a/x", 250), ("/v/a/y", 200), ("/v/b/x", 50), ("/v/b/y", 500)]);
        assert_eq!(starts(&profile.pieces(2)), ["/v/b"]);
        assert_eq!(starts(&profile.pieces(4)), ["/v/a/y", "/v/b/y", "/v/b/y/0250"]);
    }

    #[test]
    fn cutting_a_hot_directory_leaves_the_rest_of_the_volume_in_place() {
        let pieces = profile(&[("/v/a", 5), ("/v/m/hot", 1000), ("/v/z", 5)]).pieces(2);
        let (directory, start) = ("/v/m/hot".into(), "/v/m/hot/0500".into());
        assert_eq!(pieces, [Interval { directory, start, end: None }]);
    }

    #[test]
    fn a_directory_that_is_too_deep_to_split_is_kept_whole() {
        for (depth, pieces) in [(MAX_CUT_DEPTH, 1), (MAX_CUT_DEPTH + 1, 0)] {
            assert_eq!(profile(&[(&"/d".repeat(depth), 100)]).pieces(2).len(), pieces);
        }
    }

    #[test]
    fn one_path_cannot_be_cut() {
        let points = vec![Point { path: "/v/only".into(), weight: 1.0 }; 100];
        assert_eq!(Profile::new(points).pieces(8), []);
        assert_eq!(Profile::new(Vec::new()).pieces(8), []);
    }
}
