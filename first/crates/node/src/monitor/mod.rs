//! The thread that looks after a node from outside: HTTP, signals and renewed certificates.

mod http;
mod metrics;

use std::io;
use std::time::Duration;

use gridlog_protocol::Member;
use gridlog_protocol::status::Status;
use gridlog_transport::Traffic;
use gridlog_transport::tls::Tls;
use serde::Serialize;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::event_loop::DRAIN_LIMIT;
use crate::inbox::{News, Post};

const RENEWAL_POLL: Duration = Duration::from_secs(1);
/// What a stop may take beyond draining, for closing files.
const CLOSING_LIMIT: Duration = Duration::from_secs(2);

/// The event loop makes one only when it is asked, so being watched costs it nothing in between.
#[derive(Clone, Debug, Serialize)]
pub struct Snapshot {
    #[serde(flatten)]
    pub member: Member,
    #[serde(flatten)]
    pub status: Status,
    pub traffic: Traffic,
    pub requests_denied: u64,
    /// Since 1970.
    pub certificate_expiry_s: Option<u64>,
}

impl Snapshot {
    /// Why the node should not be counted on. Nothing, if it is ready.
    fn troubles(&self) -> Vec<&str> {
        let mut troubles: Vec<_> = self.status.waiting.iter().map(String::as_str).collect();
        if troubles.is_empty() && self.status.replica.as_ref().is_some_and(|it| !it.serving) {
            troubles.push("its replica is not yet serving");
        }
        troubles
    }
}

pub fn spawn(
    runtime: Runtime,
    listener: std::net::TcpListener,
    tls: Option<Tls>,
    post: Post,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let entered = runtime.enter();
    runtime.spawn(http::serve(TcpListener::from_std(listener)?, post.clone()));
    if let Some(tls) = tls {
        runtime.spawn(follow_renewals(tls));
    }
    let signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
    drop(entered);
    let watch = move || runtime.block_on(stop_on_signal(signals, post));
    std::thread::Builder::new().name("monitor".into()).spawn(watch).map(drop)
}

/// Exiting at any moment is safe, so a slow stop or a second signal simply ends the process.
async fn stop_on_signal([mut terminate, mut interrupt]: [Signal; 2], post: Post) {
    let mut next_signal = async || {
        tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
    };
    next_signal().await;
    post.send(News::Stop);
    _ = tokio::time::timeout(DRAIN_LIMIT + CLOSING_LIMIT, next_signal()).await;
    tracing::warn!("stopping at once");
    std::process::exit(0);
}

async fn follow_renewals(tls: Tls) {
    let mut last_complaint = None;
    loop {
        tokio::time::sleep(RENEWAL_POLL).await;
        let outcome = tls.reload().map_err(|error| error.to_string());
        match &outcome {
            Ok(true) => tracing::info!("took up renewed certificates"),
            Err(error) if last_complaint.as_ref() != Some(error) => {
                tracing::warn!(error, "keeping the old certificates");
            }
            _ => {}
        }
        last_complaint = outcome.err();
    }
}
