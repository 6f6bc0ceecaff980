//! Telling a folder from a copy of it.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use serde::{Deserialize, Serialize};

/// Values of a card's `addr_assign_type`: it shows its own address, or one that was made up at boot.
const PERMANENT: &str = "0\n";
const RANDOM: &str = "1\n";

/// One folder on one machine. It stays the same through a reboot or a rename.
///
/// A copy of the files has another, and so has an image of the disk on another machine. A clone of the
/// whole machine has another only if it was given other hardware addresses, as is usual.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// Many containers have none.
    machine_id: Option<String>,
    /// Those of the network cards that show their permanent address.
    hardware_addresses: BTreeSet<String>,
    inode: u64,
    /// Since 1970, if the file system keeps that time.
    created: Option<Duration>,
    /// Those of the cards whose address has been set, as a bond does to its ports. They are saved in a
    /// file of their own, which a folder that was last used by release 0.3.0 does not have.
    #[serde(skip)]
    pub(crate) overridden_addresses: Option<BTreeSet<String>>,
}

impl Location {
    pub fn of(folder: &Path) -> io::Result<Location> {
        Location::with_cards(folder, Path::new("/sys/class/net"))
    }

    fn with_cards(folder: &Path, interfaces: &Path) -> io::Result<Location> {
        let found = fs::metadata(folder)?;
        let (mut permanent, mut overridden) = (BTreeSet::new(), BTreeSet::new());
        let interfaces = fs::read_dir(interfaces).into_iter().flatten().flatten();
        for card in interfaces.map(|it| it.path()).filter(|it| it.join("device").exists()) {
            let read = |name| fs::read_to_string(card.join(name)).ok();
            match read("addr_assign_type").as_deref() {
                Some(PERMANENT) => permanent.extend(read("address")),
                Some(RANDOM) | None => {}
                // A bond may derive its address from the machine's ID, which a clone often keeps.
                Some(_) => overridden.extend(read("bonding_slave/perm_hwaddr").or(read("address"))),
            }
        }
        Ok(Location {
            machine_id: fs::read_to_string("/etc/machine-id").ok(),
            hardware_addresses: permanent,
            inode: found.ino(),
            created: found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()),
            overridden_addresses: Some(overridden),
        })
    }

    /// Whether this saved location is the `present` one, in all that was recorded.
    pub fn is(&self, present: &Location) -> bool {
        let overridden_addresses =
            self.overridden_addresses.clone().or(present.overridden_addresses.clone());
        Location { overridden_addresses, ..self.clone() } == *present
    }
}

#[cfg(test)]
mod tests {
    use gridlog_protocol::codec;

    use super::*;

    /// A card's `addr_assign_type`, its address, and the one that it had before it joined a bond.
    type Card = (u8, &'static str, Option<&'static str>);

    fn located(folder: &Path, cards: &[Card]) -> Location {
        let interfaces = tempfile::tempdir().unwrap();
        for (number, &(kind, address, before)) in cards.iter().enumerate() {
            let card = interfaces.path().join(format!("eth{number}"));
            fs::create_dir_all(card.join("device")).unwrap();
            fs::write(card.join("addr_assign_type"), format!("{kind}\n")).unwrap();
            fs::write(card.join("address"), address).unwrap();
            if let Some(before) = before {
                fs::create_dir(card.join("bonding_slave")).unwrap();
                fs::write(card.join("bonding_slave/perm_hwaddr"), before).unwrap();
            }
        }
        let bridge = interfaces.path().join("bridge");
        fs::create_dir(&bridge).unwrap();
        fs::write(bridge.join("addr_assign_type"), PERMANENT).unwrap();
        fs::write(bridge.join("address"), rand::random::<u64>().to_string()).unwrap();
        Location::with_cards(folder, interfaces.path()).unwrap()
    }

    #[test]
    fn every_card_tells_a_machine_from_its_clone_unless_its_address_is_made_up_at_boot() {
        let folder = tempfile::tempdir().unwrap();
        let is_same =
            |one, other| located(folder.path(), &[one]).is(&located(folder.path(), &[other]));
        assert!(!is_same((0, "a", None), (0, "b", None)));
        assert!(!is_same((3, "a", None), (3, "b", None)));
        assert!(!is_same((3, "bond", Some("a")), (3, "bond", Some("b"))));
        assert!(is_same((3, "first port", Some("a")), (3, "second port", Some("a"))));
        assert!(is_same((1, "a", None), (1, "b", None)));
    }

    #[test]
    fn the_record_of_release_0_3_is_written_and_recognized_on_a_bonded_machine() {
        let folder = tempfile::tempdir().unwrap();
        let here = located(folder.path(), &[(0, "a", None), (3, "bond", Some("b"))]);
        let record = codec::encode(&(&here.machine_id, vec!["a"], here.inode, here.created));
        assert_eq!(codec::encode(&here), record);
        let saved: Location = codec::decode(&record).unwrap();
        assert!(saved.is(&here));
        assert!(!saved.is(&located(folder.path(), &[(0, "c", None), (3, "bond", Some("b"))])));
    }
}
