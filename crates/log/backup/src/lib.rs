//! Copies a serving cluster at one slot, and makes a new cluster's disks from the copy.
//!
//! ```text
//!  take:     a replica of each shard ──checkpoint files, then journal up to slot S──▶ Place
//!  restore:  Place ──▶ one old shard in memory, replayed to S ──partitions──▶ new checkpoints
//! ```
//!
//! A backup reads a replica's files as a peer does when it catches up, so the cluster keeps no
//! snapshot in memory for it. The files were written at different slots, and the restore's replay
//! of the journal brings them all to the same one.
//!
//! To take a backup, `take` runs a copier from `shard` for each shard. They read from a [`Source`]
//! and write to a [`Place`], and the [`Manifest`] is written last. To restore one, `restore`
//! verifies and replays it, or the `share` of it that one host needs, and `nodes` makes the new data folders. `generations` checks the
//! new cluster's positions, `placement` deals its shards' partitions, and `format_2` and `release_0_1`
//! convert earlier formats.
//! `salvage` takes a backup from replicas whose acceptors are gone. An [`archive`] is a backup that goes on growing,
//! and a [`Past`] is part of either in memory.

pub mod archive;
mod attempt;
mod bucket;
mod format_2;
mod generations;
mod journal;
mod lazy_sync;
mod manifest;
mod moves;
mod nodes;
mod past;
mod place;
mod placement;
mod release_0_1;
mod repeater;
mod replay_check;
mod restore;
mod salvage;
mod shard;
mod share;
mod source;
mod take;

use std::io;
use std::path::PathBuf;

use gridlog_log_client::{Failure, admin};
use gridlog_protocol::{Generation, LogId, MachineMismatch, ShardId, Slot};

