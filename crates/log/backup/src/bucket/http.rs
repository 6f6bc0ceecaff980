//! A bucket's HTTP client, which gives up on a request only when no byte has moved for a while.
//!
//! The library's own client can only limit a request's whole time, or the time until its response
//! begins. Either fails an upload over a slow link, however well that is going.

use std::error::Error;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream;
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, Certificate, NoProxy, Proxy, StatusCode};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::{RETRY_AGE, is_true};

/// An upload's progress is seen in pieces of this size.
const PIECE_BYTES: usize = 16 << 10;
/// A store now and then loses one request. If it loses the next as well, the failure is final.
const STALLED_ATTEMPTS: usize = 2;
/// The statuses with which a store says that the same request may succeed later.
const PASSING_FAULTS: [u16; 7] = [408, 409, 429, 500, 502, 503, 504];

#[derive(Debug)]
pub struct Connector {
    /// How long a request may make no progress.
    pub stall: Duration,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let unusable =
            |cause| object_store::Error::Generic { store: "S3", source: explain(&cause) };
        let client = Client { http: build(options).map_err(unusable)?, stall: self.stall };
        Ok(HttpClient::new(Persistent { client, has_answered: AtomicBool::new(false) }))
    }
}

fn build(options: &ClientOptions) -> reqwest::Result<reqwest::Client> {
    let value = |key| options.get_config_value(&key);
    let is_set = |key| value(key).is_some_and(|it| is_true(&it));
    let mut builder = reqwest::Client::builder()
        .user_agent(concat!("gridlog/", env!("CARGO_PKG_VERSION")))
        .http1_only()
        .https_only(!is_set(ClientConfigKey::AllowHttp))
        .danger_accept_invalid_certs(is_set(ClientConfigKey::AllowInvalidCertificates));
    if let Some(url) = value(ClientConfigKey::ProxyUrl) {
        let excluded =
            value(ClientConfigKey::ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
        builder = builder.proxy(Proxy::all(url)?.no_proxy(excluded));
    }
    if let Some(pem) = value(ClientConfigKey::ProxyCaCertificate) {
        builder = builder.tls_certs_merge([Certificate::from_pem(pem.as_bytes())?]);
    }
    builder.build()
}

/// Waits out a restart or an overload of a store that has worked, for as long as a stall. The library
/// gives up after about two seconds, which suits only an endpoint that is wrong.
#[derive(Debug)]
struct Persistent {
    client: Client,
    has_answered: AtomicBool,
}

#[async_trait]
impl HttpService for Persistent {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (began, has_answered) = (Instant::now(), self.has_answered.load(Relaxed));
        loop {
            let outcome = self.client.call(request.clone()).await;
            let is_down = match &outcome {
                Ok(response) => PASSING_FAULTS.contains(&response.status().as_u16()),
                Err(error) => error.kind() == HttpErrorKind::Request,
            };
            if !(is_down && has_answered) || began.elapsed() > self.client.stall.min(RETRY_AGE) {
                self.has_answered.store(!is_down, Relaxed);
                return outcome;
            }
            sleep((began.elapsed() / 4).clamp(Duration::from_millis(100), Duration::from_secs(2)))
                .await;
        }
    }
}

#[derive(Debug)]
struct Client {
    http: reqwest::Client,
    stall: Duration,
}

#[async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        for _ in 0..STALLED_ATTEMPTS {
            let (progress, mut moves) = watch::channel(());
            let mut request = (self.http.request(head.method.clone(), head.uri.to_string()))
                .headers(head.headers.clone());
            if !body.is_empty() {
                if !head.headers.contains_key(CONTENT_LENGTH) {
                    request = request.header(CONTENT_LENGTH, body.len());
                }
                request = request.body(in_pieces(body.clone(), progress.clone()));
            }
            let stalled = async { while timeout(self.stall, moves.changed()).await.is_ok() {} };
            tokio::select! {
                outcome = exchange(request, &progress) => match outcome {
                    // An address that drops packets is a stall too, and not worth ten more waits.
                    Err(error) if error.is_connect() && error.is_timeout() => {}
                    outcome => return outcome.map_err(classify),
                },
                () = stalled => {}
            }
        }
        let why = "the store took and gave nothing, in two long waits";
        Err(HttpError::new(HttpErrorKind::Unknown, io::Error::other(why)))
    }
}

