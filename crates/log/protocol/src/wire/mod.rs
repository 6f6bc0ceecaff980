//! Every message that crosses the network, and every record in the log.
//!
//! These are plain data, and import no role. Start with [`message`], which is what nodes say to
//! each other, and [`value`], which is what a slot holds. Fields and variants are encoded by
//! position, so their order is part of the format and their names are not.

pub mod addressed;
pub mod assignment;
pub mod builder;
pub mod catch_up;
pub mod fan_out;
pub mod feed;
pub mod frontend;
pub mod grant;
pub mod healing;
pub mod load;
pub mod message;
pub mod migration;
pub mod packed;
pub mod part;
pub mod planner;
pub mod pulse;
pub mod rebuild;
pub mod receipt;
pub mod record;
pub mod status;
pub mod trust;
pub mod value;
mod varint;
pub mod vote;
