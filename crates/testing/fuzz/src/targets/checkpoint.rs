//! A replica loads damaged images, common state and journal.

use std::sync::LazyLock;

use gridlog_replica::Job;

use crate::damage::Pristine;
use crate::{node, samples};

static DISK: LazyLock<Pristine> =
    LazyLock::new(|| Pristine::of(&samples::used_node().replica_disk));

pub fn fuzz(input: &[u8]) {
    let _ = node::executor(&DISK.damaged(input)).run(Job::Load);
}
