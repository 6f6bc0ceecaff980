//! A damaged vote log is opened, read and written.

use std::sync::LazyLock;

use gridlog_protocol::Ticket;
use gridlog_protocol::disk::{DiskJob, Record};
use gridlog_storage::VoteLog;

use crate::damage::Pristine;
use crate::{node, samples};

static DISK: LazyLock<Pristine> = LazyLock::new(|| Pristine::of(&samples::used_node().vote_disk));

pub fn fuzz(input: &[u8]) {
    let disk = DISK.damaged(input);
    disk.set_capacity(Some(1 << 20));
    if let Ok((mut log, recovered)) =
        VoteLog::open(&disk, Default::default(), node::small_segments(), 2)
    {
        let load = DiskJob::Load(Ticket(1), recovered.votes.iter().map(|vote| vote.slot).collect());
        let _ = log.run([load, DiskJob::Write(Ticket(2), vec![Record::Whole])]);
    }
}
