//! The plain log: named streams of records, which clients append to and follow.
//!
//! ```no_run
//! use gridlog_stream::{Batch, Cluster, Streams};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let streams = Streams::new(Cluster::load("cluster.toml")?.client())?;
//! let positions = streams.append("orders", &Batch::of(["first", "second"])?).await?;
//! let mut follower = streams.follow("orders", Some(positions.start));
//! for (position, record) in follower.next().await?.records() {
//!     println!("{position} {record:?}");
//! }
//! # Ok(()) }
//! ```
//!
//! [`Streams`] is the client, and [`Store`] is what a replica runs. [`api`] has what they say to
//! each other. The store uses nothing of the log but `gridlog_machine`, as any user's machine would.

pub mod api;
mod batch;
mod blocks;
mod client;
mod listing;
mod numbering;
mod records;
mod store;

pub use gridlog_log_client::{Cluster, Failure, Identity};

pub use self::api::{Info, Rejection, Retention, WhenFull, permits};
pub use self::batch::{Batch, MAX_BATCH_BYTES, MAX_RECORD_BYTES};
pub use self::client::{Error, Follower, Page, Streams};
pub use self::listing::{ListCursor, Listed};
pub use self::store::Store;
