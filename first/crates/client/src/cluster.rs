//! The way to a cluster.

use std::io;
use std::path::Path;
use std::sync::Arc;

use gridlog_cluster::{Config, ConfigError};
use gridlog_protocol::Settings;
use gridlog_transport::tls::{Tls, TlsFiles};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::core::Directory;
use crate::{Client, Options, Pipeline};

/// Where a cluster is, and what has been learned about it. Make one for a process, and clone it.
#[derive(Clone, Debug)]
pub struct Cluster {
    directory: Arc<Directory>,
    tls: Option<Tls>,
}

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

impl Cluster {
    /// If the cluster uses TLS, this shows the certificate that the configuration names.
    pub fn new(config: &Config) -> Result<Cluster, ConfigError> {
        let files = config.tls.as_ref().map(|tls| TlsFiles::in_folder(&tls.dir, tls.client()));
        Ok(Cluster::with_tls(config, files.map(Tls::load).transpose()?))
    }

    /// With a certificate of the caller's choosing.
    pub fn with_tls(config: &Config, tls: Option<Tls>) -> Cluster {
        let directory = Directory::new(Some(config.cluster), config.seeds(), config.settings());
        directory.learn(config.membership());
        Cluster { directory: Arc::new(directory), tls }
    }

    /// From a `cluster.toml`.
    pub fn load(path: impl AsRef<Path>) -> Result<Cluster, ConfigError> {
        Cluster::new(&Config::load(path)?)
    }

    /// From the `HOST:PORT` of a few of its nodes, of any role.
    pub fn from_seeds(seeds: impl IntoIterator<Item: Into<String>>) -> Cluster {
        let seeds = seeds.into_iter().map(Into::into).collect();
        Cluster { directory: Arc::new(Directory::new(None, seeds, Settings::default())), tls: None }
    }

    /// Calls the cluster over TLS from now on, as the holder of this certificate.
    pub fn secured(self, tls: Tls) -> Cluster {
        Cluster { tls: Some(tls), ..self }
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    /// A client with the default options. It must be made inside a tokio runtime.
    pub fn client(&self) -> Client {
        Client::new(self, Options::default())
    }

    /// It must be made inside a tokio runtime.
    pub fn pipeline(&self, options: Options) -> Pipeline {
        Pipeline::new(self, options)
    }

    pub(crate) async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let Some(tls) = &self.tls else { return Ok(Box::new(stream)) };
        // Files that cannot be used leave the old certificate in place, which may yet be good.
        _ = tls.reload();
        let connector = TlsConnector::from(tls.client_config());
        Ok(Box::new(connector.connect(Tls::server_name(), stream).await?))
    }
}
