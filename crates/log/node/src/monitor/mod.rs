//! The threads that look after a node from outside: HTTP, signals and renewed certificates.

mod health_metrics;
mod http;
mod metrics;
mod overview;
mod page;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use gridlog_log_client::Cluster;
use gridlog_transport::tls::Tls;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::oneshot;

pub use self::http::accept_callers;
use self::overview::Overview;
use crate::event_loop::DRAIN_LIMIT;
use crate::inbox::Post;
use crate::process::Process;

const RENEWAL_POLL: Duration = Duration::from_secs(1);
/// What a stop may take, for draining and then for closing files.
pub const STOP_LIMIT: Duration = DRAIN_LIMIT.saturating_add(Duration::from_secs(2));

static IS_STOP_REQUESTED: AtomicBool = AtomicBool::new(false);

/// Whether SIGTERM or SIGINT has come since the node started. It goes on noticing them after the node
/// has ended, so ask this last of all before starting the program again.
pub fn is_stop_requested() -> bool {
    IS_STOP_REQUESTED.load(Ordering::SeqCst)
}

/// Dropping it closes the member's HTTP port, and ends its tasks.
pub struct Monitor {
    _alive: oneshot::Sender<()>,
}

/// One thread of the process watches for signals, and the first member to get here starts it.
fn watch_signals(process: &Arc<Process>) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let entered = runtime.enter();
    let signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
    drop(entered);
    let process = process.clone();
    let watch = move || runtime.block_on(stop_on_signal(signals, &process));
    std::thread::Builder::new().name("signals".into()).spawn(watch).map(drop)
}

pub fn spawn(
    runtime: Runtime,
    listeners: Vec<std::net::TcpListener>,
    cluster: Cluster,
    tls: Option<Tls>,
    post: Post,
    process: &Arc<Process>,
) -> io::Result<Monitor> {
    if !process.is_watching_signals.swap(true, Ordering::Relaxed) {
        watch_signals(process)?;
    }
    let entered = runtime.enter();
    let adopt = |listener: std::net::TcpListener| {
        listener.set_nonblocking(true)?;
        TcpListener::from_std(listener)
    };
    let listeners = listeners.into_iter().map(adopt).collect::<io::Result<_>>()?;
    runtime.spawn(http::serve(listeners, Overview::new(cluster), post));
    if let Some(tls) = tls {
        runtime.spawn(follow_renewals(tls));
    }
    drop(entered);
    let (_alive, ended) = oneshot::channel();
    let watch = move || {
        _ = runtime.block_on(ended);
        // A name lookup that hangs must not keep the port open.
        runtime.shutdown_background();
    };
    std::thread::Builder::new().name("monitor".into()).spawn(watch)?;
    Ok(Monitor { _alive })
}

/// Exiting at any moment is safe, so a slow stop or a second signal simply ends the process.
async fn stop_on_signal([mut terminate, mut interrupt]: [Signal; 2], process: &Arc<Process>) {
    let mut next_signal = async || {
        tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
    };
    next_signal().await;
    IS_STOP_REQUESTED.store(true, Ordering::SeqCst);
    process.end();
    _ = tokio::time::timeout(STOP_LIMIT, next_signal()).await;
    tracing::warn!("stopping at once");
    std::process::exit(0);
}

async fn follow_renewals(tls: Tls) {
    let mut last_complaint = None;
    loop {
        tokio::time::sleep(RENEWAL_POLL).await;
        tls.take_up_renewal(&mut last_complaint);
    }
}
