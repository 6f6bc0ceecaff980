//! The names under which entries wait on their way. They are at the volume's top, where every later run finds them.
//!
//! ```text
//! .rollback-of-{owner}-{l or t}{ID}-{label}
//! ```
//!
//! The owner has a hash of each name in the rolled-back path, so the owner of a path begins with that of any directory
//! above it. `l` marks an entry that was alive, and `t` one from the trash. The label is the entry's own path, which
//! the trash then shows if the entry goes back there.
//!
//! **Invariant: nothing at or below a `t` name has to stay alive.** It has come from the trash, or is a successor
//! that has been exchanged away. So all of it may go to the trash at once.
//!
//! A live entry that makes way waits beside the name that it frees, and so does an old directory that is taking over
//! from a newer one. They then stay below their quotas, and within the tree that a later run reads.
//!
//! They are not in a directory of their own, since that would need a name under a quota that may be exactly full.

use xxhash_rust::xxh3::xxh3_64;

use crate::commands::past::join;

/// Begins every such name, and those of release 0.4 too.
pub const ANY_PREFIX: &str = ".rollback-";
const PREFIX: &str = ".rollback-of-";
/// With so many hashes and so long a label, a name still fits in 255 bytes.
const MOST_HASHES: usize = 12;
const MOST_LABEL_BYTES: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Alive,
    Trash,
}

/// The parts of such a name.
pub struct Staged<'a> {
    owner: &'a str,
    pub origin: Origin,
    label: &'a str,
}

impl Staged<'_> {
    pub fn parse(name: &str) -> Option<Staged<'_>> {
        let (owner, rest) = name.strip_prefix(PREFIX)?.split_once('-')?;
        let (marked_id, label) = rest.split_once('-')?;
        let origin = match marked_id.split_at_checked(1)? {
            (_, id) if id.parse::<u64>().is_err() => return None,
            ("l", _) => Origin::Alive,
            ("t", _) => Origin::Trash,
            _ => return None,
        };
        Some(Staged { owner, origin, label })
    }
}

/// The staging of the rollbacks of one path.
pub struct Staging {
    pub volume: String,
    owner: String,
}

impl Staging {
    pub fn of(top: &str) -> Staging {
        let mut names = top[1..].splitn(1 + MOST_HASHES, '/');
        let volume = join("/", names.next().unwrap_or_default());
        let owner = names.map(|it| format!("{:08x}", xxh3_64(it.as_bytes()) as u32)).collect();
        Staging { volume, owner }
    }

    /// Whether a rollback of this path, or of one below it, gave the name.
    pub fn owns(&self, staged: &Staged<'_>) -> bool {
        staged.owner.starts_with(&self.owner)
    }

    /// Whether a rollback of this path, or of one above it, gave the name.
    pub fn is_within(&self, staged: &Staged<'_>) -> bool {
        self.owner.starts_with(staged.owner)
    }

    /// The name at the volume's top that a path goes through, if it is a staged one, and the rest of the path.
    pub fn split<'a>(&self, path: &'a str) -> Option<(Staged<'a>, &'a str)> {
        let below = path.strip_prefix(&self.volume)?.strip_prefix('/')?;
        let (name, rest) = below.split_at(below.find('/').unwrap_or(below.len()));
        Some((Staged::parse(name)?, rest))
    }

    /// A name for the entry that is known by `path`.
    pub fn name(&self, origin: Origin, number: u64, path: &str) -> String {
        let mark = if origin == Origin::Alive { 'l' } else { 't' };
        format!("{PREFIX}{}-{mark}{number}-{}", self.owner, self.label(path))
    }

    /// Whether the entry with that name was known by a path in the same directory as `path`.
    pub fn was_beside(&self, staged: &Staged<'_>, path: &str) -> bool {
        let directory_of = |label: &str| label.rsplit_once('%').map(|it| it.0.to_owned());
        directory_of(staged.label) == directory_of(&self.label(path))
    }

    fn label(&self, path: &str) -> String {
        let label = match self.split(path) {
            Some((staged, rest)) => [staged.label, rest].concat(),
            None => path.get(self.volume.len() + 1..).unwrap_or_default().into(),
        };
        let start = label.ceil_char_boundary(label.len().saturating_sub(MOST_LABEL_BYTES));
        label[start..].replace('/', "%")
    }
}

/// The ID of the rolled-back entry, if release 0.4 gave this name to an entry on its way. It left such entries inside
/// the rolled-back path, or beside it.
pub fn top_in_name_of_0_4(name: &str) -> Option<u64> {
    let numbers = name.strip_prefix(ANY_PREFIX)?.split('-').map(|it| it.parse().ok());
    numbers.collect::<Option<Vec<u64>>>().filter(|it| it.len() == 3).map(|it| it[0])
}
