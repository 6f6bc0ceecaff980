//! What a cluster is made of, before it runs.
//!
//! A [`Layout`] says how many nodes of each role there are. Giving them addresses, on this machine
//! or on a list of [`hosts`], makes a [`Config`], which every node and client reads.
//! A [`LocalCluster`] runs one as processes on this machine.

pub mod audit_file;
pub mod balance;
pub mod certificates;
pub mod change;
mod config;
mod control_groups;
pub mod edit;
mod file;
pub mod hosts;
mod layout;
mod local;
pub mod memory;
mod ports;
mod process;
mod purchase;
pub mod resume_records;
mod servers;
mod sharing;
mod sizing;
mod spelling;
pub mod stock;
mod tolerance;
pub mod volumes;
mod weakening;
mod zones;

pub use config::{Config, ConfigError, Restored, Tls, Tuning};
pub use control_groups::memory_in_force;
pub use gridlog_protocol::membership::Domain;
pub use layout::{Layout, LayoutError, Shape};
pub use local::{CONFIG_FILE, Changes, LocalCluster, LocalError, is_local};
pub use ports::{FIRST_EPHEMERAL_PORT, Ports};
pub use process::{
    Process, Processes, command_for, exit_with_launcher, node_args, open_log, raise_file_limit,
    terminate,
};
pub use purchase::Lot;
pub use tolerance::{Concentration, Copies, Loss, Tolerance, bad_disks};
pub use weakening::Weakening;
pub use zones::{are_in_three_zones, zone_of_host};
