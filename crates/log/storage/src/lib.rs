//! What a node keeps on disk.
//!
//! Everything here is synchronous and written against [`Fs`], so the same code runs on a real
//! disk and, in tests and the simulator, on one that loses power between any two calls.

pub mod checkpoint;
pub mod data_dir;
pub mod frame;
pub mod fs;
mod location;
mod votes;

pub use data_dir::{DataDir, DataDirError, Identity};
pub use fs::{File, Fs, MemFs, RealFs, make_folder};
pub use location::Location;
pub use votes::{VoteLog, VoteLogError, VoteLogOptions, VoteLogOwner, reverted};
