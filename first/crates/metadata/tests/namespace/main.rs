//! The namespace, through its `StateMachine` interface.

mod checkpoints;
mod garbage;
mod imports;
mod leases;
#[cfg(target_os = "linux")]
mod like_linux;
mod quotas;
mod random;
mod service;
mod shapes;
