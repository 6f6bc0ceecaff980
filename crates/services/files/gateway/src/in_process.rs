//! The gateway's handlers without its listener, for a fuzzer or a test to call directly.

use std::collections::BTreeSet;
use std::sync::Arc;

use gridlog_client::Client;
use tokio::sync::watch;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::{Request, Status};

use crate::callers::Caller;
use crate::pb::namespace_server::NamespaceServer;
use crate::service::Service;

/// A gRPC service, which a generated client can use in place of a connection.
pub type Handlers = InterceptedService<NamespaceServer<Service>, AsCaller>;

/// Serves one caller through `client`. With `volumes`, the caller may use only those.
pub fn handlers(client: Client, volumes: Option<BTreeSet<String>>) -> Handlers {
    let (stopping, is_stopping) = watch::channel(false);
    let caller = Arc::new(Caller::alone(client, volumes));
    NamespaceServer::with_interceptor(
        Service { is_stopping },
        AsCaller { caller, _stopping: stopping },
    )
}

/// Tells the handlers who is calling, as a connection does in a running gateway.
#[derive(Clone)]
pub struct AsCaller {
    caller: Arc<Caller>,
    /// Watches end when this is dropped.
    _stopping: watch::Sender<bool>,
}

impl Interceptor for AsCaller {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        request.extensions_mut().insert(self.caller.clone());
        Ok(request)
    }
}
