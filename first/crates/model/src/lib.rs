//! Exhausts small cases of the protocol, and shows that each of its defences is needed.
//!
//! There is one model, a module for each part of the protocol. A [`Scenario`] bounds it, and may
//! take one [`Defence`] out, after which the checker must find a broken promise. Quorums are judged
//! by the real [`Grid`](gridlog_protocol::Grid).
//!
//! The model has no network. A request may be served at any time after it could have been sent, or
//! never. Its reply is recorded at once, and the asker acts on it whenever it likes, even if the
//! acceptor has since died. That covers loss, delay, repeats and reordering in far fewer states.
//!
//! It leaves out payloads, trimming, timeouts and liveness, which are the simulator's business.

pub mod cases;
mod election;
mod membership;
mod reading;
mod rejoin;
mod scenario;
mod state;
mod system;
mod voting;

pub use scenario::{Defence, Fault, Scenario};
pub use system::{Action, Goal, Promise, Report};
