//! The replica role, its executor and its checkpoint together, with the test as the other roles.

mod altered;
mod archiving;
mod bad_files;
mod bad_source;
mod budget;
mod catching_up;
mod checkpoints;
mod deadlines;
mod divergence;
mod full_disks;
mod lapsing_source;
mod load_memory;
mod log;
mod memory;
mod rebuilding;
mod serving;
mod shard;
mod slow_checkpoint;
mod slow_copies;
mod slow_lane;
mod threads;
