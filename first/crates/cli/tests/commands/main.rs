//! The commands, run as a person or a script would run them.

mod bad_input;
mod files;
mod harness;
mod import;
mod membership;
mod pipe;
mod up;
