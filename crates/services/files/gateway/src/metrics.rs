//! A gateway's metrics, and the HTTP port that serves them. docs/metrics.md lists them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use gridlog_node::exposition;
use gridlog_protocol::latency::Histogram;
use gridlog_protocol::{Principal, RequestCounters, Time};
use gridlog_transport::tls::Tls;
use parking_lot::Mutex;
use tokio::net::TcpListener;

/// More than a gateway has threads, so that no two count under one lock.
const STRIPES: usize = 16;
const SCRAPE_LIMIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Metrics {
    /// What each thread has counted since the last scrape.
    stripes: [Mutex<Calls>; STRIPES],
    total: Mutex<Calls>,
    is_cut_off: AtomicBool,
}

#[derive(Clone, Default)]
#[repr(align(64))]
struct Calls {
    counters: RequestCounters,
    times: Histogram,
}

impl Metrics {
    pub fn count(
        &self,
        tenant: Principal,
        operation: &'static str,
        outcome: &'static str,
        took: Duration,
    ) {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static STRIPE: usize = THREADS.fetch_add(1, Ordering::Relaxed) % STRIPES);
        let mut calls = self.stripes[STRIPE.with(|&it| it)].lock();
        calls.counters.count(tenant, operation, outcome);
        calls.times.record(took);
    }

    pub fn set_reachable(&self, is_reachable: bool) {
        self.is_cut_off.store(!is_reachable, Ordering::Relaxed);
    }

    fn is_ready(&self) -> bool {
        !self.is_cut_off.load(Ordering::Relaxed)
    }

    /// Serves `/metrics` and `/readyz` until it is dropped. `connections` counts those of callers.
    pub async fn serve(
        self: Arc<Self>,
        listeners: Vec<TcpListener>,
        tls: Option<Tls>,
        connections: impl Fn() -> usize + Clone + Send + Sync + 'static,
    ) {
        if listeners.is_empty() {
            return std::future::pending().await;
        }
        let (metrics, started) = (self.clone(), Instant::now());
        let scrape = async move || {
            let text = metrics.render(started.elapsed(), connections(), tls);
            ([(header::CONTENT_TYPE, exposition::CONTENT_TYPE)], text)
        };
        let readiness = async move || match self.is_ready() {
            true => (StatusCode::OK, "ready\n"),
            false => (StatusCode::SERVICE_UNAVAILABLE, "no node of the cluster answers\n"),
        };
        let router = Router::new().route("/metrics", get(scrape)).route("/readyz", get(readiness));
        exposition::accept_callers(listeners, router, SCRAPE_LIMIT).await;
    }

    fn render(&self, uptime: Duration, connections: usize, tls: Option<Tls>) -> String {
        let (calls, is_ready) = (self.collect(uptime), self.is_ready());
        exposition::render(&[], move |page| {
            page.build()?;
            page.gauge("gateway_ready", "Whether some node of the cluster answers.", is_ready)?;
            page.gauge(
                "gateway_connections",
                "Open connections from callers.",
                connections as u64,
            )?;
            page.gauge("gateway_resident_bytes", "Memory in use.", gridlog_node::resident_bytes())?;
            page.requests("gridlog_gateway_requests", &calls.counters)?;
            page.latency("gateway_request", &calls.times)?;
            tls.iter().try_for_each(|tls| page.certificates(tls))
        })
    }

    fn collect(&self, uptime: Duration) -> Calls {
        let mut total = self.total.lock();
        for stripe in &self.stripes {
            let mut calls = std::mem::take(&mut *stripe.lock());
            total.counters.take_from(&mut calls.counters);
            total.times.add(&calls.times);
        }
        total.counters.sweep(Time(0) + uptime);
        total.clone()
    }
}
