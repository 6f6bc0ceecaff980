//! Lanes, fed a log by hand.

mod equivalence;
mod harness;
mod probe;
mod restore;
mod routing;
mod sessions;
mod spanning;
mod time;
mod workload;
