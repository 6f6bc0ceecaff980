//! A node's read-only HTTP port.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use futures_util::future::select_all;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{sleep, timeout};

use super::{Overview, metrics, page};
use crate::exposition;
use crate::inbox::{News, Post};
use crate::snapshot::Snapshot;

/// Anybody may call this port, so few may at once, each for one short request.
const CONNECTIONS: usize = 32;
const CONNECTION_LIMIT: Duration = Duration::from_secs(5);
/// How long a caller has to send its request while all connections are taken. It is short because
/// a health check may be behind thousands of silent callers in the kernel's queue.
const CROWDED_REQUEST_LIMIT: Duration = Duration::from_millis(20);
const HEADER_BYTES: usize = 16 << 10;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// An event loop that takes longer than this to answer counts as stuck.
const LOOP_LIMIT: Duration = Duration::from_secs(2);

type Unavailable = (StatusCode, String);

pub async fn serve(listeners: Vec<TcpListener>, overview: Overview, post: Post) {
    let router = Router::new()
        .route("/metrics", get(scrape))
        .route("/healthz", get(health))
        .route("/readyz", get(readiness))
        .route("/status", get(status))
        .with_state(post)
        .route("/cluster", get(cluster).with_state(overview.clone()))
        .route("/cluster/metrics", get(cluster_metrics).with_state(overview))
        .merge(page::router());
    accept_callers(listeners, router, CONNECTION_LIMIT).await;
}

/// Serves a few callers at a time, each for at most `limit`.
pub async fn accept_callers(listeners: Vec<TcpListener>, router: Router, limit: Duration) {
    let room = Arc::new(Semaphore::new(CONNECTIONS));
    while let Ok(seat) = room.clone().acquire_owned().await {
        let callers = listeners.iter().map(|listener| Box::pin(listener.accept()));
        let Ok((socket, _)) = select_all(callers).await.0 else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        let (router, room) = (router.clone(), room.clone());
        tokio::spawn(async move {
            _ = timeout(limit, serve_one_request(socket, router, &room)).await;
            drop(seat);
        });
    }
}

/// Hangs up on a caller that has sent no whole request while others may be waiting for `room`.
async fn serve_one_request(socket: TcpStream, router: Router, room: &Semaphore) {
    let (router, has_request) = (TowerToHyperService::new(router), AtomicBool::new(false));
    let service = service_fn(|request| {
        has_request.store(true, Ordering::Relaxed);
        router.call(request)
    });
    let exchange = http1::Builder::new()
        .keep_alive(false)
        .max_buf_size(HEADER_BYTES)
        .serve_connection(TokioIo::new(socket), service);
    let crowded_out = async {
        sleep(CROWDED_REQUEST_LIMIT).await;
        while has_request.load(Ordering::Relaxed) || room.available_permits() > 0 {
            sleep(CROWDED_REQUEST_LIMIT).await;
        }
    };
    tokio::select! {
        biased;
        _ = exchange => {}
        () = crowded_out => {}
    }
}

async fn scrape(State(post): State<Post>) -> Result<impl IntoResponse, Unavailable> {
    let text = metrics::render(observe(&post).await?);
    Ok(([(header::CONTENT_TYPE, exposition::CONTENT_TYPE)], text))
}

/// Whether the event loop is turning. A node that waits for others is alive: a restart won't help.
async fn health(State(post): State<Post>) -> Result<&'static str, Unavailable> {
    observe(&post).await.map(|_| "alive\n")
}

async fn readiness(State(post): State<Post>) -> Result<&'static str, Unavailable> {
    match &observe(&post).await?.troubles()[..] {
        [] => Ok("ready\n"),
        troubles => Err(unavailable(&troubles.join("\n"))),
    }
}

async fn status(State(post): State<Post>) -> Result<Json<Snapshot>, Unavailable> {
    observe(&post).await.map(Json)
}

async fn cluster(State(overview): State<Overview>) -> Result<impl IntoResponse, Unavailable> {
    let json = overview.json().await.ok_or_else(still_asking)?;
    Ok(([(header::CONTENT_TYPE, "application/json")], json))
}

async fn cluster_metrics(
    State(overview): State<Overview>,
) -> Result<impl IntoResponse, Unavailable> {
    let (metrics, age) = overview.metrics().await.ok_or_else(still_asking)?;
    let age = [(header::AGE, age.as_secs())];
    Ok(([(header::CONTENT_TYPE, exposition::CONTENT_TYPE)], age, metrics))
}

fn still_asking() -> Unavailable {
    unavailable("still asking the nodes; retry")
}

async fn observe(post: &Post) -> Result<Snapshot, Unavailable> {
    let (observer, snapshot) = oneshot::channel();
    post.send(News::Observe(observer));
    let snapshot = timeout(LOOP_LIMIT, snapshot).await.ok().and_then(Result::ok);
    snapshot.ok_or_else(|| unavailable("its event loop is not answering"))
}

fn unavailable(why: &str) -> Unavailable {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{why}\n"))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net;

    use super::*;

    /// Only ends a test that has failed.
    const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

    /// Whoever restarts a node that fails its health check could otherwise be made to by anybody.
    #[tokio::test]
    async fn callers_that_send_no_request_do_not_keep_a_health_check_waiting() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let call = |request: &[u8]| {
            let mut socket = net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            socket.write_all(request).unwrap();
            socket
        };
        let _silent: Vec<_> = (0..3 * CONNECTIONS).map(|_| call(b"GET /hea")).collect();
        let mut check = call(b"GET /healthz HTTP/1.0\r\n\r\n");
        check.set_read_timeout(Some(GIVE_UP_AFTER)).unwrap();

        // No connection ever runs out of time, so the check is answered only if others give way.
        let router = Router::new().route("/healthz", get("alive"));
        tokio::spawn(accept_callers(vec![listener], router, Duration::MAX));
        let response = tokio::task::spawn_blocking(move || {
            let mut response = String::new();
            check.read_to_string(&mut response).map(|_| response)
        });
        let response = response.await.unwrap().expect("the check was never answered");
        assert!(response.ends_with("alive"), "{response}");
    }
}
