//! A tenant that writes at random, among so few names that they collide. Many of its writes are refused.

use gridlog_metadata::api::{Answer, Fields, Guard, Kind, Op};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::volume::{VOLUME, Volume};

pub const UPLOADS: &str = "/v/uploads";
pub const LEASE_MS: u64 = 10_000;

/// What a tenant does beside plain writes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Habits {
    pub deletes_for_good: bool,
    pub overwrites: bool,
    pub leases: bool,
    pub sets_quotas: bool,
}

pub struct Tenant {
    pub rng: SmallRng,
    pub habits: Habits,
}

/// A write that has succeeded.
pub enum Deed {
    /// The entry at this path has been made, or has new data.
    Wrote(String),
    /// What was at these paths has been moved or deleted.
    Took(Vec<String>),
    /// What was at the first of these paths has been deleted, and they have all been made.
    Remade(Vec<String>),
}

impl Tenant {
    pub fn act(&mut self, volume: &mut Volume) -> Option<Deed> {
        self.act_near(volume, "")
    }

    /// It prefers the entry at `aim`, if there is one, and leaves alone what a rollback has staged.
    pub fn act_near(&mut self, volume: &mut Volume, aim: &str) -> Option<Deed> {
        let (rng, habits, guard) = (&mut self.rng, self.habits, Guard::default());
        let mut listing = volume.listing(VOLUME);
        listing.retain(|path, _| !path.contains("/.") && path != UPLOADS);
        let directories = listing.iter().filter(|it| it.1.attributes.kind == Kind::Directory);
        let directory = directories.filter(|it| it.0.len() < 10).choose(rng)?.0;
        let to = &format!("{directory}/{}", ["a", "b", "c"].choose(rng)?);
        let (path, entry) = listing.iter().skip(1).choose(rng).or(listing.iter().next())?;
        let (path, entry) =
            listing.get_key_value(aim).filter(|_| rng.random()).unwrap_or((path, entry));
        let token = entry.attributes.lease.map(|it| it.token);
        let data = &format!("{}{}", volume.at.position.0, "+".repeat(rng.random_range(0..20)));
        let wrote = |path: &String| Deed::Wrote(path.clone());
        let took = |paths: &[&String]| Deed::Took(paths.iter().map(|&it| it.clone()).collect());
        match rng.random_range(0..32) {
            0..=5 => volume.make(to, Kind::Directory, "").ok().map(|_| wrote(to)),
            6..=11 => volume.make(to, Kind::File, data).ok().map(|_| wrote(to)),
            12 => volume.make(to, Kind::Symlink, "target").ok().map(|_| wrote(to)),
            _ if path == VOLUME => None,
            13..=16 => volume.rename(path, to, token).ok().map(|_| took(&[path, to])),
            17 => {
                let op = Op::Exchange { from: path, to, guard, to_guard: guard };
                volume.run(op).ok().map(|_| took(&[path, to]))
            }
            18..=20 => {
                let data = (habits.overwrites && entry.attributes.kind == Kind::File)
                    .then_some(data.as_bytes());
                let (size, mode) = (data.map(|it| it.len() as u64), Some(rng.random()));
                let fields = Fields { size, mode, data, ..Fields::default() };
                let guard = Guard { token, ..guard };
                volume.run(Op::Update { path, fields, guard }).ok().map(|_| wrote(path))
            }
            21..=23 => {
                let is_permanent = habits.deletes_for_good && rng.random_bool(0.4);
                volume.delete(path, is_permanent).ok().map(|_| took(&[path]))
            }
            // It deletes an entry, and makes it again with the names that it had.
            24..=26 => {
                volume.delete(path, false).ok()?;
                let mut made = Vec::new();
                let below = listing.range(path.clone()..).take_while(|it| it.0.starts_with(path));
                for (index, (path, old)) in
                    below.enumerate().filter(|it| it.0 == 0 || rng.random_bool(0.7))
                {
                    let outcome =
                        volume.make(path, old.attributes.kind, &format!("{data}/{index}"));
                    made.extend(outcome.ok().map(|_| path.clone()));
                }
                Some(if made.first() == Some(path) { Deed::Remade(made) } else { took(&[path]) })
            }
            27 => {
                let op = Op::TrashList { path: VOLUME, after: None, limit: None };
                let Ok(Answer::Trash(page)) = volume.run(op) else { panic!() };
                let id = page.entries.choose(rng)?.id;
                volume.run(Op::Undelete { to, id }).ok().map(|_| took(&[to]))
            }
            28 if habits.leases => {
                volume.run(Op::LeaseAcquire { path, ttl_ms: LEASE_MS }).ok().and(None)
            }
            29..=30 if habits.leases => match volume.listing(UPLOADS).into_iter().nth(1) {
                Some((upload, entry)) => {
                    let token = entry.attributes.lease.map(|it| it.token);
                    volume.rename(&upload, to, token).ok()?;
                    token.map(|token| volume.run(Op::LeaseRelease { path: to, token }));
                    Some(took(&[&upload, to]))
                }
                None => {
                    let path = &format!("{UPLOADS}/{}", volume.at.position.0);
                    volume.make(path, Kind::File, data).ok()?;
                    volume.run(Op::LeaseAcquire { path, ttl_ms: LEASE_MS }).ok().and(None)
                }
            },
            31 if habits.sets_quotas => self.limit(volume, directory).and(None),
            _ => None,
        }
    }

    /// Leaves little room in a directory, or none.
    pub fn limit(&mut self, volume: &mut Volume, path: &str) -> Option<()> {
        let Answer::Quota(quota) = volume.run(Op::QuotaGet { path }).ok()? else { panic!() };
        let (names, bytes) = match self.rng.random_bool(0.5) {
            true => (Some(quota.used_names + self.rng.random_range(0..4)), None),
            false => (None, Some(quota.used_bytes + self.rng.random_range(0..40))),
        };
        volume.run(Op::QuotaSet { path, names, bytes }).ok().map(drop)
    }
}
