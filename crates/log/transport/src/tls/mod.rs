//! Mutual TLS 1.3. Each side shows a certificate from the cluster's own [`Authority`], and that
//! certificate says what its [`Holder`] is.

mod authority;
mod callees;
mod callers;
mod chain;
mod grants;
mod holder;
mod introduction;
mod lines;
mod peer;
mod revocation;
mod signer;
mod withdrawals;

use std::collections::BTreeSet;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};
use std::{fmt, io, thread};

pub use authority::{Authority, holder_in};
use callees::Shunned;
pub use callers::{Caller, Callers};
pub use grants::{TypedGrant, record_grant, typed_grants_in};
pub use holder::{Grant, Holder, Kind};
pub use introduction::{Introduction, PROOF_PERIOD, Signature, Term, sign_name};
pub use lines::BadLine;
pub use peer::{Peer, RulesVersion, VERIFICATIONS_PER_ROUND};
use revocation::{Rules, Unrevoked};
pub use revocation::{revoke, revoked_along_with, revoked_in, revoked_unquoted_in};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
pub use withdrawals::{Revoked, Withdrawals};

/// The DNS name in every node's certificate and in no other. Callers ask for it whatever address
/// they dial, so a node can move without a new certificate.
const NODE_DNS_NAME: &str = "node.gridlog";
/// The same for gateways.
pub const GATEWAY_DNS_NAME: &str = "gateway.gridlog";

/// How often [`Tls::follow_revocations`] reads the files.
pub const READING_PERIOD: Duration = Duration::from_secs(1);

type Fault = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot read {0}: {1}; `gridlog certs` makes certificates")]
    Read(PathBuf, std::io::Error),
    #[error("cannot write {0}: {1}")]
    Write(PathBuf, std::io::Error),
    #[error("cannot use {0}: {1}; make a new one with `gridlog certs`")]
    Unusable(PathBuf, Fault),
    #[error("cannot use {0}: {1}")]
    BadLine(PathBuf, BadLine),
    #[error(
        "{0} is the key of no authority in the ca.pem beside it, so no node would accept what it \
         signs; put the present authority's ca.key there"
    )]
    ForeignKey(PathBuf),
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error(
        "{0:?} cannot name a certificate; use letters, digits, '-', '_' and '.', and not \"ca\""
    )]
    BadName(String),
    #[error("the name {0} has been revoked in ca.pem; use a certificate of another name")]
    Revoked(String),
    #[error("cannot sign with the authority in {0}: {1}")]
    UnfitAuthority(PathBuf, Fault),
    #[error(
        "{0} must be a P-256, P-384, Ed25519 or RSA (2048 to 4096 bits) key in unencrypted PKCS #8 \
         PEM, which begins BEGIN PRIVATE KEY; `openssl pkcs8 -topk8 -nocrypt` converts other formats"
    )]
    KeyFormat(PathBuf),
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

    /// `revoked` learns its list at once, so that no fault in either file keeps that out.
    fn read_authorities(&self, revoked: &Revoked) -> Result<Vec<u8>, TlsError> {
        let authorities = read(&self.authorities)?;
        revoked.learn(&authorities);
        lines::check(&authorities).map_err(|it| TlsError::BadLine(self.authorities.clone(), it))?;
        Ok(authorities)
    }
}

/// Reads a `ca.pem`, unless it has a line that is not understood.
fn read_checked(path: &Path) -> Result<Vec<u8>, TlsError> {
    let pem = read(path)?;
    lines::check(&pem).map(|()| pem).map_err(|line| TlsError::BadLine(path.into(), line))
}

fn read(path: &Path) -> Result<Vec<u8>, TlsError> {
    let mut pem = Vec::new();
    std::fs::File::open(path)
        .and_then(|file| gridlog_text::decoded(file).read_to_end(&mut pem))
        .map_err(|error| TlsError::Read(path.into(), error))?;
    // rustls takes spaces after a PEM marker, but no tab.
    for index in 0..pem.len() {
        if pem[index] == b'\t' && pem[..index].trim_ascii_end().ends_with(b"-----") {
            pem[index] = b' ';
        }
    }
    Ok(pem)
}

/// One holder's side of TLS. Clones share it, renewals included.
#[derive(Clone)]
pub struct Tls(Arc<Shared>);

struct Shared {
    files: TlsFiles,
    loaded: Mutex<Loaded>,
    revoked: Arc<Revoked>,
    callers: Arc<Callers>,
    is_followed: Mutex<bool>,
    /// How often the authorities or the grants have changed.
    verifier_changes: AtomicUsize,
    /// Likewise for the volumes in the holder's own certificate.
    own_grant_changes: AtomicUsize,
}

