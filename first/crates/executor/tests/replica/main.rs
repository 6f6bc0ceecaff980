//! The replica role, its executor and its checkpoint together, with the test as the other roles.

mod checkpoints;
mod divergence;
mod log;
mod rebuilding;
mod serving;
mod shard;
mod threads;
