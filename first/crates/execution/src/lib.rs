//! Turns the chosen log into state and answers, the same way on every replica.
//!
//! ```text
//!              ┌─ Lane ──────────────────────────────────────────────┐
//!  each slot ─▶│ CommonState: log time, positions, sessions, placement│─▶ replies
//!              │ its share of the shard's partitions, each with       │─▶ halves, for the log
//!      reads ─▶│   a state machine, kept results and held commands    │─▶ marks
//!              └──────────────────────────────────────────────────────┘
//! ```
//!
//! A [`Lane`] has no threads, clock or files. What a partition holds and answers is a function of
//! the log alone: not of the shard or lane that it is on, nor of when it was last restored from an
//! [`Image`].

mod clock;
mod common;
mod held;
mod image;
mod lane;
mod output;
mod partition;
mod reads;
mod results;
mod sessions;

pub use common::CommonState;
pub use held::MAX_HELD_COMMANDS;
pub use image::Image;
pub use lane::{Lane, LaneConfig, lane_of};
pub use output::Output;
pub use reads::MAX_WAITING_READS;
pub use results::MAX_KEPT_RESULTS;
pub use sessions::MAX_SESSIONS;

/// Seeded the same in every process, so that a simulated run replays exactly.
type Hasher = foldhash::fast::FixedState;
