//! A replica loads damaged images, common state and journal.

#![no_main]

use std::sync::LazyLock;

use gridlog_fuzz::damage::Pristine;
use gridlog_fuzz::{node, samples};
use gridlog_protocol::replica::Job;

static DISK: LazyLock<Pristine> =
    LazyLock::new(|| Pristine::of(&samples::used_node().replica_disk));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = node::executor(&DISK.damaged(input)).run(Job::Load);
});
