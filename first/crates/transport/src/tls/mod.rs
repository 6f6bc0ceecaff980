//! Mutual TLS 1.3. Each side shows a certificate from the cluster's own [`Authority`], and that
//! certificate says what its [`Holder`] is.

mod authority;
mod holder;

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::SystemTime;

pub use authority::Authority;
pub use holder::{Grant, Holder, Kind};
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

/// The DNS name in every node's certificate and in no other. Callers ask for it whatever address
/// they dial, so a node can move without a new certificate.
const NODE_DNS_NAME: &str = "node.gridlog";

type Fault = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot read {0}: {1}; `gridlog certs` makes certificates")]
    Read(PathBuf, std::io::Error),
    #[error("cannot write {0}: {1}")]
    Write(PathBuf, std::io::Error),
    #[error("cannot use {0}: {1}; make a new one with `gridlog certs`")]
    Unusable(PathBuf, Fault),
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error(
        "{0:?} cannot name a certificate; use letters, digits, '-', '_' and '.', and not \"ca\""
    )]
    BadName(String),
}

/// Where one holder's PEM files are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TlsFiles {
    /// Every authority to trust.
    pub authorities: PathBuf,
    /// The holder's certificate and its key. One file, so that a renewal is one rename.
    pub identity: PathBuf,
}

impl TlsFiles {
    /// The files that an [`Authority`] in `folder` writes for `name`.
    pub fn in_folder(folder: &Path, name: &str) -> TlsFiles {
        TlsFiles {
            authorities: folder.join("ca.pem"),
            identity: folder.join(format!("{name}.pem")),
        }
    }

    fn read(&self) -> Result<[Vec<u8>; 2], TlsError> {
        Ok([read(&self.authorities)?, read(&self.identity)?])
    }
}

fn read(path: &Path) -> Result<Vec<u8>, TlsError> {
    std::fs::read(path).map_err(|error| TlsError::Read(path.into(), error))
}

/// One holder's side of TLS. Clones share it, renewals included.
#[derive(Clone)]
pub struct Tls(Arc<Shared>);

struct Shared {
    files: TlsFiles,
    loaded: Mutex<Loaded>,
}

struct Loaded {
    pems: [Vec<u8>; 2],
    holder: Holder,
    expiry: SystemTime,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Tls {
    pub fn load(files: TlsFiles) -> Result<Tls, TlsError> {
        let loaded = Mutex::new(Loaded::new(&files, files.read()?)?);
        Ok(Tls(Arc::new(Shared { files, loaded })))
    }

    /// Takes up the files for new connections if they have changed, and says whether they had.
    /// After an error the old certificate stays in use.
    pub fn reload(&self) -> Result<bool, TlsError> {
        let files = &self.0.files;
        let pems = files.read()?;
        if pems == self.loaded().pems {
            return Ok(false);
        }
        let renewed = Loaded::new(files, pems)?;
        if renewed.holder.principal() != self.holder().principal() {
            return Err(TlsError::Unusable(
                files.identity.clone(),
                "it names another holder".into(),
            ));
        }
        *self.loaded() = renewed;
        Ok(true)
    }

    pub fn holder(&self) -> Holder {
        self.loaded().holder.clone()
    }

    /// When the certificate in use runs out.
    pub fn expiry(&self) -> SystemTime {
        self.loaded().expiry
    }

    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.loaded().client.clone()
    }

    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.loaded().server.clone()
    }

    /// The name to ask for when calling any node.
    pub fn server_name() -> ServerName<'static> {
        ServerName::try_from(NODE_DNS_NAME).expect("a well-formed DNS name")
    }

    fn loaded(&self) -> MutexGuard<'_, Loaded> {
        self.0.loaded.lock().expect("nothing panics under this lock")
    }
}

impl fmt::Debug for Tls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Tls").field(&self.0.files).finish()
    }
}

impl Loaded {
    fn new(files: &TlsFiles, pems: [Vec<u8>; 2]) -> Result<Loaded, TlsError> {
        let roots =
            roots(&pems[0]).map_err(|e| TlsError::Unusable(files.authorities.clone(), e))?;
        Loaded::configure(roots, pems).map_err(|e| TlsError::Unusable(files.identity.clone(), e))
    }

    fn configure(roots: Arc<RootCertStore>, pems: [Vec<u8>; 2]) -> Result<Loaded, Fault> {
        let chain = CertificateDer::pem_slice_iter(&pems[1]).collect::<Result<Vec<_>, _>>()?;
        let key = PrivateKeyDer::from_pem_slice(&pems[1])?;
        let (leaf, intermediates) = chain.split_first().ok_or("it holds no certificate")?;
        let holder = Holder::of(leaf).ok_or("it does not say what its holder is")?;
        let (_, parsed) = x509_parser::parse_x509_certificate(leaf)?;
        let expiry = parsed.validity().not_after.to_datetime().into();

        let provider = provider();
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        // Every peer would refuse an expired or foreign certificate, with far less to say.
        verifier.verify_client_cert(leaf, intermediates, UnixTime::now())?;

        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        // A resumed session would carry an old certificate's rights past its renewal.
        server.send_tls13_tickets = 0;
        client.resumption = Resumption::disabled();
        Ok(Loaded { pems, holder, expiry, client: Arc::new(client), server: Arc::new(server) })
    }
}

fn roots(pem: &[u8]) -> Result<Arc<RootCertStore>, Fault> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() { Err("it holds no certificate".into()) } else { Ok(Arc::new(roots)) }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange; docs/security.md says so")]
fn provider() -> Arc<CryptoProvider> {
    use ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256];
    Arc::new(CryptoProvider { cipher_suites, ..ring::default_provider() })
}
