//! All the folders of records that one original cluster has, wherever they are.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use gridlog_protocol::Generation;
use tokio::time::timeout;

use super::UNKNOWN_PLACES;
use super::records::{Listing, OTHER_STORE_TIMEOUT, Records, name_in};
use crate::Error;

/// The folder beside a backup, and those that its manifest and the links lead to.
pub struct Group {
    /// The latest generation in any folder that could be read.
    pub latest: Generation,
    own: Records,
    own_address: Option<String>,
    /// By address. `None` for a folder that is gone, has been replaced, or cannot be read.
    others: BTreeMap<String, Option<(Records, Listing)>>,
}

impl Group {
    pub async fn around(own: &Records) -> Group {
        let own_address = own.address().await.ok().flatten();
        let mut group =
            Group { latest: own.own, own: own.clone(), own_address, others: BTreeMap::new() };
        let mut linked = own.inherited.clone();
        match own.list().await {
            Ok(listing) => group.note(&listing, &mut linked),
            // The links are unknown, so the group must not pass for whole.
            Err(_) => _ = group.others.insert(own.place.to_string(), None),
        }
        let read = async |address: &str| {
            let other = own.other(address).await?;
            other.list().await.ok().map(|listing| (other, listing))
        };
        while !linked.is_empty() {
            let mut unread = std::mem::take(&mut linked);
            unread.retain(|it| Some(it) != group.own_address.as_ref());
            unread.retain(|it| !group.others.contains_key(it));
            let found = join_all(unread.iter().map(|it| timeout(OTHER_STORE_TIMEOUT, read(it))));
            let found = found.await.into_iter().map(|outcome| outcome.ok().flatten());
            for (address, other) in unread.into_iter().zip(found) {
                other.iter().for_each(|(_, listing)| group.note(listing, &mut linked));
                group.others.insert(address, other);
            }
        }
        group
    }

    fn note(&mut self, listing: &Listing, linked: &mut BTreeSet<String>) {
        self.latest = self.latest.max(listing.latest);
        linked.extend(listing.links.iter().cloned());
    }

    /// Fails if a restore may have been recorded in a folder that could not be read.
    pub fn check_whole(&self) -> Result<(), Error> {
        let places = self.names_where(|listing| listing.is_none()).join(" and ");
        match places.is_empty() {
            true if self.others.contains_key(UNKNOWN_PLACES) => {
                Err(Error::PlacesUnknown(self.latest))
            }
            true => Ok(()),
            false => Err(Error::RecordsOutOfReach { places, latest: self.latest }),
        }
    }

    /// The other folders that are not known to have a record of `generation` or a later one.
    pub fn lacking(&self, generation: Generation) -> Vec<String> {
        let mut names = self.names_where(|it| it.is_none_or(|it| it.latest < generation));
        names.retain(|name| *name != self.own.place.to_string());
        names
    }

    /// A folder in another store or on another machine may have the same name as this one.
    fn describe(&self, address: &str) -> String {
        match address.split_once('\n') {
            Some((name, location)) if name == self.own.place.to_string() => {
                format!("another folder named {name} ({location})")
            }
            _ => name_in(address).into(),
        }
    }

    fn names_where(&self, holds: impl Fn(Option<&Listing>) -> bool) -> Vec<String> {
        let chosen = self.others.iter().filter(|(_, it)| holds(it.as_ref().map(|it| &it.1)));
        let mut names: Vec<_> = chosen.map(|(address, _)| self.describe(address)).collect();
        names.retain(|name| name != UNKNOWN_PLACES);
        names.dedup();
        names
    }

    /// Records `generation` as that of `owner`, in every folder that can be written.
    ///
    /// All restores write in the same order, so of two that race, the first to write wins. Another
    /// folder may be read-only if it has a link to this one, since restores from there then look here.
    /// The operator's choice of a generation does not need that link.
    pub async fn record(
        &self,
        generation: Generation,
        owner: &str,
        is_operators_choice: bool,
    ) -> Result<(), Error> {
        let name = generation.to_string();
        let reached = self.others.values().flatten().map(|(other, it)| (other, Some(it)));
        let mut folders: Vec<_> = reached.chain([(&self.own, None)]).collect();
        folders.sort_by_key(|(records, _)| records.place.to_string());
        let (mut written, mut unwritten) = (Vec::new(), Vec::new());
        for (records, listing) in folders {
            match records.create(&name, owner).await {
                Ok(true) => written.push(records),
                Ok(false) if records.is_one_of(&written, &name, owner).await => {}
                Ok(false) => return Err(Error::GenerationUsed(generation)),
                Err(error) => unwritten.push((records, listing, error)),
            }
        }
        let mut outcome = Ok(());
        for (records, listing, error) in unwritten {
            if records.is_one_of(&written, &name, owner).await {
                continue;
            }
            // A restore from there may be racing with this one. Each reads after it has written.
            let latest = records.latest().await;
            // A write that has failed, as in its sync, may still have left this restore's own record.
            let is_own = records.has(&name, owner).await.unwrap_or(false);
            if latest.as_ref().is_ok_and(|&it| it > generation || it == generation && !is_own) {
                return Err(Error::GenerationUsed(generation));
            }
            let looks_here =
                |it: &Listing| self.own_address.iter().any(|own| it.links.contains(own));
            if !listing.is_some_and(|it| is_operators_choice || (latest.is_ok() && looks_here(it)))
            {
                outcome = Err(error);
            }
        }
        outcome
    }
}
