//! Groups a partition's samples by directory, to find those that are hot and those that must stay whole.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_protocol::PartitionId;

use crate::cuts::{Point, Profile};
use crate::interval::{Interval, ancestors, join, name_in, split_last, successor, volume_path};
use crate::view::{Request, View};

/// A directory whose pages start at this many names is so large that few of them would span a cut.
const MANY_PAGES: usize = 16;
/// To see whether a directory's load moves on, its samples are divided into this many even parts. It does if
/// over half of the parts are then nearly deserted.
const PARTS: usize = 8;
const LEAST_SAMPLES_PER_PART: usize = 8;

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
    /// Its load soon leaves any range, as that of a queue does.
    moves_on: bool,
}

impl<'a> Directories<'a> {
    /// A rename from another partition counts for its target. All that is below a full quota counts
    /// for that directory's entry, since a cut through it would make each new name a transaction.
    pub fn of(requests: &'a [Request], view: &View, volume: &'a str, id: PartitionId) -> Self {
        let table = &view.volumes[volume].table;
        let is_ours = |path: &&String| volume_path(path) == volume && table.owner_of(path) == id;
        let mut all = BTreeMap::<_, Sampled<'_>>::new();
        for request in requests {
            if let Some(path) = request.path.iter().chain(&request.target).find(is_ours) {
                let full = ancestors(path).find(|&it| view.full_quotas.contains(it));
                let sampled = all.entry(full.unwrap_or(split_last(path).0)).or_default();
                sampled.paths.push(full.unwrap_or(path));
                sampled.pages.extend(request.is_list.then_some(&**path));
            }
        }
        Directories { volume, all }
    }

    /// Finds the directories whose load has moved on by the time of `later`.
    pub fn before(mut self, later: &Directories<'_>) -> Self {
        for (directory, Sampled { paths, moves_on, .. }) in &mut self.all {
            let Some(later) = later.all.get(directory).map(|it| &it.paths) else { continue };
            if paths.len().min(later.len()) >= PARTS * LEAST_SAMPLES_PER_PART {
                paths.sort_unstable();
                let parts = paths.chunks(paths.len().div_ceil(PARTS));
                let is_deserted = |part: &&[&str]| {
                    let names = part[0]..=part[part.len() - 1];
                    later.iter().filter(|&it| names.contains(it)).count() < later.len() / PARTS / 4
                };
                *moves_on = parts.filter(is_deserted).count() > PARTS / 2;
            }
        }
        self
    }

    pub fn profile(&self) -> Profile {
        let points = self.all.keys().flat_map(|directory| self.points_of(directory));
        // The volume's own entry cannot be cut from anything.
        Profile::new(points.filter(|point| point.path != self.volume).collect())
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
    /// the log, and costs more than the cut saves. So is one whose load moves on.
    fn points_of(&self, directory: &'a str) -> impl Iterator<Item = Point> {
        let Sampled { paths, pages, moves_on } = &self.all[directory];
        let is_listed = directory != self.volume
            && 2 * pages.len() > paths.len()
            && BTreeSet::from_iter(pages).len() < MANY_PAGES;
        let stays_whole = is_listed || *moves_on;
        let paths = paths.iter().map(move |&path| if stays_whole { directory } else { path });
        paths.map(|path| Point { path: path.into(), weight: 1.0 })
    }
}
