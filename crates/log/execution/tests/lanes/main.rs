//! Lanes, fed a log by hand.

mod accounts;
mod budget;
mod equivalence;
mod feed;
mod feed_topics;
mod footprints;
mod generations;
mod harness;
mod locks;
mod logged_reads;
mod memory;
mod migration;
mod parts;
mod payloads;
mod probe;
mod release_0_1;
mod restore;
mod rounds;
mod routing;
mod scripted;
mod session_table;
mod sessions;
mod time;
mod transactions;
mod upgrade;
mod workload;
