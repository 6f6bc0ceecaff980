//! Tells a restore of the volumes whose collectors may have erased contents that it would need.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlog_machine::parts::Restoring;
use gridlog_machine::{LogFormat, PartitionId};

use crate::api::{Collection, Op, decode_command, partition_of, volume_of};
use crate::namespace::Namespace;

/// The volume, and what it is to collect.
fn collect_set(command: &[u8]) -> Option<(&str, Option<Collection>)> {
    match decode_command(command).ok()?.0.general() {
        Op::CollectSet { path, collection } => Some((volume_of(path), collection)),
        _ => None,
    }
}

/// Whether a collector can have heard of a file that died within `age`.
fn exposes(collection: Collection, age: Duration) -> bool {
    let floor_s = collection.floor_s();
    Duration::from_secs(floor_s.into()) < age
}

fn warning(volume: &str, when: &str, collection: Collection, age: Duration) -> String {
    format!(
        "/{volume} {when} with a floor of {} s, and this moment is {} s old, so the contents of its \
         files that died since may have been erased",
        collection.floor_s(),
        age.as_millis().div_ceil(1000)
    )
}

impl Restoring for Namespace {
    fn warnings(&self, age: Duration) -> Vec<String> {
        let own = self.disposal.collecting.iter().filter(|it| partition_of(it.0) == self.partition);
        let exposed = own.filter(|it| exposes(*it.1, age));
        exposed.map(|(volume, &collection)| warning(volume, "collects", collection, age)).collect()
    }

    fn concerned(command: &[u8]) -> Option<PartitionId> {
        collect_set(command).map(|(volume, _)| partition_of(volume))
    }

    /// A volume that was made later counts too, since older files may have been renamed into it.
    fn later_warnings(&self, age: Duration, commands: &[&[u8]]) -> Vec<String> {
        let (mut present, mut exposed) = (BTreeMap::new(), BTreeMap::new());
        for (volume, asked) in commands.iter().filter_map(|it| collect_set(it)) {
            let then = self.disposal.collecting.get(volume).copied();
            // Whether or not an `off` was refused, the next `on` is taken to have lost the floor, as in format 6.
            let now = present.entry(volume).or_insert(then);
            *now = asked.map(|it| it.replacing(*now, LogFormat::V6));
            if !then.is_some_and(|it| exposes(it, age)) {
                exposed.extend(now.filter(|&it| exposes(it, age)).map(|it| (volume, it)));
            }
        }
        exposed.into_iter().map(|it| warning(it.0, "later collected", it.1, age)).collect()
    }
}
