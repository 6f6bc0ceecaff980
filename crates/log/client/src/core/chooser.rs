//! Which pair a session would rather have, and how soon it looks for that one again.

use std::time::Duration;

use gridlog_flow::Backoff;
use gridlog_protocol::{NodeId, Role, Time};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::directory::View;
use super::link::Link;
use super::pair::{Choice, Pair};

/// For this long, a node that failed is chosen only if the others have failed since.
const GRUDGE: Duration = Duration::from_secs(30);

// In multiples of the cluster's patience.
const FIRST_HOMING: u32 = 4;
const HOMING: u32 = 200;
/// A sidecar is cheap to try, and its host's network may not carry the clients' packets without it.
const SIDECAR_HOMING: u32 = 10;
/// The same for a sidecar that keeps failing after it has come back.
const FLAPPING_SIDECAR_HOMING: u32 = 50;

/// Ranks nodes in an order of the session's own (rendezvous hashing). So sessions spread evenly,
/// those of a failed node scatter over the rest, and a new node draws only its share.
pub struct Chooser {
    /// See [`Options::home`](super::Options::home).
    home: Option<u32>,
    taste: u64,
    /// Oldest first.
    blamed: Vec<(NodeId, Time)>,
    /// Since when it has had its first choice.
    came_home: Option<Time>,
    /// When it last had to do without.
    left_home: Option<Time>,
    /// How often it has been driven out since its last long stay there.
    exiles: u32,
    /// How often it has tried to leave a server for a sidecar, since it was last at one. Any process
    /// may listen under a sidecar's name, so each try goes to the next of those on this host.
    sidecar_tries: usize,
}

impl Chooser {
    pub fn new(home: Option<u32>, taste: u64) -> Chooser {
        Chooser {
            home,
            taste,
            blamed: Vec::new(),
            came_home: None,
            left_home: None,
            exiles: 0,
            sidecar_tries: 0,
        }
    }

    /// Whether it was given a home, and is there.
    pub fn is_at_home(&self) -> bool {
        self.home.is_some() && self.came_home.is_some()
    }

    /// Blames those of the pair's nodes that `is_guilty`.
    pub fn blame(&mut self, pair: &Pair, now: Time, is_guilty: impl Fn(&Link) -> bool) {
        self.blame_nodes(pair.links().filter(|link| is_guilty(link)).filter_map(Link::node), now);
    }

