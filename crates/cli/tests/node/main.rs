//! `gridlog node` as an operator meets it: starting, stopping, watching and securing it.

mod audit;
mod gateway;
mod lifecycle;
mod monitoring;
mod security;
mod seeds;
mod sidecars;
mod site;
mod tenants;
mod withdrawals;
