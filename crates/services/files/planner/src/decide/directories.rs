//! Groups a partition's samples by directory, to find those that are hot and those that must stay whole.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_protocol::PartitionId;

use crate::cuts::{Point, Profile};
use crate::interval::{Interval, join, name_in, split_last, successor, volume_path};
use crate::table::Table;
use crate::view::Request;

/// A directory whose pages start at this many names is so large that few of them would span a cut.
const MANY_PAGES: usize = 16;

/// One partition's samples of one volume, by the directory that each name is in.
pub struct Directories<'a> {
    volume: &'a str,
    all: BTreeMap<&'a str, Sampled<'a>>,
}

#[derive(Default)]
struct Sampled<'a> {
    paths: Vec<&'a str>,
    /// Those of `paths` at which a page starts.
    pages: Vec<&'a str>,
}

impl<'a> Directories<'a> {
    /// A rename from another partition counts for its target.
    pub fn of(requests: &'a [Request], volume: &'a str, table: &Table, id: PartitionId) -> Self {
        let is_ours = |path: &&String| volume_path(path) == volume && table.owner_of(path) == id;
        let mut all = BTreeMap::<_, Sampled<'_>>::new();
        for request in requests {
            if let Some(path) = request.path.iter().chain(&request.target).find(is_ours) {
                let sampled = all.entry(split_last(path).0).or_default();
                sampled.paths.push(path);
                sampled.pages.extend(request.is_list.then_some(&**path));
            }
        }
        Directories { volume, all }
    }

    pub fn profile(&self) -> Profile {
        Profile::new(self.all.keys().flat_map(|directory| self.points_of(directory)).collect())
    }

    /// Cuts out the directories that have at least `piece_samples`, in pieces of about that many.
    /// Returns the pieces, and how many samples they have together.
    pub fn hot_pieces(&self, piece_samples: f32) -> (Vec<Interval>, usize) {
        let count = |it: &str| self.all[it].paths.len() as f32 / piece_samples;
        let hot = self.all.keys().copied().filter(|&it| it != self.volume && count(it) >= 1.0);
        let hot = Vec::from_iter(hot);
        let (mut pieces, mut samples) = (Vec::new(), 0);
        // A piece has all that is below its directory, and pieces must not overlap.
        for &directory in hot.iter().filter(|it| hot.iter().all(|to| name_in(it, to).is_none())) {
            let (parent, name) = split_last(directory);
            let Some(end) = successor(name) else { continue };
            let cuts = Profile::new(self.points_of(directory).collect())
                .pieces(count(directory).round() as usize);
            // The entry moves too. Without a boundary, the directory would be merged as a rename's leftover.
            let mut bounds = vec![directory.to_owned()];
            bounds.extend(cuts.into_iter().map(|cut| cut.start));
            bounds.push(join(parent, &end));
            pieces.extend(bounds.windows(2).map(|pair| Interval {
                directory: self.volume.into(),
                start: pair[0].clone(),
                end: Some(pair[1].clone()),
            }));
            samples += self.all[directory].paths.len();
        }
        (pieces, samples)
    }

    /// A directory of a few pages that is mostly listed is one point. A page that spans a cut goes through
    /// the log, and costs more than the cut saves.
    fn points_of(&self, directory: &'a str) -> impl Iterator<Item = Point> {
        let Sampled { paths, pages } = &self.all[directory];
        let stays_whole = directory != self.volume
            && 2 * pages.len() > paths.len()
            && BTreeSet::from_iter(pages).len() < MANY_PAGES;
        let paths = paths.iter().map(move |&path| if stays_whole { directory } else { path });
        paths.map(|path| Point { path: path.into(), weight: 1.0 })
    }
}
