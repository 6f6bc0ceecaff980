//! Clusters of real processes, broken while they serve recorded clients.
//!
//! Every trial ends the same way: all faults end, every node and client must get back to work,
//! everything is read back, the replicas' digests must agree, and the history must be linearizable.

mod chaos;
mod clients;
mod crashes;
mod disks;
mod freezes;
mod trial;
