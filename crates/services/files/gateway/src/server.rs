//! Starting, tending and stopping a gateway.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::middleware::{from_fn, from_fn_with_state};
use gridlog_client::{Cluster, admin};
use gridlog_cluster::{Config, certificates, raise_file_limit, stock};
use gridlog_node::choose_for_gateway;
use gridlog_protocol::{ClusterId, MachineMismatch};
use gridlog_transport::tls::{Kind, Tls, TlsError, TlsFiles};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::sleep;
use tonic::service::Routes;
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;

use crate::callers::Callers;
use crate::door::Door;
use crate::pb::calls_server::CallsServer;
use crate::pb::namespace_server::{NamespaceServer, SERVICE_NAME};
use crate::pb::streams_server::{self, StreamsServer};
use crate::request::LONGEST_CALL;
use crate::service::Service;
use crate::{anchors, cluster_id, http2, memory, pb, shared, streams};

const STRANGERS: usize = 512;
const CONNECTIONS: usize = 1 << 15;
const REQUEST_BYTES: usize = 1 << 20;
const TENDING: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Options {
    pub listen: String,
    /// Where to serve metrics, if anywhere.
    pub http_listen: Option<String>,
    /// Allows listening beyond loopback without TLS.
    pub insecure: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error("the gateway serves the metadata service and streams, and this cluster {0}")]
    OtherMachine(#[from] MachineMismatch),
    #[error("a gateway needs the certificate that `gridlog certs gateway` makes")]
    Tls(#[from] TlsError),
    #[error("{0} is not a gateway's certificate; make one with `gridlog certs gateway`")]
    NotAGateway(String),
    #[error("cannot listen on {0}: {1}; choose another address with --listen")]
    Listen(String, io::Error),
    #[error("cannot listen on {0}: {1}; choose another address with --http-listen")]
    HttpListen(String, io::Error),
    #[error(
        "without TLS, anybody who can reach {0} could read and change every volume; \
         set it up with `gridlog certs`, or pass --insecure"
    )]
    Insecure(SocketAddr),
}

/// A gateway that is listening, and has yet to [`serve`](Self::serve).
pub struct Gateway {
    listeners: Vec<TcpListener>,
    http: Vec<TcpListener>,
    address: SocketAddr,
    cluster: Cluster,
    id: ClusterId,
    tls: Option<Tls>,
}