    pub fn blame_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>, now: Time) {
        for node in nodes {
            self.blamed.retain(|&(blamed, _)| blamed != node);
            self.blamed.push((node, now));
        }
    }

    /// Forgives the pair that serves. A session with a home or a sidecar wants it back, so it
    /// forgives them all.
    pub fn forgive(&mut self, Choice { batcher, unbatcher }: Choice, view: &View) {
        let bears_grudges = self.home.is_none() && view.sidecars.is_empty();
        self.blamed
            .retain(|&(blamed, _)| bears_grudges && blamed != batcher && blamed != unbatcher);
        let is_at_sidecar = view.sidecars.contains(&batcher);
        self.sidecar_tries = if is_at_sidecar { 0 } else { self.sidecar_tries + 1 };
    }

    pub fn forgive_sidecar(&mut self, sidecar: NodeId) {
        self.blamed.retain(|&(blamed, _)| blamed != sidecar);
    }

    pub fn choose(&mut self, view: &View, redirect: Option<NodeId>, now: Time) -> Choice {
        self.blamed.retain(|&(_, at)| now.since(at) < GRUDGE);
        self.choose_despite(&self.blamed, self.sidecar_tries, view, redirect)
    }

    /// Says how long to stay with `choice` before looking for a better one, if there may be any.
    pub fn settle(
        &mut self,
        choice: Choice,
        view: &View,
        patience: Duration,
        now: Time,
    ) -> Option<Duration> {
        // This host's sidecar may only be late in starting.
        let may_find_sidecar = view.sidecars.is_empty() && view.has_unseen_sidecars;
        if choice == self.choose_despite(&[], 0, view, None) && !may_find_sidecar {
            self.came_home.get_or_insert(now);
            self.left_home = None;
            return None;
        }
        let longest = patience * HOMING;
        let came_home = self.came_home.take();
        if came_home.is_some_and(|at| now.since(at) >= longest) {
            self.exiles = 0;
        }
        if self.home.is_none() && view.sidecars.is_empty() && !may_find_sidecar {
            return Some(longest);
        }
        // Sessions that a fault drove from their homes can keep a full cluster overloaded. So they soon
        // try to go back, unless the home has been failing for long, or keeps failing when they do.
        self.exiles = self.exiles.saturating_add(came_home.is_some().into());
        let (while_failing, while_flapping) = match view.sidecars.is_empty() {
            true => (longest, longest),
            false => (patience * SIDECAR_HOMING, patience * FLAPPING_SIDECAR_HOMING),
        };
        let away = now.since(*self.left_home.get_or_insert(now));
        let backoff = Backoff { first: patience * FIRST_HOMING, longest: while_flapping };
        Some(backoff.after(self.exiles.saturating_sub(1)).max(while_failing.min(away / 2)))
    }

    fn choose_despite(
        &self,
        blamed: &[(NodeId, Time)],
        sidecar_tries: usize,
        view: &View,
        redirect: Option<NodeId>,
    ) -> Choice {
        let View { membership, batchers, unbatchers, sidecars, .. } = view;
        let directed = batchers.iter().position(|&batcher| Some(batcher) == redirect);
        // The sessions of a host that has lost its sidecar are too many for any one batcher.
        let home = self.home.filter(|_| sidecars.is_empty());
        let homes = home.map(|home| homes(home, batchers.len()));
        let rank = |index| homes.iter().flatten().take_while(|&&home| home != index).count();
        let index = directed.unwrap_or_else(|| self.best(batchers, blamed, rank));
        let mut batcher = batchers[index];
        if directed.is_none() && !sidecars.is_empty() {
            batcher = self.sidecar_or(batcher, sidecars, blamed, sidecar_tries);
        }
        if membership.has_role(batcher, Role::Unbatcher) {
            return Choice { batcher, unbatcher: batcher };
        }
        // The results of one batch should fan out to as few unbatchers as they can.
        let groups = batchers.len().min(unbatchers.len());
        let rank = |other| usize::from(other % groups != index % groups);
        Choice { batcher, unbatcher: unbatchers[self.best(unbatchers, blamed, rank)] }
    }

    /// One of the `sidecars`, unless `server` has the better record. A host may have two sidecars, but
    /// any number of processes that pose as one, so two failures count against them all.
    fn sidecar_or(
        &self,
        server: NodeId,
        sidecars: &[NodeId],
        blamed: &[(NodeId, Time)],
        tries: usize,
    ) -> NodeId {
        let due = (self.best(sidecars, &[], |_| 0) + tries.saturating_sub(1)) % sidecars.len();
        let sidecar = sidecars[self.best(sidecars, blamed, |index| usize::from(index != due))];
        let nodes = || blamed.iter().map(|&(node, _)| node);
        let last_but_one = nodes().rev().filter(|node| sidecars.contains(node)).nth(1);
        let blame = |node| nodes().position(|blamed| blamed == node);
        if blame(sidecar).max(last_but_one.and_then(blame)) <= blame(server) {
            sidecar
        } else {
            server
        }
    }

    fn best(
        &self,
        nodes: &[NodeId],
        blamed: &[(NodeId, Time)],
        rank: impl Fn(usize) -> usize,
    ) -> usize {
        let order = |&index: &usize| {
            let node = nodes[index];
            let blame = blamed.iter().position(|&(blamed, _)| blamed == node);
            (blame, rank(index), xxh3_64_with_seed(&node.0.to_le_bytes(), self.taste))
        };
        (0..nodes.len()).min_by_key(order).expect("a sound membership has every role")
    }
}

/// Which of `count` batchers is the session's home, and which its second. Each one's stretch of the
/// range is dealt evenly among the rest, for chance would deal a few busy sessions unevenly.
fn homes(home: u32, count: usize) -> [usize; 2] {
    let place = u64::from(home) * count as u64;
    let (first, within) = ((place >> 32) as usize, u64::from(place as u32));
    let step = 1 + ((within * (count as u64 - 1)) >> 32) as usize;
    [first, (first + step) % count]
}
