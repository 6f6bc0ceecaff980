//! The namespace, through its `StateMachine` interface.

mod checkpoints;
mod client;
mod details;
mod explanations;
mod garbage;
mod guards;
mod imports;
mod leases;
#[cfg(target_os = "linux")]
mod like_linux;
mod log;
mod one_tree;
mod out_of_memory;
mod quotas;
mod random;
mod service;
mod shapes;
mod version;
