//! One folder of records of generations.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::iter::successors;
use std::time::Duration;

use futures_util::future::join_all;
use gridlog_protocol::Generation;

use crate::place::checksum;
use crate::{Error, Manifest, Place};

const ANCHOR: &str = "anchor";
const LINK: &str = "link-";

/// How long to try a store that the operator did not name, and that may be gone for good.
pub const OTHER_STORE_TIMEOUT: Duration = Duration::from_secs(20);

/// The folder of records beside a backup.
#[derive(Clone, Debug)]
pub struct Records {
    pub place: Place,
    /// The backup's own generation.
    pub own: Generation,
    /// The addresses in the backup's manifest, which are there even if the backup was copied alone.
    pub inherited: BTreeSet<String>,
}

/// What a folder holds, as far as other folders are concerned.
pub struct Listing {
    pub latest: Generation,
    pub links: BTreeSet<String>,
}

impl Records {
    pub fn beside(place: &Place, manifest: &Manifest) -> Records {
        let place = place.sibling(&format!("generations-{}", manifest.origin()));
        let inherited = manifest.places.iter().filter(|it| is_address(it)).cloned().collect();
        Records { place, own: manifest.generation(), inherited }
    }

    /// The folder at `address`, if it can be read and is still the very one that had that address.
    ///
    /// Addresses come from nodes and backups, and not from the operator. So only the records of the
    /// same original cluster are opened.
    pub async fn other(&self, address: &str) -> Option<Records> {
        let own = self.place.to_string();
        let name = Some(name_in(address)).filter(|name| is_namesake(name, &own))?;
        let place = Place::new(name).ok()?;
        let other = Records { place, own: self.own, inherited: BTreeSet::new() };
        (other.address().await.ok()?? == address).then_some(other)
    }

    /// The folder's name and its [location](Place::location), or nothing while there is no anchor.
    pub async fn address(&self) -> Result<Option<String>, Error> {
        let location = self.place.location(ANCHOR).await?;
        Ok(location.map(|location| format!("{}\n{location}", self.place)))
    }

    /// Makes restores from here look at the folder at `address` too.
    pub async fn link(&self, address: &str) -> Result<(), Error> {
        self.place.create(&link_to(address), address.into()).await.map(drop)
    }

    /// A link that is damaged gives an address that leads nowhere.
    pub async fn list(&self) -> Result<Listing, Error> {
        let (names, mut links) = (self.place.names().await?, BTreeSet::new());
        for name in names.iter().filter(|name| name.starts_with(LINK)) {
            links.extend(self.place.get(name).await?.map(|it| String::from_utf8_lossy(&it).into()));
        }
        Ok(Listing { latest: self.latest_among(&names), links })
    }

    pub async fn latest(&self) -> Result<Generation, Error> {
        Ok(self.latest_among(&self.place.names().await?))
    }

    fn latest_among(&self, names: &[String]) -> Generation {
        names.iter().filter_map(|name| name.parse().ok()).map(Generation).fold(self.own, Ord::max)
    }

    /// Returns false if the object exists, and is of another owner or was written elsewhere.
    pub async fn create(&self, object: &str, owner: &str) -> Result<bool, Error> {
        self.place.create(object, self.prepare(owner).await?).await
    }

    /// Whether this is another name for one of the folders to which `owner` has just written `object`.
    pub async fn is_one_of(&self, folders: &[&Records], object: &str, owner: &str) -> bool {
        let Ok(Some(found)) = self.place.get(object).await else { return false };
        let written = join_all(folders.iter().map(|folder| folder.contents(owner))).await;
        written.into_iter().flatten().flatten().any(|contents| found == contents)
    }

    /// Makes the folder and its anchor if they are missing, and returns what `owner` writes here.
    pub async fn prepare(&self, owner: &str) -> Result<Vec<u8>, Error> {
        if let Some(contents) = self.contents(owner).await? {
            return Ok(contents);
        }
        self.place.make_folder("")?;
        self.place.create(ANCHOR, ANCHOR.into()).await?;
        self.contents(owner).await?.ok_or_else(|| self.place.failure(ErrorKind::NotFound.into()))
    }

    pub async fn has(&self, object: &str, owner: &str) -> Result<bool, Error> {
        let Some(found) = self.place.get(object).await? else { return Ok(false) };
        Ok(self.contents(owner).await?.is_some_and(|contents| found == contents))
    }

    /// Whether `owner` wrote the object here. Creating it again changes nothing, and shows before
    /// any slow work whether records may be made.
    pub async fn is_original(&self, object: &str, owner: &str) -> Result<bool, Error> {
        Ok(self.has(object, owner).await? && self.create(object, owner).await?)
    }

    /// What `owner` writes here, or nothing while there is no anchor.
    async fn contents(&self, owner: &str) -> Result<Option<Vec<u8>>, Error> {
        let location = self.place.location(ANCHOR).await?;
        Ok(location.map(|location| format!("{location}\n{owner}\n").into_bytes()))
    }
}

/// Passes over a store that takes no records, since a restore may be allowed only to read. A disk that
/// fails is an error: it may show a record now and lose it later.
pub fn unless_unwritable(error: Error) -> Result<(), Error> {
    let Error::Store { place, cause } = error else { return Err(error) };
    let causes = successors(Some(&*cause as &dyn std::error::Error), |it| it.source());
    let mut codes = causes.filter_map(|it| it.downcast_ref::<io::Error>()?.raw_os_error());
    if codes.any(|code| code == libc::EIO) {
        Err(Error::Unrecorded { place, cause })
    } else {
        Ok(())
    }
}

/// A manifest's places also hold marks, such as that of a rehearsal, which have no location.
fn is_address(place: &str) -> bool {
    place.contains('\n')
}

/// The folder that an [address](Records::address) names.
pub fn name_in(address: &str) -> &str {
    address.split_once('\n').map_or(address, |(name, _)| name)
}

/// Whether `name` could be that of another folder like `own`. A bucket's name may become part of a
/// host's, so it must not be able to end that.
fn is_namesake(name: &str, own: &str) -> bool {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || ".-_:".contains(it);
    let has_root = match name.strip_prefix("s3://").and_then(|rest| rest.split_once('/')) {
        Some((bucket, _)) => bucket.chars().all(is_plain),
        None => name.starts_with('/'),
    };
    has_root && name.rsplit('/').next() == own.rsplit('/').next()
}

fn link_to(address: &str) -> String {
    format!("{LINK}{}", checksum(address.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_can_name_no_other_host_and_no_other_folder() {
        let is_followed = |name: &str| is_namesake(name, "/backups/generations-1");
        assert!(["/generations-1", "s3://my.vault-2/a/generations-1"].into_iter().all(is_followed));
        let forged =
            ["/a/generations-2", "/etc", "a/generations-1", "s3://host#/generations-1", ""];
        assert!(!forged.into_iter().any(is_followed));
    }
}
