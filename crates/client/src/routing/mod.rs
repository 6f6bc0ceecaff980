//! Takes each namespace operation to the partitions that own its paths. It has no sockets, clock or
//! threads.
//!
//! A volume may be spread over many partitions, and its home partition keeps the routing table. A
//! client routes by a [`RouteCache`], which may be stale or incomplete: a partition that cannot
//! carry out a request changes nothing, and answers with a [redirect](crate::api::Redirect) that
//! says what is needed. An [`Operation`] takes the steps that follow, so that callers never see one.
//!
//! [`Namespace`](crate::Namespace) runs one `Operation` for each call. A [`Router`] runs many on
//! one [`Session`](crate::core::Session), and makes one only when a first attempt is redirected.

mod anchors;
mod cache;
mod counts;
mod destination;
mod hints;
mod import;
mod lease_hints;
mod operation;
mod page;
mod router;
mod table;

pub use self::anchors::AnchorRange;
pub(crate) use self::anchors::anchor_of;
pub use self::cache::RouteCache;
pub use self::counts::Counts;
pub use self::import::{ImportGroups, halves_of};
pub(crate) use self::operation::is_outcome;
pub use self::operation::{CallerNumber, Granted, Limits, Operation, Step};
pub use self::page::MOST_OWNERS_WITHOUT_COUNTS;
pub(crate) use self::router::first_route;
pub use self::router::{MAX_TOKEN, Router};
