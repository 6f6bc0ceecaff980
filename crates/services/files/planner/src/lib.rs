//! The planner spreads a volume over partitions and shards when it is large or busy, and merges it
//! back when it is small and cold.
//!
//! It is a client of the cluster. All that it does is to send splits, range transfers and merges,
//! each of which is one transaction that the namespace checks for itself. So no answer depends on
//! the planner: it may stop at any step, and two may run at once.
//!
//! [`run`] repeats three steps:
//!
//! 1. `scan` and `observe` read the replicas' statistics, their samples and the routing tables into a `View`.
//!    `busyness` corrects its loads by how long the lanes have really worked.
//! 2. `decide` turns the view into jobs. It is pure, and `cuts` chooses where to cut.
//! 3. `moves` carries out each job, as many small transfers.
//!
//! All its I/O goes through the traits [`Writer`] and [`Observer`], which [`Live`] implements for a
//! real cluster. [`split_at`] and [`Boundaries`] make the splits that people and imports ask for.

mod boundaries;
mod busyness;
mod cuts;
mod decide;
mod environment;
mod interval;
mod limits;
mod live;
mod manual;
mod moves;
mod observe;
mod reaping;
mod report;
mod requests;
mod run;
mod scan;
mod table;
mod upgrade;
mod view;

pub use self::boundaries::{Boundaries, Outline};
pub use self::environment::{Observer, Statistics, Writer};
pub use self::limits::Limits;
pub use self::live::Live;
pub use self::manual::{holders, split_at};
pub use self::requests::Error;
pub use self::run::{run, run_within};
pub use self::upgrade::refresh_holders;
