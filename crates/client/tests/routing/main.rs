//! Operations against scripted partitions, step by step.

mod anchors;
mod imports;
mod leases;
mod outcomes;
mod pages;
mod routes;
mod script;
mod usage;
