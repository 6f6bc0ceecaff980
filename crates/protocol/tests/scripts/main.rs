//! Real hosts, driven message by message through the places where Paxos systems go wrong.

mod admission;
mod cut_links;
mod disks;
mod fencing;
mod formatting;
mod grants;
mod harness;
mod holes;
mod log_identity;
mod membership;
mod missed_epochs;
mod node_keys;
mod over_budget;
mod reads;
mod replaced;
mod retired;
mod routes;
mod session_limits;
mod short_path;
mod slow_machines;
mod slow_parts;
mod stamps;
mod tenants;
mod thin_leader;
mod transcripts;
mod trimming;
