//! `gridlog gateway`, as a gRPC caller meets it.

mod garbage;
mod history;
mod memory;
mod metrics;
mod security;
mod serving;
mod shared;
mod translation;

use std::fmt::Debug;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use gridlog_gateway::pb::namespace_client::NamespaceClient;
use gridlog_gateway::{ERROR_TRAILER, pb};
use gridlog_transport::tls::GATEWAY_DNS_NAME;
use tonic::Status;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};

use crate::site::*;

type Files = NamespaceClient<Channel>;

/// Dropping it kills the process.
struct Gateway {
    process: Child,
    address: String,
}

impl Gateway {
    fn start(site: &Site) -> Gateway {
        Gateway::spawn(&mut site.command("gateway --listen 127.0.0.1:0"))
    }

    fn spawn(command: &mut Command) -> Gateway {
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Gateway { process, address: line.strip_prefix("ready ").unwrap().into() }
    }

    fn channel(&self) -> Channel {
        Endpoint::new(format!("http://{}", self.address)).unwrap().connect_lazy()
    }

    fn files(&self) -> Files {
        Files::new(self.channel())
    }

    fn files_as(&self, site: &Site, holder: Option<&str>) -> Files {
        Files::new(self.channel_as(site, holder))
    }

    /// `holder` is the path of a certificate, from the site's folder and without `.pem`.
    fn channel_as(&self, site: &Site, holder: Option<&str>) -> Channel {
        let pem = |name| std::fs::read(site.dir.path().join(format!("{name}.pem"))).unwrap();
        let mut tls = ClientTlsConfig::new()
            .domain_name(GATEWAY_DNS_NAME)
            .ca_certificate(Certificate::from_pem(pem("certs/ca")));
        if let Some(holder) = holder {
            tls = tls.identity(Identity::from_pem(pem(holder), pem(holder)));
        }
        let endpoint = Endpoint::from_shared(format!("https://{}", self.address)).unwrap();
        endpoint.tls_config(tls).unwrap().connect_lazy()
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// A request for `path`, with defaults in the fields that are not given.
macro_rules! request {
    ($kind:ident, $path:expr $(, $field:ident: $value:expr)*) => {{
        let mut request = pb::$kind::default();
        request.path = $path.into();
        $(request.$field = $value.into();)*
        request
    }};
}
use request;

/// The gateway's name for the failure, or "" if the failure is not its word.
#[track_caller]
fn error<T: Debug>(outcome: Result<T, Status>) -> String {
    let status = outcome.unwrap_err();
    status.metadata().get(ERROR_TRAILER).map_or("", |name| name.to_str().unwrap()).into()
}

async fn first_identity(files: &mut Files) -> pb::Identity {
    let session = files.open_session(pb::OpenSessionRequest::default()).await.unwrap().into_inner();
    pb::Identity { client: session.client, seq: 1, ..Default::default() }
}
