//! Flow control: who waits, and who is refused, when there is more work than the cluster can do.
//!
//! ```text
//!  client ──▶ batcher ─────── requests ───────▶ resource (the log, or a shard)
//!  RetryBudget  Flow: holds what ── Usage ──▶   Allocator: divides what it gets
//!  Backoff      does not fit     ◀── Grant ──   done between the tenants
//! ```
//!
//! A resource serves its work in order, so it is fair only while its queue is short. Its
//! [`Allocator`] therefore grants each tenant a [`Window`] of work in flight, and the excess waits at the
//! batchers, in one [`Flow`] for each tenant and resource. A queue that does not clear is an
//! [`Overload`], and only then is anything refused. Wherever work waits, it waits in a [`FairQueue`]
//! whose memory is divided by [`Shares`]. Whatever is sent again waits for a [`Backoff`], and is paid
//! for from a [`RetryBudget`].
//!
//! Nothing here reads a clock or does I/O, and nothing here may decide the result of a command.
//! `docs/internals/flow-control.md` explains the whole design.

mod allocator;
mod bucket;
mod cost;
mod fair_queue;
mod flow;
mod overload;
mod retry;
mod shares;
mod time;

pub use allocator::{Allocator, Grant, Queue, Sharing, Tenant, Usage, fair_level};
pub use bucket::Bucket;
pub use cost::Cost;
pub use fair_queue::FairQueue;
pub use flow::{Flow, Window};
pub use overload::Overload;
pub use retry::{Backoff, RetryBudget, jittered};
pub use shares::Shares;
pub use time::Time;
