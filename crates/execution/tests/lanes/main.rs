//! Lanes, fed a log by hand.

mod budget;
mod equivalence;
mod feed;
mod harness;
mod moves;
mod probe;
mod restore;
mod rounds;
mod routing;
mod sessions;
mod spanning;
mod time;
mod workload;
