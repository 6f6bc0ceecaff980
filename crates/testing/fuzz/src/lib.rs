//! The fuzz targets, and what they share: a running node to attack, and valid inputs to start from.
//!
//! A target is an ordinary function of bytes that panics if it finds a fault. `cargo test` runs
//! each over its seeds and a few mutations of them. `crates/testing/fuzz/run.sh` gives them to libFuzzer.

mod backend;
mod damage;
mod node;
pub mod protobuf;
mod samples;
mod seeds;
mod targets;

pub use self::targets::{TARGETS, Target};
