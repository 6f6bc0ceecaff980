//! Cross-partition transactions: commands for two partitions, which may be on different shards.
//!
//! There is no coordinator. The command is a broadcast record, so both participants see it at the
//! same position, and each puts it in its [`lock_queue`]. When it reaches the front, the
//! participant logs a [`vote`] with its read set, and stays locked. Once the other's vote has come
//! through the log, both have the same two read sets, and each commits its own part. A participant
//! votes to abort if its queue is full, or if the command is a retry or must be refused. Then
//! neither commits.
//!
//! [`delivery`] takes the records from a lane to the participants, and [`participant`] is what each
//! does with them. [`undecided`] bounds how many transactions are under way, and [`waiting_reads`]
//! holds the reads that a lock delays.

mod delivery;
pub(crate) mod lock_queue;
mod participant;
pub(crate) mod undecided;
pub(crate) mod vote;
pub(crate) mod waiting_reads;
