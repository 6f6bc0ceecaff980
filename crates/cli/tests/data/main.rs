//! The change feed, backups and restores, on clusters of real processes.

mod backup;
mod bucket;
mod feed;
mod ledger;
mod refusals;
mod site;
