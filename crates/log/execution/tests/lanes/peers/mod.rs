//! One log, given to replicas that differ only in their lanes and restarts. Most of these cases once
//! made a faster design diverge, as `journal/lane-cost.md` tells.

mod results;
mod volume;
mod world;
