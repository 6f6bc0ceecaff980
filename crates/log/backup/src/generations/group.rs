//! All the folders of records that one original cluster has, wherever they are.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use gridlog_protocol::Generation;
use tokio::time::timeout;

use super::records::{Listing, OTHER_STORE_TIMEOUT, Records, name_in, unless_unwritable};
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
        if let Ok(listing) = own.list().await {
            group.note(&listing, &mut linked);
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

    /// The other folders that are not known to have a record of `generation` or a later one.
    pub fn lacking(&self, generation: Generation) -> Vec<String> {
        let lacks =
            |it: &Option<(_, Listing)>| it.as_ref().is_none_or(|it| it.1.latest < generation);
        let lacking = self.others.iter().filter(|(_, it)| lacks(it));
        let mut names: Vec<_> = lacking.map(|(address, _)| self.describe(address)).collect();
        names.dedup();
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

    /// Records `generation` as that of `owner`, in every folder that can be written.
    ///
    /// All restores write in the same order, so of two that race, the first to write wins.
    pub async fn record(&self, generation: Generation, owner: &str) -> Result<(), Error> {
        let name = generation.to_string();
        let reached = self.others.values().flatten().map(|(other, _)| other);
        let mut folders: Vec<_> = reached.chain([&self.own]).collect();
        folders.sort_by_key(|records| records.place.to_string());
        let (mut written, mut unwritten) = (Vec::new(), Vec::new());
        for records in folders {
            match records.create(&name, owner).await {
                Ok(true) => written.push(records),
                Ok(false) if records.is_one_of(&written, &name, owner).await => {}
                Ok(false) => return Err(Error::GenerationUsed(generation)),
                Err(error) => unwritten.push((records, error)),
            }
        }
        for (records, error) in unwritten {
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
            unless_unwritable(error)?;
        }
        Ok(())
    }
}
