//! A real S3 server, which checks signatures, and whose uploads a test can hold up.

use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use hyper::service::{Service, service_fn};
use hyper::{Method, StatusCode};
use hyper_util::rt::TokioIo;
use s3s::auth::SimpleAuth;
use s3s::service::S3ServiceBuilder;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::{Notify, Semaphore};

const KEY: &str = "operator";
const SECRET: &str = "correct horse battery staple";

/// It has one bucket, `vault`. Like many that hold backups, it lets nothing be deleted.
pub struct Bucket {
    endpoint: String,
    /// Each upload takes one permit, and there are none at first.
    pub uploads: Arc<Semaphore>,
    pub is_holding: Arc<Notify>,
    /// While it has permits, each upload takes one and is told to slow down.
    pub refusals: Arc<Semaphore>,
    root: Arc<TempDir>,
}

impl Bucket {
    pub async fn start() -> Bucket {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir(root.path().join("vault")).unwrap();
        Bucket::serve(Arc::new(root)).await
    }

    /// The same objects, with uploads that are held up separately.
    pub async fn second_server(&self) -> Bucket {
        Bucket::serve(self.root.clone()).await
    }

    async fn serve(root: Arc<TempDir>) -> Bucket {
        let mut builder = S3ServiceBuilder::new(s3s_fs::FileSystem::new(root.path()).unwrap());
        builder.set_auth(SimpleAuth::from_single(KEY, SECRET));
        let (uploads, is_holding) = (Arc::new(Semaphore::new(0)), Arc::new(Notify::new()));
        let refusals = Arc::new(Semaphore::new(0));
        let parts = (builder.build(), uploads.clone(), is_holding.clone(), refusals.clone());
        let service = service_fn(move |request: hyper::Request<hyper::body::Incoming>| {
            let (s3, uploads, is_holding, refusals) = parts.clone();
            async move {
                if [Method::DELETE, Method::POST].contains(request.method()) {
                    let denial = hyper::Response::builder().status(StatusCode::FORBIDDEN);
                    return Ok(denial.body(s3s::Body::empty()).unwrap());
                }
                if request.method() == Method::PUT {
                    if refusals.forget_permits(1) == 1 {
                        let busy =
                            hyper::Response::builder().status(StatusCode::SERVICE_UNAVAILABLE);
                        return Ok(busy.body(s3s::Body::empty()).unwrap());
                    }
                    if uploads.available_permits() == 0 {
                        is_holding.notify_one();
                    }
                    uploads.acquire().await.unwrap().forget();
                }
                Service::call(&s3, request).await
            }
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let http = hyper::server::conn::http1::Builder::new();
                tokio::spawn(http.serve_connection(TokioIo::new(socket), service.clone()));
            }
        });
        Bucket { endpoint, uploads, is_holding, refusals, root }
    }

    /// Where the objects are kept, as files.
    pub fn folder(&self) -> PathBuf {
        self.root.path().join("vault")
    }

    /// Points `command` at this server alone. An inherited variable could name another endpoint.
    pub fn reach(&self, mut command: Command) -> Command {
        for (name, _) in std::env::vars_os() {
            if name.as_encoded_bytes().starts_with(b"AWS_") {
                command.env_remove(name);
            }
        }
        command.envs([("AWS_ACCESS_KEY_ID", KEY), ("AWS_SECRET_ACCESS_KEY", SECRET)]);
        command.envs([("AWS_ENDPOINT", &self.endpoint[..]), ("AWS_ALLOW_HTTP", "true")]);
        command.env("NO_PROXY", "127.0.0.1");
        command
    }
}
