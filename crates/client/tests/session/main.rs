//! A session against scripted nodes, in simulated time.

mod closing;
mod clusters;
mod failover;
mod overload;
mod retries;
mod sidecars;
mod world;
mod writes;