impl Gateway {
    pub async fn bind(config: &Config, options: &Options) -> Result<Gateway, GatewayError> {
        if config.machine != stock::STREAM {
            config.machine.must_be(stock::METADATA)?;
        }
        let tls = config.tls.as_ref().map(credentials).transpose()?;
        let may_expose = tls.is_some() || options.insecure;
        let listen = async |asked: &str| {
            let chosen = choose_for_gateway(asked, &config.first, tls.is_some(), may_expose);
            listen_on(chosen.await?).await
        };
        let deaf = |error| GatewayError::Listen(options.listen.clone(), error);
        let (addresses, listeners) = listen(&options.listen).await.map_err(deaf)?;
        if let Some(&exposed) = addresses.iter().find(|it| !may_expose && !it.ip().is_loopback()) {
            return Err(GatewayError::Insecure(exposed));
        }
        let (address, mut http) = (addresses[0], Vec::new());
        if let Some(asked) = &options.http_listen {
            let deaf = |error| GatewayError::HttpListen(asked.clone(), error);
            http = listen(asked).await.map_err(deaf)?.1;
        }
        let cluster = Cluster::with_tls(config, tls.clone());
        Ok(Gateway { listeners, http, address, cluster, id: config.cluster, tls })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn http_address(&self) -> Option<SocketAddr> {
        self.http.first()?.local_addr().ok()
    }

    /// Serves until `stop`, and then finishes the calls that it has begun.
    pub async fn serve(self, stop: impl Future<Output = ()>) -> Result<(), GatewayError> {
        let Gateway { listeners, http, cluster, id, tls, .. } = self;
        let seats = seats();
        // Without TLS all callers are one, and there is nobody to leave room for.
        let each = if tls.is_some() { seats / 2 } else { seats };
        let callers = Arc::new(Callers::new(cluster.clone(), each));
        let (admitted, connections) = mpsc::channel(1);
        let door = Door {
            tls: tls.clone(),
            callers: callers.clone(),
            strangers: Arc::new(Semaphore::new(STRANGERS.min(seats))),
            seats: Arc::new(Semaphore::new(seats)),
            admitted,
        };
        let free_seats = door.seats.clone();
        let open = move || seats - free_seats.available_permits();
        let scraped = callers.metrics.clone().serve(http, tls.clone(), open);
        let (health, health_service) = tonic_health::server::health_reporter();
        report(&health, ServingStatus::Serving).await;
        let (stopping, is_stopping) = watch::channel(false);
        let service = NamespaceServer::new(Service { is_stopping: is_stopping.clone() });
        let served = cluster_id::Served::new(id, cluster.directory().clone());
        let calls = CallsServer::new(shared::Service(Arc::new(shared::Handlers {
            namespace: Service { is_stopping: is_stopping.clone() },
            streams: streams::Service,
            served: served.clone(),
        })));
        let routes = reflection()
            .add_service(health_service)
            .add_service(calls.max_decoding_message_size(shared::MAX_REQUESTS_BYTES))
            .add_service(
                StreamsServer::new(streams::Service).max_decoding_message_size(REQUEST_BYTES),
            )
            .add_service(service.max_decoding_message_size(REQUEST_BYTES));
        let router = (routes.into_axum_router())
            .layer(from_fn(anchors::advise))
            .layer(from_fn(memory::charge_call))
            .layer(from_fn_with_state(served, cluster_id::check));

        let serving = http2::serve(connections, router, is_stopping);
        let running = async {
            tokio::select! {
                () = stop => {}
                () = scraped => {}
                () = door.keep(listeners) => {}
                () = tend(&cluster, &callers, &health) => {}
                () = follow_renewals(tls.as_ref()) => {}
            }
            report(&health, ServingStatus::NotServing).await;
            stopping.send_replace(true);
            // A stream that its caller never closes must not keep the gateway from stopping.
            sleep(LONGEST_CALL).await;
            tokio::join!(sleep(TENDING), callers.close_sessions());
        };
        tokio::select! {
            () = serving => {}
            () = running => {}
        }
        callers.close_sessions().await;
        Ok(())
    }
}

/// Listens on one port at all the addresses, and returns them with that port. Port 0 takes a free one.
async fn listen_on(
    mut addresses: Vec<SocketAddr>,
) -> io::Result<(Vec<SocketAddr>, Vec<TcpListener>)> {
    let (mut listeners, mut port) = (Vec::new(), addresses[0].port());
    for address in &mut addresses {
        address.set_port(port);
        let listener = TcpListener::bind(*address).await?;
        *address = listener.local_addr()?;
        port = address.port();
        listeners.push(listener);
    }
    Ok((addresses, listeners))
}

fn credentials(config: &gridlog_cluster::Tls) -> Result<Tls, GatewayError> {
    let name = config.client.as_deref().unwrap_or(certificates::GATEWAY);
    let tls = Tls::load(TlsFiles::in_folder(&config.dir, name))?;
    // Nodes would take all the callers of any other holder for one, with one set of sessions.
    let is_gateway = tls.holder().kind == Kind::Gateway;
    is_gateway.then_some(tls).ok_or_else(|| GatewayError::NotAGateway(name.into()))
}

/// Raises the limit on open files, and leaves most of it for connections to the cluster.
fn seats() -> usize {
    CONNECTIONS.min(raise_file_limit() as usize / 4)
}

/// Both versions, since tools differ in which they ask for.
fn reflection() -> Routes {
    let builder = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(pb::DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    Routes::new(builder().build_v1().expect("the build made the descriptors"))
        .add_service(builder().build_v1alpha().expect("the build made the descriptors"))
}

/// Takes up renewals and revocations until it is dropped, and waits for no node meanwhile.
async fn follow_renewals(tls: Option<&Tls>) {
    let mut last_complaint = None;
    loop {
        sleep(TENDING).await;
        tls.inspect(|tls| tls.take_up_renewal(&mut last_complaint));
    }
}

/// Keeps the health report up to date, until it is dropped.
///
/// Healthy means that some node answers. A real read would be a stricter test, but then one dead
/// shard would take every gateway out of service, for the volumes of all the others too.
async fn tend(cluster: &Cluster, callers: &Callers, health: &HealthReporter) {
    let mut was_reachable = true;
    loop {
        callers.forget_idle();
        let reached = admin::membership(cluster).await;
        match (&reached, was_reachable) {
            (Ok(_), false) => {
                tracing::info!("the cluster answers again");
                report(health, ServingStatus::Serving).await;
            }
            (Err(error), true) => {
                tracing::warn!(%error, "cut off from the cluster");
                report(health, ServingStatus::NotServing).await;
            }
            _ => {}
        }
        was_reachable = reached.is_ok();
        callers.metrics.set_reachable(was_reachable);
        sleep(TENDING).await;
    }
}

async fn report(health: &HealthReporter, status: ServingStatus) {
    for service in ["", SERVICE_NAME, streams_server::SERVICE_NAME] {
        health.set_service_status(service, status).await;
    }
}
