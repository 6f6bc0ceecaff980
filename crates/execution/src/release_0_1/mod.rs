//! A replica's state as release 0.1 encoded it, so that its backups can still be restored.
//!
//! `gridlog_backup` has a module of the same name, which decodes that release's log and calls this
//! one. Nothing else may use these types. The samples in `crates/backup/samples` test them all.

mod common;
mod image;

pub use common::CommonState;
pub(crate) use image::upgrade_header;
