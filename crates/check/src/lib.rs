//! Checks gridlog from outside, by what clients send and get back.
//!
//! The [`model`] says what the namespace should answer. A [`history`] is what it did answer, to
//! the operations of a [`generator`], and the [`judge`] asks Porcupine whether the two agree.

pub mod generator;
pub mod history;
pub mod judge;
pub mod model;
