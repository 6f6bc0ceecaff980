//! What a cluster is made of, before it runs.
//!
//! A [`Layout`] says how many nodes of each role there are. Giving them addresses, on this machine
//! or on a list of [`hosts`], makes a [`Config`], which every node and client reads.
//! A [`LocalCluster`] runs one as processes on this machine.

pub mod certificates;
mod config;
pub mod edit;
mod file;
pub mod hosts;
mod layout;
mod local;
mod ports;
mod process;
mod tolerance;

pub use config::{Config, ConfigError, Machine, Tls, Tuning};
pub use layout::{Layout, LayoutError, Shape};
pub use local::{CONFIG_FILE, Changes, LocalCluster, LocalError, is_local};
pub use ports::Ports;
pub use process::exit_with_launcher;
pub use tolerance::{Loss, Tolerance};
