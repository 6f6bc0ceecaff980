//! How a sidecar proves to servers that a client has called it.
//!
//! In a TLS 1.3 handshake the client signs the transcript, and only the side that it called sees that
//! signature. Clients and gateways call no sidecar but their host's, so for them it is proof enough.
//! Administrators and nodes call every sidecar, if only for its status. They therefore also sign the
//! sidecar's name, and only on its [local](crate::local) socket.

use std::sync::{Arc, OnceLock};

use gridlog_protocol::codec;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme,
};
use serde::{Deserialize, Serialize};

use super::{Holder, Kind, Peer, Tls, provider};

/// The ALPN name by which the two sides agree that the client will sign the sidecar's name.
pub const SIGNS_NAME: &[u8] = b"gridlog-signs-name";
/// What RFC 8446, section 4.4.3, puts between 64 spaces and the hash of the transcript.
const HANDSHAKE_CONTEXT: &[u8] = b"TLS 1.3, client CertificateVerify\0";
/// It does not begin with a space, so no handshake signs the same bytes.
const NAME_CONTEXT: &[u8] = b"gridlog, client of the sidecar\0";
/// Twice the longest chain that TLS takes.
const MOST_BYTES: usize = 128 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signature {
    /// The hash of the handshake that was signed, or `None` if the sidecar's name was.
    transcript: Option<Vec<u8>>,
    scheme: u16,
    bytes: Vec<u8>,
}

impl Signature {
    /// Whether it can be proof for this holder.
    fn suits(&self, holder: &Holder) -> bool {
        self.transcript.is_none() || !holder.calls_every_sidecar()
    }

    fn verify(&self, certificate: &CertificateDer<'_>, sidecar: &str) -> Option<()> {
        let message = match &self.transcript {
            Some(hash) => [&[b' '; 64], HANDSHAKE_CONTEXT, hash].concat(),
            None => [NAME_CONTEXT, sidecar.as_bytes()].concat(),
        };
        let mut schemes = provider().signature_verification_algorithms.mapping.iter();
        let (_, algorithms) = schemes.find(|(scheme, _)| u16::from(*scheme) == self.scheme)?;
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        certificate.verify_signature(*algorithms.first()?, &message, &self.bytes).ok()
    }
}

impl Holder {
    /// Whether it may show its key to the sidecars of other hosts.
    pub fn calls_every_sidecar(&self) -> bool {
        matches!(self.kind, Kind::Admin | Kind::Node | Kind::Backup)
    }
}

/// A client's certificates, and its signature.
#[derive(Debug, Serialize, Deserialize)]
pub struct Introduction {
    certificate: Vec<u8>,
    intermediates: Vec<Vec<u8>>,
    signature: Signature,
}

impl Introduction {
    /// `None` if no server would take that signature from that client.
    pub(crate) fn of(client: &Peer, signature: Signature) -> Option<Introduction> {
        let mut chain = client.chain().iter().map(|it| it.to_vec());
        let (certificate, intermediates) = (chain.next()?, chain.collect());
        let is_proof = signature.suits(client.holder());
        is_proof.then_some(Introduction { certificate, intermediates, signature })
    }

    pub fn decode(bytes: &[u8]) -> Option<Introduction> {
        (bytes.len() <= MOST_BYTES).then(|| codec::decode(bytes).ok())?
    }

    /// All the client's certificates, encoded. They have not been verified.
    pub fn chain(&self) -> Vec<u8> {
        codec::encode(&(&self.certificate, &self.intermediates))
    }

    /// The client, if it has called this sidecar. Its certificate has yet to pass [`Peer::check`].
    pub fn client_of(&self, sidecar: &str) -> Option<Peer> {
        let chain = [&self.certificate].into_iter().chain(&self.intermediates);
        let client = Peer::unverified(chain.cloned().map(Into::into).collect())?;
        self.signature.verify(client.chain().first()?, sidecar)?;
        self.signature.suits(client.holder()).then_some(client)
    }
}

impl Tls {
    /// For a call to the sidecar of this host.
    pub fn local_client_config(&self) -> Arc<ClientConfig> {
        let mut config = self.client_config();
        if self.holder().calls_every_sidecar() {
            Arc::make_mut(&mut config).alpn_protocols = vec![SIGNS_NAME.into()];
        }
        config
    }

    /// For one local caller, whose signature of the handshake is put in `kept`.
    pub(crate) fn local_server_config(
        &self,
        kept: Arc<OnceLock<Signature>>,
    ) -> Result<Arc<ServerConfig>, Error> {
        let loaded = self.loaded();
        let verifier = KeepsSignature { inner: loaded.verifier.clone(), kept };
        let mut config =
            ServerConfig::builder_with_provider(loaded.server.crypto_provider().clone())
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_client_cert_verifier(Arc::new(verifier))
                .with_cert_resolver(loaded.server.cert_resolver.clone());
        config.send_tls13_tickets = 0;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.alpn_protocols = vec![SIGNS_NAME.into()];
        Ok(Arc::new(config))
    }
}

/// Signs the name of a sidecar with the key in `config`.
pub fn sign_name(sidecar: &str, config: &ClientConfig) -> Option<Signature> {
    let schemes = config.crypto_provider().signature_verification_algorithms.supported_schemes();
    let key = config.client_auth_cert_resolver.resolve(&[], &schemes)?;
    let signer = key.key.choose_scheme(&schemes)?;
    let bytes = signer.sign(&[NAME_CONTEXT, sidecar.as_bytes()].concat()).ok()?;
    Some(Signature { transcript: None, scheme: signer.scheme().into(), bytes })
}

#[derive(Debug)]
struct KeepsSignature {
    inner: Arc<dyn ClientCertVerifier>,
    kept: Arc<OnceLock<Signature>>,
}

impl ClientCertVerifier for KeepsSignature {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.inner.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.inner.verify_client_cert(leaf, intermediates, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.inner.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let hash = message.get(64 + HANDSHAKE_CONTEXT.len()..).unwrap_or_default();
        let (scheme, bytes) = (signature.scheme.into(), signature.signature().into());
        _ = self.kept.set(Signature { transcript: Some(hash.into()), scheme, bytes });
        self.inner.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}
