//! A session against scripted nodes, in simulated time.

mod closing;
mod clusters;
mod crowds;
mod dead_shards;
mod failover;
mod overload;
mod retries;
mod settling;
mod sidecars;
mod world;
mod writes;
