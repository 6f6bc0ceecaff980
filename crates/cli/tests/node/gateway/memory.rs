//! One name cannot make a gateway hold more than its budget, or use up another name's.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{join_all, select_all, try_join_all};
use gridlog_transport::tls::{Tls, TlsFiles};
use h2::client::{ResponseFuture, SendRequest};
use hyper::{HeaderMap, Request};
use prost::Message;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::security::secured;
use super::*;

/// What `docs/limits.md` states for a gateway that one name is using.
const MOST_RESIDENT_BYTES: u64 = (128 + 512) << 20;
const CALLS: usize = 1000;

/// A bare HTTP/2 connection as `shop`, which lets the gateway send `window` bytes of each response.
async fn connect(site: &Site, gateway: &Gateway, window: u32) -> SendRequest<Bytes> {
    let tls = Tls::load(TlsFiles::in_folder(&site.dir.path().join("certs"), "shop")).unwrap();
    let mut config = Arc::unwrap_or_clone(tls.client_config());
    config.alpn_protocols = vec![b"h2".to_vec()];
    let socket = TcpStream::connect(&gateway.address).await.unwrap();
    let name = GATEWAY_DNS_NAME.try_into().unwrap();
    let stream = TlsConnector::from(Arc::new(config)).connect(name, socket).await.unwrap();
    let mut builder = h2::client::Builder::new();
    let (calls, connection) = builder.initial_window_size(window).handshake(stream).await.unwrap();
    tokio::spawn(connection);
    calls
}

/// Sends the bytes of a call, and with them its end if `is_whole`.
async fn begin(
    calls: &SendRequest<Bytes>,
    method: &str,
    body: Bytes,
    is_whole: bool,
) -> (ResponseFuture, h2::SendStream<Bytes>) {
    let uri = format!("https://{GATEWAY_DNS_NAME}/gridlog.v1.Namespace/{method}");
    let request = Request::post(uri).header("content-type", "application/grpc").body(()).unwrap();
    let mut calls = calls.clone().ready().await.unwrap();
    let (response, mut stream) = calls.send_request(request, false).unwrap();
    stream.send_data(body, is_whole).unwrap();
    (response, stream)
}

fn with_length(message: &[u8]) -> Bytes {
    [&[0], &(message.len() as u32).to_be_bytes()[..], message].concat().into()
}

fn is_overloaded(headers: &HeaderMap) -> bool {
    headers.get(ERROR_TRAILER).is_some_and(|name| name == "overloaded")
}

