//! Telling a folder from a copy of it.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use serde::{Deserialize, Serialize};

/// One folder on one machine. It stays the same through a reboot or a rename.
///
/// A copy of the files has another, and so has an image of the disk on another machine. A clone of the
/// whole machine has another only if it was given other hardware addresses, as is usual.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// Many containers have none.
    machine_id: Option<String>,
    hardware_addresses: BTreeSet<String>,
    inode: u64,
    /// Since 1970, if the file system keeps that time.
    created: Option<Duration>,
}

impl Location {
    pub fn of(folder: &Path) -> io::Result<Location> {
        let found = fs::metadata(folder)?;
        Ok(Location {
            machine_id: fs::read_to_string("/etc/machine-id").ok(),
            hardware_addresses: hardware_addresses(Path::new("/sys/class/net")),
            inode: found.ino(),
            created: found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()),
        })
    }
}

/// Those of the network devices in `interfaces`, but for any that is made up at each boot.
fn hardware_addresses(interfaces: &Path) -> BTreeSet<String> {
    let address = |interface: fs::DirEntry| {
        let read = |name| fs::read_to_string(interface.path().join(name)).ok();
        let is_fixed =
            interface.path().join("device").exists() && read("addr_assign_type")? == "0\n";
        read("address").filter(|_| is_fixed)
    };
    fs::read_dir(interfaces).into_iter().flatten().flatten().filter_map(address).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_fixed_addresses_of_devices_tell_a_machine_from_its_clone() {
        let root = tempfile::tempdir().unwrap();
        for (name, kind, parent) in
            [("eth0", "0\n", "device"), ("vf0", "1\n", "device"), ("lo", "0\n", "")]
        {
            let interface = root.path().join(name);
            fs::create_dir_all(interface.join(parent)).unwrap();
            fs::write(interface.join("addr_assign_type"), kind).unwrap();
            fs::write(interface.join("address"), name).unwrap();
        }
        assert_eq!(hardware_addresses(root.path()), ["eth0".to_owned()].into());
    }
}
