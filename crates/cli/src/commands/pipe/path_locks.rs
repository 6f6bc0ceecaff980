//! Keeps lines apart whose order could matter: one is a write, and the path of one is at or below
//! that of the other. It is hierarchical locking, with intention locks on a path's ancestors.

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use gridlog_metadata::api::{Op, volume_of};

#[derive(Clone, Copy)]
enum Mode {
    ReadBelow,
    WriteBelow,
    Read,
    Write,
}

impl Mode {
    fn conflicts(self) -> &'static [Mode] {
        match self {
            Mode::ReadBelow => &[Mode::Write],
            Mode::WriteBelow => &[Mode::Read, Mode::Write],
            Mode::Read => &[Mode::WriteBelow, Mode::Write],
            Mode::Write => &[Mode::ReadBelow, Mode::WriteBelow, Mode::Read, Mode::Write],
        }
    }
}

/// The locks that one line needs. A path is known by its hash, and a collision only costs a wait.
#[derive(Default)]
pub struct Access(Vec<(u64, Mode)>);

impl Access {
    pub fn of(op: Op<'_>) -> Access {
        let (above, at) = match op.is_read() {
            true => (Mode::ReadBelow, Mode::Read),
            false => (Mode::WriteBelow, Mode::Write),
        };
        let key = |path: &str| FixedState::default().hash_one(path);
        let mut locks = Vec::new();
        for path in [widest_path(op)].into_iter().chain(op.destination()) {
            let path = path.trim_end_matches('/');
            locks.extend(path.match_indices('/').map(|(end, _)| (key(&path[..end]), above)));
            locks.push((key(path), at));
        }
        Access(locks)
    }
}

/// A write that may change more than its own path, as `mkdir` with `parents` does, takes its volume.
/// One that follows a lease takes `/`, since the file may be anywhere.
fn widest_path(op: Op<'_>) -> &str {
    let path = op.path();
    let volume = || path.get(..=volume_of(path).len()).unwrap_or(path);
    match op.general() {
        _ if matches!(op, Op::UpdateHeld { .. } | Op::LeaseHeld { .. }) => "/",
        Op::Make { .. } | Op::Update { .. } | Op::Remove { .. } | Op::Move { .. } => path,
        Op::Lease { .. } | Op::Limit { .. } => path,
        _ if op.is_read() => path,
        _ => volume(),
    }
}

/// How many lines hold each path, in each [`Mode`].
#[derive(Default)]
pub struct PathLocks(HashMap<u64, [u32; 4]>);

impl PathLocks {
    /// Takes all of the locks, or none.
    pub fn try_lock(&mut self, access: &Access) -> bool {
        let is_free = access.0.iter().all(|(key, mode)| {
            let held = self.0.get(key).unwrap_or(&[0; 4]);
            mode.conflicts().iter().all(|&other| held[other as usize] == 0)
        });
        for &(key, mode) in access.0.iter().filter(|_| is_free) {
            self.0.entry(key).or_default()[mode as usize] += 1;
        }
        is_free
    }

    pub fn unlock(&mut self, access: &Access) {
        for &(key, mode) in &access.0 {
            let Entry::Occupied(mut held) = self.0.entry(key) else { panic!("it was not locked") };
            held.get_mut()[mode as usize] -= 1;
            if *held.get() == [0; 4] {
                held.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_write_and_a_line_at_above_or_below_its_path_wait_for_each_other() {
        let read = |path| Op::Stat { path };
        let write = |path| Op::Mkdir { path, mode: None, owner: None };
        let rename =
            |from, to| Op::Rename { from, to, replace: false, token: None, to_token: None };
        let release = |path| Op::LeaseRelease { path, token: 7 };
        let following = |path| release(path).following(Some(3)).unwrap();
        for (one, other, may_overlap) in [
            (write("/v/a"), write("/v/ab"), true),
            (write("/v/a/x"), read("/v/b"), true),
            (read("/v"), read("/v/a"), true),
            (read("/v/a"), read("/v/a"), true),
            (write("/v/a"), write("/v/a"), false),
            (write("/v/a"), read("/v/a"), false),
            (write("/v/a"), read("/"), false),
            (write("/v/a"), read("/v/a/b/c"), false),
            (rename("/v/a", "/w/b"), write("/w/b/c"), false),
            (release("/v/old"), read("/v/new"), true),
            (following("/v/old"), read("/v/new"), false),
            (following("/v/old"), read("/w/new"), false),
        ] {
            for pair in [[one, other], [other, one]] {
                let (mut locks, [first, second]) = (PathLocks::default(), pair.map(Access::of));
                assert!(locks.try_lock(&first));
                assert_eq!(locks.try_lock(&second), may_overlap, "{pair:?}");
                locks.unlock(&first);
                assert!(may_overlap || locks.0.is_empty());
            }
        }
    }
}
