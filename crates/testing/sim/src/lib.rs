//! A deterministic simulator of whole clusters.
//!
//! It runs the production roles, authorization, executor, client, change feed, backups and file
//! formats. Only the network, the disks and time are made up, and all of those come from one seed.
//!
//! ```text
//! seed ─▶ scenario ─▶ world: nodes ⇄ network ⇄ clients       first a storm, then calm
//!                              ▲ faults, operator   │
//!                              └──── oracle ◀───────┘         sees everything, at every step
//! ```

mod agenda;
mod beginning_again;
mod campaign;
mod census;
mod client;
mod connections;
mod driver;
mod env;
mod episodes;
mod faults;
mod guest;
mod healing;
mod large;
mod lasting;
mod machine;
mod network;
mod node;
mod oracle;
mod rolling;
mod scenario;
mod scripts;
mod servers;
mod service;
mod settings;
mod stranding;
mod stutter;
mod tree;
mod upgrade;
mod upkeep;
mod workload;
mod world;

pub use beginning_again::simulate_late_new_log;
pub use campaign::{Campaign, Failed, Reach, Simulation, current_seed, run_seeds};
pub use census::{Busiest, Census, census};
pub use episodes::{
    TransactionOverload, simulate_draining_of_transactions, simulate_end_of_transaction_overload,
    simulate_full_session_table, simulate_lapsed_sessions, simulate_overtaken_backup,
    simulate_overtaken_copy, simulate_overtaken_half_copy, simulate_replacements, simulate_revival,
    simulate_runaway_changes, simulate_transaction_overload, simulate_twice_overtaken_copy,
};
pub use faults::{
    simulate_restore_after_a_word, simulate_revert, simulate_revert_beside_restarts,
    simulate_revert_past_a_restart, simulate_server_revert, simulate_word_for_a_replaced_machine,
};
pub use guest::{GuestRequest, simulate_guest};
pub use healing::{
    simulate_bad_spare, simulate_dwindling_shard, simulate_healing, simulate_large_healing,
    simulate_large_outage, simulate_outage, simulate_shared_hosts, simulate_stop,
};
pub use large::simulate_large;
pub use lasting::{simulate_large_lasting, simulate_lasting, simulate_small_disks};
pub use oracle::{Promise, Violation};
pub use rolling::simulate_rolling_upgrade;
pub use scripts::simulate_archive;
pub use servers::simulate_servers;
pub use service::{
    Conditions, Fleet, FleetFigures, Growth, Size, Summary, measure_fleet, measure_growth,
    measure_heaps, simulate_absent_replica, simulate_catching_up, simulate_collapse,
    simulate_drill, simulate_service, simulate_severe_hosts, simulate_severe_leader,
    simulate_stalls_in_overload, simulate_starvation, simulate_starved_leader,
    simulate_starved_leader_in_overload, simulate_storm,
};
pub use stutter::{Stutter, simulate_stutter};
pub use tree::{simulate_revived_files, simulate_tree};
pub use upgrade::simulate_upgrade;
pub use world::{Run, simulate, simulate_distant, simulate_slow, simulate_upkeep};
