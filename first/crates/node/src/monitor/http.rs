//! A node's read-only HTTP port.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::{Snapshot, metrics};
use crate::inbox::{News, Post};

/// Anybody may call this port, so few may at once, each for one short request.
const CONNECTIONS: usize = 32;
const CONNECTION_LIMIT: Duration = Duration::from_secs(5);
const HEADER_BYTES: usize = 16 << 10;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// An event loop that takes longer than this to answer counts as stuck.
const LOOP_LIMIT: Duration = Duration::from_secs(2);

type Unavailable = (StatusCode, String);

pub async fn serve(listener: TcpListener, post: Post) {
    let router = Router::new()
        .route("/metrics", get(scrape))
        .route("/healthz", get(health))
        .route("/readyz", get(readiness))
        .route("/status", get(status))
        .with_state(post);
    let room = Arc::new(Semaphore::new(CONNECTIONS));
    while let Ok(seat) = room.clone().acquire_owned().await {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY).await;
            continue;
        };
        let exchange = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(HEADER_BYTES)
            .serve_connection(TokioIo::new(socket), TowerToHyperService::new(router.clone()));
        tokio::spawn(async move {
            _ = timeout(CONNECTION_LIMIT, exchange).await;
            drop(seat);
        });
    }
}

async fn scrape(State(post): State<Post>) -> Result<impl IntoResponse, Unavailable> {
    let text = metrics::render(observe(&post).await?);
    Ok(([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text))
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

async fn observe(post: &Post) -> Result<Snapshot, Unavailable> {
    let (observer, snapshot) = oneshot::channel();
    post.send(News::Observe(observer));
    let snapshot = timeout(LOOP_LIMIT, snapshot).await.ok().and_then(Result::ok);
    snapshot.ok_or_else(|| unavailable("its event loop is not answering"))
}

fn unavailable(why: &str) -> Unavailable {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{why}\n"))
}
