//! What the fuzz targets share: a running node to attack, and genuine bytes to start from.

pub mod damage;
pub mod node;
pub mod samples;
