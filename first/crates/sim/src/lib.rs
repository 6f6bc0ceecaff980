//! A deterministic simulator of whole clusters.
//!
//! It runs the production roles, executor, client and file formats on one thread. Only the
//! network, the disks and time are made up, and all of those come from one seed.
//!
//! ```text
//! seed ─▶ scenario ─▶ world: nodes ⇄ network ⇄ clients       first a storm, then calm
//!                              ▲ faults, operator   │
//!                              └──── oracle ◀───────┘         sees everything, at every step
//! ```

mod agenda;
mod campaign;
mod client;
mod connections;
mod env;
mod faults;
mod machine;
mod network;
mod node;
mod oracle;
mod scenario;
mod workload;
mod world;

pub use campaign::{Campaign, Failed, Reach, current_seed, run_seeds};
pub use oracle::{Promise, Violation};
pub use world::{Run, simulate};
