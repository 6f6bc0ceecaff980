//! The change feed, backups, restores and versions, on clusters of real processes.

mod archive;
mod backup;
mod bad_votes;
mod bucket;
mod earlier_log;
mod feed;
mod formatting;
mod full;
mod generations;
mod health;
mod ledger;
mod machines;
mod moves;
mod overload;
mod places;
mod power_cuts;
mod readdressing;
mod refusals;
mod routing;
mod salvage;
mod seeds;
mod site;
mod spread_feed;
mod tenants;
mod timeouts;
mod versions;