fn in_pieces(mut body: Bytes, progress: watch::Sender<()>) -> Body {
    let pieces = std::iter::from_fn(move || {
        progress.send_replace(());
        (!body.is_empty()).then(|| io::Result::Ok(body.split_to(PIECE_BYTES.min(body.len()))))
    });
    Body::wrap_stream(stream::iter(pieces))
}

/// Reads the whole response, since every object of a backup is small.
async fn exchange(
    request: reqwest::RequestBuilder,
    progress: &watch::Sender<()>,
) -> reqwest::Result<HttpResponse> {
    let (mut response, mut body) = (request.send().await?, Vec::new());
    while let Some(piece) = response.chunk().await? {
        progress.send_replace(());
        body.extend_from_slice(&piece);
    }
    // S3 answers an upload that has paused for 20 s with the status 400, which nothing would retry.
    let has_timed_out = response.status() == StatusCode::BAD_REQUEST
        && String::from_utf8_lossy(&body).contains("<Code>RequestTimeout</Code>");
    let mut whole = HttpResponse::new(body.into());
    *whole.status_mut() =
        if has_timed_out { StatusCode::REQUEST_TIMEOUT } else { response.status() };
    *whole.headers_mut() = std::mem::take(response.headers_mut());
    Ok(whole)
}

/// The library retries the kind `Request`. Every request of a backup may safely be sent again.
fn classify(error: reqwest::Error) -> HttpError {
    let kind =
        if error.is_builder() { HttpErrorKind::InvalidRequest } else { HttpErrorKind::Request };
    HttpError::new_boxed(kind, explain(&error.without_url()))
}

/// An error's own text is only "error sending request". The cause is in its sources.
fn explain(error: &(dyn Error + 'static)) -> Box<dyn Error + Send + Sync> {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ").into()
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::advance;

    use super::*;

    const STALL: Duration = Duration::from_secs(60);
    const MIB: usize = 1 << 20;

    fn upload(
        bytes: usize,
    ) -> (TcpListener, impl Future<Output = Result<HttpResponse, HttpError>>) {
        super::super::choose_cryptography();
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(64 << 10).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let listener = socket.listen(8).unwrap();
        let mut request = HttpRequest::new(vec![0; bytes].into());
        *request.method_mut() = reqwest::Method::PUT;
        *request.uri_mut() = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let client =
            Persistent { client: Client { http, stall: STALL }, has_answered: true.into() };
        (listener, async move { client.call(request).await })
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_lasts_for_as_long_as_it_makes_progress() {
        // While a blocking task runs, the paused clock moves only when it is told to.
        let (_holding, held) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        let ((listener, uploading), began) = (upload(100 * MIB), Instant::now());
        let slow_store = async {
            let mut socket = listener.accept().await.unwrap().0;
            for _ in 0..5 {
                socket.read_exact(&mut vec![0; 20 * MIB]).await.unwrap();
                advance(STALL / 3).await;
            }
            socket.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await.unwrap();
            socket
        };
        assert!(tokio::join!(uploading, slow_store).0.unwrap().status().is_success());
        assert!(began.elapsed() > STALL);
    }

    #[tokio::test]
    async fn an_internal_error_or_a_timeout_of_the_store_is_waited_out() {
        let (listener, uploading) = upload(0);
        let store = async {
            for (status, code) in
                [(500, "InternalError"), (400, "RequestTimeout"), (400, "BadDigest")]
            {
                let (mut socket, body) =
                    (listener.accept().await.unwrap().0, format!("<Code>{code}</Code>"));
                socket.read_u8().await.unwrap();
                socket
                    .write_all(format!("HTTP/1.0 {status} No\r\n\r\n{body}").as_bytes())
                    .await
                    .unwrap();
                socket.shutdown().await.unwrap();
                socket.read_to_end(&mut Vec::new()).await.unwrap();
            }
            std::future::pending().await
        };
        let last = tokio::select! { last = uploading => last, never = store => never };
        assert_eq!(last.unwrap().into_body().bytes().await.unwrap(), "<Code>BadDigest</Code>");
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_never_answers_is_given_up() {
        let (_listener, uploading) = upload(10);
        let error = uploading.await.unwrap_err();
        assert!(error.to_string().contains("took and gave nothing"), "{error}");
    }
}