pub async fn assert_others_are_served(site: &Site, gateway: &Gateway) {
    let mut admin = gateway.files_as(site, Some("certs/admin"));
    admin.stat(request!(StatRequest, "/")).await.unwrap();
    let peak_bytes = peak_resident_bytes(gateway.process.id());
    assert!(peak_bytes < MOST_RESIDENT_BYTES, "the gateway took {} MiB", peak_bytes >> 20);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_that_are_never_finished_are_refused_once_their_name_has_used_its_memory() {
    let (site, gateway) = secured().await;
    site.run("mkdir /acme");
    let calls = connect(&site, &gateway, 1 << 16).await;
    let unfinished = with_length(&vec![0; 1 << 20]).slice(..1 << 20);
    let (mut responses, mut streams) = (Vec::new(), Vec::new());
    for _ in 0..CALLS {
        let (response, stream) = begin(&calls, "Stat", unfinished.clone(), false).await;
        responses.push(response);
        streams.push(stream);
    }
    // The budget holds far fewer than half of them.
    while responses.len() > CALLS / 2 {
        let response;
        (response, _, responses) = tokio::time::timeout(LONG, select_all(responses)).await.unwrap();
        assert!(is_overloaded(response.unwrap().headers()));
    }
    assert_others_are_served(&site, &gateway).await;

    drop((responses, streams));
    let mut shop = gateway.files_as(&site, Some("certs/shop"));
    let freed = async { while shop.stat(request!(StatRequest, "/acme")).await.is_err() {} };
    tokio::time::timeout(LONG, freed).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn responses_that_are_never_read_are_refused_once_their_name_has_used_its_memory() {
    let (site, gateway) = secured().await;
    site.run("mkdir /acme");
    let files = namespace(&site.cluster());
    let paths: Vec<_> = (0..1000).map(|number| format!("/acme/{number:0>255}")).collect();
    try_join_all(paths.iter().map(|path| files.create(path, 0))).await.unwrap();

    let calls = connect(&site, &gateway, 1).await;
    let list = with_length(&request!(ListRequest, "/acme").encode_to_vec());
    let mut unread = Vec::new();
    loop {
        assert!(unread.len() < CALLS, "the gateway holds every response");
        let response = begin(&calls, "List", list.clone(), true).await.0.await.unwrap();
        let (head, mut body) = response.into_parts();
        let has_data = body.data().await.is_some();
        if !has_data {
            assert!(is_overloaded(&body.trailers().await.unwrap().unwrap_or(head.headers)));
            break;
        }
        unread.push(body);
    }
    assert!(unread.len() > 100, "only {} were held", unread.len());
    assert_others_are_served(&site, &gateway).await;
}

/// A request stays in the gateway until the cluster answers it, even if nobody waits for that.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_that_are_cancelled_count_against_their_name_while_the_gateway_holds_them() {
    const ROUNDS: usize = 100;
    const CALLS_IN_A_ROUND: usize = 40;
    let (mut site, gateway) = secured().await;
    site.nodes.kill_all();
    let calls = connect(&site, &gateway, 1 << 16).await;
    let path = format!("/acme/{}", "x".repeat(250 << 10));
    let large = with_length(&request!(StatRequest, path).encode_to_vec());
    let denied = request!(StatRequest, format!("/other/{}", "x".repeat(500 << 10)));
    let denied = with_length(&denied.encode_to_vec());
    for _ in 0..ROUNDS {
        let mut cancelled = Vec::new();
        for _ in 0..CALLS_IN_A_ROUND {
            cancelled.push(begin(&calls, "Stat", large.clone(), true).await);
        }
        // The gateway answers this by itself. It is longer than the others, so it arrives last.
        begin(&calls, "Stat", denied.clone(), true).await.0.await.unwrap();
        if cancelled.iter_mut().any(|(response, _)| was_refused(response)) {
            break;
        }
    }
    let peak_bytes = peak_resident_bytes(gateway.process.id());
    assert!(peak_bytes < MOST_RESIDENT_BYTES, "the gateway took {} MiB", peak_bytes >> 20);
}

fn was_refused(response: &mut ResponseFuture) -> bool {
    response.now_or_never().is_some_and(|it| is_overloaded(it.unwrap().headers()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watchers_that_resume_together_stay_within_their_names_memory() {
    const CONNECTIONS: usize = 4;
    const CHANGES: usize = 3000;
    let (site, gateway) = secured().await;
    site.run("mkdir /acme");
    let files = namespace(&site.cluster());
    let after = files.watch("/acme", None).await.unwrap().position().0;
    let paths: Vec<_> = (0..CHANGES).map(|number| format!("/acme/{number}")).collect();
    try_join_all(paths.iter().map(|path| files.create(path, 0))).await.unwrap();

    // Each reads all the changes, and then stays.
    let catch_up = async |mut shop: Files| {
        let mut position = after;
        let mut seen = 0;
        loop {
            // A busy machine may be slow to open it.
            let Ok(stream) = shop.watch(request!(WatchRequest, "/acme", after: position)).await
            else {
                continue;
            };
            let mut stream = stream.into_inner();
            while let Ok(Some(response)) = stream.message().await {
                (seen, position) = (seen + response.changes.len(), response.position);
                if seen >= CHANGES {
                    assert_eq!(seen, CHANGES);
                    return stream;
                }
            }
        }
    };
    let mut idle = Vec::new();
    for _ in 0..CONNECTIONS {
        let shop = gateway.files_as(&site, Some("certs/shop"));
        let watchers = join_all((0..CALLS * 3 / 4).map(|_| catch_up(shop.clone())));
        idle.push(tokio::time::timeout(4 * LONG, watchers).await.unwrap());
    }
    assert_others_are_served(&site, &gateway).await;
}

/// Free memory is kept for each thread, so their number must not follow the size of the machine.
#[tokio::test]
async fn a_gateway_on_a_large_machine_has_few_threads() {
    let site = Site::serving(&small()).await;
    let mut command = site.command("gateway --listen 127.0.0.1:0");
    command.env("TOKIO_WORKER_THREADS", "64").stdout(Stdio::piped());
    let mut gateway = Gateway { process: command.spawn().unwrap(), address: String::new() };
    BufReader::new(gateway.process.stdout.take().unwrap()).read_line(&mut gateway.address).unwrap();
    let threads =
        std::fs::read_dir(format!("/proc/{}/task", gateway.process.id())).unwrap().count();
    assert!(threads < 32, "{threads}");
}
