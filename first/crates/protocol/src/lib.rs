//! Compartmentalized MultiPaxos, as state machines with no sockets, disks, clocks or threads.
//!
//! ```text
//! write: client > batcher > proxy <> leader (a slot, please)
//!                           proxy <> a write quorum of acceptors
//!                           proxy > replicas > unbatcher > client
//! read:  client > batcher <> a read quorum of acceptors (the watermark)
//!                 batcher > one replica > unbatcher > client
//! ```
//!
//! Each role is a module. A [`Host`] holds the roles of one node: a driver feeds it events and
//! carries out the [`Effect`]s that it leaves in its [`Context`].

mod acceptor;
mod batcher;
mod host;
mod leader;
mod pace;
mod peers;
mod proxy;
mod survey;
mod unbatcher;

pub mod codec;
pub mod context;
pub mod disk;
pub mod frontend;
pub mod grid;
pub mod ids;
pub mod machine;
pub mod membership;
pub mod message;
pub mod replica;
pub mod settings;
pub mod status;
pub mod time;
pub mod value;

pub use context::{Context, Effect, Note};
pub use grid::Grid;
pub use host::Host;
pub use ids::*;
pub use machine::{Moment, Route, Side, StateMachine};
pub use membership::{Member, Membership, Placement, Role};
pub use settings::Settings;
pub use time::Time;