struct Loaded {
    pems: [Vec<u8>; 2],
    holder: Holder,
    granted: Option<Arc<BTreeSet<String>>>,
    expiry: SystemTime,
    authority_expiry: Option<SystemTime>,
    authorities: Arc<RootCertStore>,
    verifier: Arc<dyn ClientCertVerifier>,
    of_servers: Arc<Unrevoked<WebPkiServerVerifier>>,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Tls {
    pub fn load(files: TlsFiles) -> Result<Tls, TlsError> {
        let (revoked, callers) = (Arc::<Revoked>::default(), Arc::default());
        let pems = [files.read_authorities(&revoked)?, read(&files.identity)?];
        let loaded = Loaded::new(&files, pems, SystemTime::now(), &revoked, &callers)?;
        revoked.accept(Withdrawals::of(&loaded.pems[0]));
        let loaded = Mutex::new(loaded);
        let (is_followed, verifier_changes, own_grant_changes) = Default::default();
        Ok(Tls(Arc::new(Shared {
            files,
            loaded,
            revoked,
            callers,
            is_followed,
            verifier_changes,
            own_grant_changes,
        })))
    }

    /// Goes on refusing what an earlier run has [accepted](Revoked::accepted), whatever the file says now.
    /// Call it before any connection is made.
    pub fn recall(&self, saved: Withdrawals) {
        self.0.revoked.recall(saved);
    }

    /// Takes up the files if they have changed, and says whether they had.
    /// After an error the old certificate stays in use, but a sound `ca.pem` still takes effect.
    pub fn reload(&self) -> Result<bool, TlsError> {
        let Shared { files, revoked, .. } = &*self.0;
        let (authorities, now) = (files.read_authorities(revoked)?, SystemTime::now());
        let outcome =
            read(&files.identity).and_then(|it| self.take_up([authorities.clone(), it], now));
        if outcome.is_err() {
            let identity = self.loaded().pems[1].clone();
            _ = self.take_up([authorities, identity], now.min(self.expiry()));
        }
        outcome
    }

    /// The holder's own certificate must be valid at `time`.
    fn take_up(&self, pems: [Vec<u8>; 2], time: SystemTime) -> Result<bool, TlsError> {
        let Shared { files, revoked, callers, .. } = &*self.0;
        if pems == self.loaded().pems {
            return Ok(false);
        }
        let renewed = Loaded::new(files, pems, time, revoked, callers)?;
        if renewed.holder.principal() != self.holder().principal() {
            return Err(TlsError::Unusable(
                files.identity.clone(),
                "it names another holder".into(),
            ));
        }
        let mut loaded = self.loaded();
        let has_new_grants = revoked.accept(Withdrawals::of(&renewed.pems[0]));
        let is_same = loaded.authorities.roots == renewed.authorities.roots && !has_new_grants;
        self.0
            .own_grant_changes
            .fetch_add(usize::from(loaded.holder != renewed.holder), Ordering::Release);
        *loaded = renewed;
        self.0.verifier_changes.fetch_add(usize::from(!is_same), Ordering::Release);
        Ok(true)
    }

    /// [Reloads](Self::reload), and logs what came of it unless that is the same as last time.
    pub fn take_up_renewal(&self, last_complaint: &mut Option<String>) {
        let outcome = self.reload().map_err(|error| error.to_string());
        match &outcome {
            Ok(true) => tracing::info!("took up renewed certificates"),
            Err(error) if last_complaint.as_ref() != Some(error) => {
                tracing::warn!(error, "keeping the old certificates");
            }
            _ => {}
        }
        *last_complaint = outcome.err();
    }

    /// Keeps [reloading](Self::reload) for as long as any clone of this lives. It uses a
    /// thread, so that a slow disk holds up no request. A second call does nothing.
    pub fn follow_revocations(&self) -> io::Result<()> {
        let mut is_followed = self.0.is_followed.lock().expect("nothing panics under this lock");
        if !*is_followed {
            let shared = Arc::downgrade(&self.0);
            thread::Builder::new().name("revocations".into()).spawn(move || {
                loop {
                    thread::sleep(READING_PERIOD);
                    let Some(shared) = shared.upgrade() else { return };
                    _ = Tls(shared).reload();
                }
            })?;
            *is_followed = true;
        }
        Ok(())
    }

    pub fn holder(&self) -> Holder {
        self.loaded().holder.clone()
    }

    /// The only volumes that the certificate in use covers, unless it covers all.
    pub fn granted(&self) -> Option<Arc<BTreeSet<String>>> {
        self.loaded().granted.clone()
    }

    /// Changes with [`granted`](Self::granted). A connection keeps the rights of its handshake.
    #[inline]
    pub fn grant_version(&self) -> usize {
        self.0.own_grant_changes.load(Ordering::Acquire)
    }

    /// Whoever keeps a connection open must [check](Peer::check) it again when this changes.
    #[inline]
    pub fn rules_version(&self) -> RulesVersion {
        let verifier = self.0.verifier_changes.load(Ordering::Acquire);
        RulesVersion { revocations: self.0.revoked.count(), verifier }
    }

    /// The names that are refused.
    pub fn revoked(&self) -> &Arc<Revoked> {
        &self.0.revoked
    }

    /// Those who have called this side.
    pub fn callers(&self) -> &Callers {
        &self.0.callers
    }

    /// When the certificate in use runs out.
    pub fn expiry(&self) -> SystemTime {
        self.loaded().expiry
    }

    /// When the authority that signed it runs out, or one above that if it is sooner.
    pub fn authority_expiry(&self) -> Option<SystemTime> {
        self.loaded().authority_expiry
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
    fn new(
        files: &TlsFiles,
        pems: [Vec<u8>; 2],
        time: SystemTime,
        revoked: &Arc<Revoked>,
        callers: &Arc<Callers>,
    ) -> Result<Loaded, TlsError> {
        let roots =
            roots(&pems[0]).map_err(|e| TlsError::Unusable(files.authorities.clone(), e))?;
        let loaded = Loaded::configure(roots, pems, time, revoked, callers)
            .map_err(|e| TlsError::Unusable(files.identity.clone(), e))?;
        match revoked.contains(&loaded.holder.name) {
            true => Err(TlsError::Revoked(loaded.holder.name)),
            false => Ok(loaded),
        }
    }

    fn configure(
        roots: Arc<RootCertStore>,
        pems: [Vec<u8>; 2],
        time: SystemTime,
        revoked: &Arc<Revoked>,
        callers: &Arc<Callers>,
    ) -> Result<Loaded, Fault> {
        let chain = CertificateDer::pem_slice_iter(&pems[1]).collect::<Result<Vec<_>, _>>()?;
        let key = PrivateKeyDer::from_pem_slice(&pems[1])?;
        let (leaf, intermediates) = chain.split_first().ok_or("it holds no certificate")?;
        let holder = Holder::of(leaf).ok_or("it does not say what its holder is")?;
        let (_, parsed) = x509_parser::parse_x509_certificate(leaf)?;
        if holder.kind == Kind::Gateway {
            chain::check_for_grpc(&chain)?;
        }
        let expiry = chain::expiry(&parsed);
        let authorities = chain::Authorities::new(&pems.join(&b'\n'));
        let authority_expiry = authorities.above(&parsed).iter().map(chain::expiry).min();

        let provider = provider();
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        // Every peer would refuse an expired or foreign certificate, with far less to say.
        verifier.verify_client_cert(leaf, intermediates, unix_time(time))?;

        let rules = Rules { revoked: revoked.clone(), callers: callers.clone(), shunned: None };
        let verifier = Arc::new(Unrevoked(verifier, rules.clone()));
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(chain.clone(), key.clone_key())?;
        let of_servers =
            WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let of_servers = Arc::new(Unrevoked(of_servers, rules));
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(of_servers.clone())
            .with_client_auth_cert(chain, key)?;
        // A resumed session would carry an old certificate's rights past its renewal.
        server.send_tls13_tickets = 0;
        client.resumption = Resumption::disabled();
        let (client, server) = (Arc::new(client), Arc::new(server));
        let granted = match holder.kind.grant() {
            Some(Grant::Only(volumes)) => Some(Arc::new(volumes.clone())),
            _ => None,
        };
        Ok(Loaded {
            granted,
            pems,
            holder,
            expiry,
            authority_expiry,
            authorities: roots,
            verifier,
            of_servers,
            client,
            server,
        })
    }
}

fn unix_time(time: SystemTime) -> UnixTime {
    UnixTime::since_unix_epoch(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
}

fn roots(pem: &[u8]) -> Result<Arc<RootCertStore>, Fault> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() {
        Err("it holds no certificate in PEM format".into())
    } else {
        Ok(Arc::new(roots))
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange; docs/security.md says so")]
fn provider() -> Arc<CryptoProvider> {
    use ring::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256];
    // A stranger picks the group, so there must be no costly one to pick.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}