pub use generations::{
    GenerationChoice, Grounds, Reservation, check_noted, latest_known_generation, link_records,
    state_folder,
};
pub use manifest::{Manifest, Uneven};
pub use nodes::{Placeholder, check_made_for, check_vacant, is_unfinished, restore};
pub use past::Past;
pub use place::Place;
pub use restore::{Disputed, Replay, Replayed, check, check_volumes, verify};
pub use salvage::{Extent, Salvage, Salvaged, salvage, salvage_if};
pub use source::Source;
pub use take::{Plan, take, take_from};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0} is not a place for a backup; give a folder, or s3://BUCKET/PREFIX")]
    BadPlace(String),
    #[error("{place} needs credentials; set {missing}, or name a role as docs/backup.md describes")]
    NoCredentials { place: String, missing: &'static str },
    #[error("cannot use {place}: {fault}")]
    BadVariable { place: String, fault: String },
    #[error("cannot use {place}: {cause}{}", bucket::remedy(cause))]
    Store { place: String, cause: Box<object_store::Error> },
    #[error("{0} is not empty; give each backup a place of its own")]
    Occupied(String),
    #[error("{0} is missing, so there is no backup here, or it was never finished")]
    NoManifest(String),
    #[error("the backup is incomplete: {0} is missing")]
    Missing(String),
    #[error("the backup is damaged: {name} {fault}")]
    Damaged { name: String, fault: String },
    #[error(
        "{name} is of format version {found}, and this release reads version {known}; \
         use the release that made it"
    )]
    UnknownVersion { name: String, found: u32, known: u32 },
    #[error("{name} is in {other}")]
    OtherDraft { name: String, other: gridlog_protocol::OtherDraft },
    #[error("the backup {0}; restore it with the program that was built with that machine")]
    OtherMachine(MachineMismatch),
    #[error(
        "the configuration was not made for this backup; make one with `gridlog init --restore {0}`"
    )]
    OtherBackup(String),
    #[error(
        "cannot record the new cluster's generation in {place}: {cause}; mend that disk, or mount it \
         read-only"
    )]
    Unrecorded { place: String, cause: Box<object_store::Error> },
    #[error(
        "a new cluster needs --generation N, so that it repeats no ID or fencing token. Give \
         --generation a number above {0} and above that of every earlier restore, which this machine \
         may not know of. Each restored cluster has its own under [restored] in its cluster.toml. If \
         those files are lost, take the highest ID or token that any store or client has seen, and \
         divide it by 2^48. If this cluster has never been restored, give 1 (see \"Generations\" in \
         docs/backup.md)"
    )]
    GenerationNeeded(Generation),
    #[error(
        "generation {0} has been used, so IDs and fencing tokens could be given out again; choose \
         a later one, or accept that with --force (see \"Generations\" in docs/backup.md)"
    )]
    GenerationUsed(Generation),
    #[error(
        "generation {generation} has been used by a restore on this machine, as {note} shows, so \
         IDs and fencing tokens could be given out again; choose a later one, or accept that with --force"
    )]
    GenerationNoted { generation: Generation, note: PathBuf },
    #[error(
        "this machine has no note of generation {0}, since none could be written in $XDG_STATE_HOME or \
         ~/.local/state. If the records beside the backup are lost or rolled back, nothing will stop a \
         later restore from repeating it. Write the number down, and give that restore a higher \
         --generation"
    )]
    Unnoted(Generation),
    #[error(
        "this machine has restored another cluster as generation {generation}, as {note} shows, so \
         IDs and fencing tokens could be given out again. The records beside the backup may have \
         been rolled back. Make a new configuration with `gridlog init --restore` and a higher \
         --generation. If that cluster never served, give --unrecorded"
    )]
    NotedHere { generation: Generation, note: PathBuf },
    #[error("no acceptor or replica could save the place of this backup")]
    Unregistered,
    #[error(
        "this configuration is of generation {own}, and a later restore has taken {latest}, so IDs \
         and fencing tokens could fall. Make a new configuration with `gridlog init --restore` and a \
         higher --generation. If this is a rehearsal, or the later restore was one, give --unrecorded"
    )]
    Superseded { own: Generation, latest: Generation },
    #[error(
        "cannot make sure that this configuration is restored only once: {0}. Restore from the \
         place that `gridlog init --restore` was given, with the right to write beside it. Or give \
         --unrecorded, if you know that it has never been restored here and that no later restore \
         has served"
    )]
    RestoreInDoubt(String),
    #[error("the generation must be from {0} to {last}", last = Generation::LAST)]
    GenerationOutOfRange(Generation),
    #[error(
        "the last generation has been used; choose one to use again with --generation N --force \
         (see \"Generations\" in docs/backup.md)"
    )]
    NoGenerationLeft,
    #[error(
        "{0} has been restored before with this configuration, and doing so again could repeat IDs \
         and fencing tokens. If its peers have their disks, start it with an empty folder. \
         Otherwise make a new configuration with `gridlog init --restore`, and restore every host"
    )]
    RestoredBefore(String),
    #[error("{0} is not empty, and a restore overwrites nothing; choose another")]
    NotVacant(PathBuf),
    #[error("{0} is in use by another restore or by a cluster; wait for that, or choose another")]
    InUse(PathBuf),
    #[error("cannot tell whether {folder} is empty: {cause}")]
    Unlisted { folder: PathBuf, cause: io::Error },
    #[error(
        "with a session TTL of {ttl_s} s, the replay refuses {commands} writes to shard {shard} \
         that the old cluster may have acknowledged. That TTL is from the cluster.toml with which \
         the backup was taken. Look up session_ttl_s in a replica's own file, and give it as \
         --session-ttl SECONDS"
    )]
    TtlInDoubt { ttl_s: u64, commands: u64, shard: ShardId },
    #[error("this backup has the session TTL in its log; leave out --session-ttl")]
    TtlInLog,
    #[error(
        "replaying shard {shard} gave another state at slot {slot} than its replicas had; restore \
         with the program that the cluster ran. If this is that program, the copy is from a replica that \
         was wrong, so choose another backup or moment. --ignore-state-hash accepts a state that the \
         cluster may never have had"
    )]
    OtherState { shard: ShardId, slot: Slot },
    #[error(
        "{}\nNothing was restored. If those contents are still there or you accept their loss, run the \
         same command with --assume-contents. Otherwise begin again from a later moment",
        .0.iter().map(|it| it.escape_debug().to_string()).collect::<Vec<_>>().join("\n")
    )]
    ContentsInDoubt(Vec<String>),
    #[error(
        "this version of the state machine gives the commands of shard {0} other effects than they \
         had, or hashes its state in another way. Restore a backup that has no commands (see \"Moving \
         to a new version\" in docs/state-machines.md), or accept the new state with --ignore-state-hash"
    )]
    OtherEffects(ShardId),
    #[error(
        "shard {0} was written to just before the backup, so nothing shows that this version of the \
         state machine gives those commands the effects that they had. Stop the writers and take \
         another backup, or accept the new state with --ignore-state-hash"
    )]
    UnprovenEffects(ShardId),
    #[error(
        "{0} is uneven or of release 0.1, so only a restore can make one state of it; restore it, and \
         use that cluster"
    )]
    NotOneMoment(String),
    #[error(transparent)]
    Archive(#[from] archive::ArchiveError),
    #[error(transparent)]
    Node(#[from] gridlog_node::NodeError),
    #[error(transparent)]
    Admin(#[from] admin::Error),
    #[error(transparent)]
    Cluster(#[from] Failure),
    #[error("could not copy shard {shard}: {why}; see `gridlog status`")]
    Stalled { shard: ShardId, why: String },
    #[error(
        "volumes were moving between shards, and did not stop in time; take the backup again. If no \
         command is moving them, run `gridlog shard finish` or `gridlog shard cancel`"
    )]
    Moving,
    #[error(
        "some nodes are still in the earlier log {0}; stop them to back up the new log, or back \
         up theirs with --from-replicas --log {0}"
    )]
    EarlierLog(LogId),
    #[error(
        "the shards' replicas have no slot in common that they can be restored to; start more \
         replicas, or copy each shard as far as it goes with --uneven (see docs/backup.md)"
    )]
    NoCommonSlot,
    #[error(
        "no running replica has shard {shard} of log {log}; start one. If all are lost for good, give \
         up that shard's volumes with --uneven --allow-dropped, and {names} in --without"
    )]
    LostShard { shard: ShardId, log: LogId, names: String },
    #[error(
        "some replicas cannot be copied, and may have writes that the others lack: {faults}. Start \
         or mend them. If replicas have been added or replaced since these last ran, start those too, \
         and add them to --replicas. Otherwise do without what they hold by giving --without {names}"
    )]
    Unaccounted { faults: String, names: String },
    #[error(
        "the replica that was copied of shard {0} had not saved the volumes that were moved to it, \
         so this backup cannot be restored. Delete it, start another replica of that shard, and \
         take it again --without the one that went furthest"
    )]
    LacksVolumes(ShardId),
    #[error(
        "a backup from replicas needs --replicas HOST:PORT,... A replica that was replaced while it was \
         down does not know its successors, which have the later writes. So start every replica that \
         you have, and give their addresses with --replicas. `gridlog status --all` lists those that \
         it can find. Look on your machines for the folders of any that were added later (see \"When \
         the acceptors are lost\" in docs/backup.md)"
    )]
    ReplicasNeeded,
    #[error("no node of this cluster answers at {0}; start it, or correct --replicas")]
    SilentReplica(String),
    #[error("no replica is named {0:?}; correct --without")]
    NoSuchReplica(String),
    #[error(
        "a backup up to slot {slot} would lack later writes that {replica} has. Copy each shard as \
         far as it goes with --uneven if you have not tried that, or give those writes up with \
         --allow-dropped (see docs/backup.md)"
    )]
    LaterWrites { replica: String, slot: Slot },
    #[error(
        "shard {shard} would be copied up to slot {slot}, and {replica} may have later writes to \
         volumes that moved between their shards, or were moving. Start a replica of shard {shard} \
         that goes further, or give those writes up with --allow-dropped (see docs/backup.md)"
    )]
    MovedWrites { shard: ShardId, slot: Slot, replica: String },
    #[error(
        "{replica} has applied slot {applied}, but its shard is saved only up to slot {saved}, so \
         the backup could lack acknowledged writes. Do not stop that replica. If its disk is full, \
         make room and try again, or give those writes up with --allow-dropped"
    )]
    Unsaved { replica: String, saved: Slot, applied: Slot },
    #[error("say with --log which log to back up; the running replicas have: {0}")]
    WhichLog(String),
    #[error(transparent)]
    Disk(#[from] io::Error),
    #[error(
        "{0} would be a folder on this machine, which seems a mistake; write a bucket as \
         s3://BUCKET/PREFIX. If you mean that folder, make it, and give its absolute path"
    )]
    MistypedPlace(String),
}
