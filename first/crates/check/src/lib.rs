//! Checks gridlog from outside, by what clients send and get back.
//!
//! The [`model`] says what the namespace should answer. A [`history`] is what it did answer, to
//! the operations of a [`generator`], and the [`judge`] asks Porcupine whether the two agree.
//!
//! A [`load`] records a history from any cluster. The [`rig`] puts one on a cluster of local
//! processes that it can break, and [`chaos`] breaks it at random.

pub mod chaos;
pub mod generator;
pub mod history;
pub mod judge;
pub mod load;
pub mod model;
pub mod rig;
