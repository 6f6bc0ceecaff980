//! A session against scripted nodes, in simulated time.

mod failover;
mod retries;
mod world;
mod writes;
