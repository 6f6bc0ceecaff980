//! Measures a cluster under a workload, open loop, and checks every answer while it does.
//!
//! A [`workload`] describes a `namespace`, which `load` imports, and the `traffic` on it. A
//! `generator` sends that traffic on a `schedule` and keeps a `tally`, from which comes the
//! [`report`]. [`Bench`] puts these together. `crates/measuring/README.md` has the rules.

mod bench;
mod command;
mod floor;
mod generator;
mod load;
mod namespace;
mod observe;
mod part;
mod random;
mod recovery;
pub mod report;
mod schedule;
mod search;
pub mod streams;
mod tally;
mod traffic;
pub mod workload;

use std::time::{Duration, SystemTime};

use indicatif::{ProgressBar, ProgressStyle};

pub use bench::{Bench, Options};
pub use command::{Args, run};
pub use part::Part;
pub use recovery::{History, P99, Recovery};
pub use schedule::Disturbance;
pub use tally::{Side, TICK_MS, Tally, Tick};
pub use traffic::Verb;

/// A workload's files and requests without a cluster, for benchmarks of one component.
pub mod offline {
    pub use crate::namespace::{Step, imports};
    pub use crate::traffic::{
        Action, Fate, FileTraffic, Request, ScenarioTraffic, Shared, ThreadInfo, Traffic,
    };
}

fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// It is drawn only if standard error is a terminal.
fn progress_bar(length: u64, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates are constant");
    ProgressBar::new(length).with_style(style)
}
