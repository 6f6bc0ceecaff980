//! How a sidecar proves to servers that a client has called it.
//!
//! In a TLS 1.3 handshake the client signs the transcript, and only the side that it called sees that
//! signature. Clients call no sidecar but their host's, so for them it is proof enough.
//!
//! Every other key is wider than a tenant's, and its rights must not stay with a sidecar that it once
//! used. It signs the sidecar's name and the time, and only on the [local](crate::local) socket. That proof
//! has a [`Term`], so the holder gives new ones for as long as it is connected.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use gridlog_protocol::{LogFormat, codec};
use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme,
};
use serde::{Deserialize, Serialize};

use super::{Holder, Kind, Peer, Tls, provider};

/// The ALPN name by which the two sides agree that the client will sign the sidecar's name and the time.
const SIGNS_TIME: &[u8] = b"gridlog-signs-time";
/// The same for the name alone, which is all that release 0.4 can verify. It can go with format 6.
const SIGNS_NAME: &[u8] = b"gridlog-signs-name";
/// For how long a proof counts after the time that it was signed with.
const PROOF_LIFETIME: Duration = Duration::from_secs(60);
/// How often a holder that stays connected gives a new one. The rest allows for clocks that differ.
pub const PROOF_PERIOD: Duration = Duration::from_secs(15);
/// What RFC 8446, section 4.4.3, puts between 64 spaces and the hash of the transcript.
const HANDSHAKE_CONTEXT: &[u8] = b"TLS 1.3, client CertificateVerify\0";
/// It does not begin with a space, so no handshake signs the same bytes.
const NAME_CONTEXT: &[u8] = b"gridlog, client of the sidecar\0";
/// No name can be chosen so that this and [`NAME_CONTEXT`] sign the same bytes.
const TIME_CONTEXT: &[u8] = b"gridlog, for now a client of the sidecar\0";
/// Twice the longest chain that TLS takes.
const MOST_BYTES: usize = 128 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signature {
    signed: Signed,
    scheme: u16,
    bytes: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Signed {
    SidecarsName,
    /// The hash of the handshake.
    Transcript(Vec<u8>),
    SidecarsNameAt {
        seconds_since_1970: u64,
    },
}

impl Signed {
    fn message(&self, sidecar: &str) -> Vec<u8> {
        match self {
            Signed::SidecarsName => [NAME_CONTEXT, sidecar.as_bytes()].concat(),
            Signed::Transcript(hash) => [&[b' '; 64], HANDSHAKE_CONTEXT, hash].concat(),
            Signed::SidecarsNameAt { seconds_since_1970 } => {
                [TIME_CONTEXT, &seconds_since_1970.to_le_bytes(), sidecar.as_bytes()].concat()
            }
        }
    }
}

/// For how long a proof counts, at most. Of two proofs of one holder, the greater term is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Term {
    /// That of a tenant, which counts as long as its certificate does.
    OfCertificate,
    /// That of a wider key which has signed no time. It counts until the log leaves format 6.
    OfFormat6,
    Until(SystemTime),
}

impl Term {
    /// Whether a proof with this term is taken. One that was signed by a clock far ahead would last too long.
    pub fn can_begin(self, format: LogFormat, now: SystemTime) -> bool {
        match self {
            Term::OfCertificate => true,
            Term::OfFormat6 => !signs_time(format),
            Term::Until(end) => now < end && end <= now + 2 * PROOF_LIFETIME,
        }
    }

    /// For a proof that has been taken. After an upgrade, its holder has the usual time to give a new one.
    pub fn has_ended(&mut self, format: LogFormat, now: SystemTime) -> bool {
        if *self == Term::OfFormat6 && signs_time(format) {
            *self = Term::Until(now + PROOF_LIFETIME);
        }
        matches!(*self, Term::Until(end) if end <= now)
    }

    /// Whether it is so much newer than `known` that servers should hear of it. A host's many processes
    /// may each give a proof of the same key.
    pub fn is_well_after(self, known: Term) -> bool {
        match known {
            Term::Until(end) => self >= Term::Until(end + PROOF_PERIOD / 3),
            _ => self > known,
        }
    }
}

fn signs_time(format: LogFormat) -> bool {
    format >= LogFormat::V7
}

impl Signature {
    /// `None` if it is no proof for this holder.
    fn term_for(&self, holder: &Holder) -> Option<Term> {
        match self.signed {
            Signed::Transcript(_) if holder.calls_every_sidecar() => None,
            Signed::SidecarsNameAt { seconds_since_1970 } => {
                let end = Duration::from_secs(seconds_since_1970).checked_add(PROOF_LIFETIME)?;
                UNIX_EPOCH.checked_add(end).map(Term::Until)
            }
            _ if holder.renews_its_proof() => Some(Term::OfFormat6),
            _ => Some(Term::OfCertificate),
        }
    }

    fn verify(&self, certificate: &CertificateDer<'_>, sidecar: &str) -> Option<()> {
        let message = self.signed.message(sidecar);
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

    /// Whether a sidecar may speak for it only while it goes on calling that sidecar.
    pub fn renews_its_proof(&self) -> bool {
        self.kind.grant().is_none()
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
        let is_proof = signature.term_for(client.holder()).is_some();
        is_proof.then_some(Introduction { certificate, intermediates, signature })
    }

    pub fn decode(bytes: &[u8]) -> Option<Introduction> {
        (bytes.len() <= MOST_BYTES).then(|| codec::decode(bytes).ok())?
    }

    /// All the client's certificates, encoded. They have not been verified.
    pub fn chain(&self) -> Vec<u8> {
        codec::encode(&(&self.certificate, &self.intermediates))
    }

    /// `None` if it is no proof for that holder. The signature is not verified here.
    pub fn term_for(&self, holder: &Holder) -> Option<Term> {
        self.signature.term_for(holder)
    }

    /// The client, if it has called this sidecar. Its certificate has yet to pass [`Peer::check`].
    pub fn client_of(&self, sidecar: &str) -> Option<Peer> {
        let chain = [&self.certificate].into_iter().chain(&self.intermediates);
        let client = Peer::unverified(chain.cloned().map(Into::into).collect())?;
        self.signature.verify(client.chain().first()?, sidecar)?;
        self.term_for(client.holder()).map(|_| client)
    }
}

impl Tls {
    /// For a call to the sidecar of this host.
    pub fn local_client_config(&self) -> Arc<ClientConfig> {
        let mut config = self.client_config();
        if self.holder().renews_its_proof() {
            Arc::make_mut(&mut config).alpn_protocols = vec![SIGNS_TIME.into(), SIGNS_NAME.into()];
        }
        config
    }

    /// For one local caller, whose signature of the handshake is put in `kept`.
    pub(crate) fn local_server_config(
        &self,
        kept: Arc<OnceLock<Signature>>,
        format: LogFormat,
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
        let timed = signs_time(format).then_some(SIGNS_TIME);
        config.alpn_protocols = timed.into_iter().chain([SIGNS_NAME]).map(Vec::from).collect();
        Ok(Arc::new(config))
    }
}

/// Signs the name of a sidecar with the key in `config`, and `now` too if the `agreed` ALPN name asks for it.
pub fn sign_name(
    sidecar: &str,
    agreed: &[u8],
    now: SystemTime,
    config: &ClientConfig,
) -> Option<Signature> {
    let seconds_since_1970 = now.duration_since(UNIX_EPOCH).ok()?.as_secs();
    let signed = match agreed {
        SIGNS_TIME => Signed::SidecarsNameAt { seconds_since_1970 },
        _ => Signed::SidecarsName,
    };
    let schemes = config.crypto_provider().signature_verification_algorithms.supported_schemes();
    let key = config.client_auth_cert_resolver.resolve(&[], &schemes)?;
    let signer = key.key.choose_scheme(&schemes)?;
    let bytes = signer.sign(&signed.message(sidecar)).ok()?;
    Some(Signature { signed, scheme: signer.scheme().into(), bytes })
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
        _ = self.kept.set(Signature { signed: Signed::Transcript(hash.into()), scheme, bytes });
        self.inner.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tls::{Authority, Grant};

    fn proof(kind: Kind, agreed: &[u8], now: SystemTime) -> (Introduction, Holder) {
        let (folder, holder) = (tempfile::tempdir().unwrap(), Holder { name: "ops".into(), kind });
        let files =
            Authority::open_or_create(folder.path()).unwrap().issue(&holder, PROOF_LIFETIME);
        let tls = Tls::load(files.unwrap()).unwrap();
        let signature = sign_name("web", agreed, now, &tls.client_config()).unwrap();
        let pem = tls.loaded().pems[1].clone();
        let certificate = pem::parse(pem).unwrap().into_contents();
        (Introduction { certificate, intermediates: Vec::new(), signature }, holder)
    }

    #[test]
    fn a_wide_keys_proof_counts_for_a_minute_at_one_sidecar() {
        let (now, second) = (UNIX_EPOCH + Duration::from_secs(1 << 30), Duration::from_secs(1));
        for kind in [Kind::Admin, Kind::Gateway, Kind::Node] {
            let (mut proof, holder) = proof(kind, SIGNS_TIME, now);
            assert!(proof.client_of("web").is_some() && proof.client_of("other").is_none());
            let mut term = proof.term_for(&holder).unwrap();
            let (last, end) = (now + PROOF_LIFETIME - second, now + PROOF_LIFETIME);
            assert!(term.can_begin(LogFormat::V7, last) && !term.has_ended(LogFormat::V7, last));
            assert!(!term.can_begin(LogFormat::V7, end) && term.has_ended(LogFormat::V7, end));
            assert!(!term.can_begin(LogFormat::V7, now - 2 * PROOF_LIFETIME));

            proof.signature.signed = Signed::SidecarsNameAt { seconds_since_1970: 1 << 31 };
            assert!(proof.client_of("web").is_none());
        }
    }

    #[test]
    fn a_wide_keys_proof_without_a_time_ends_a_minute_after_the_upgrade() {
        let now = SystemTime::now();
        for kind in [Kind::Admin, Kind::Gateway] {
            let (proof, holder) = proof(kind, SIGNS_NAME, now);
            let mut term = proof.term_for(&holder).unwrap();
            assert!(term.can_begin(LogFormat::V6, now) && !term.can_begin(LogFormat::V7, now));
            assert!(
                !term.has_ended(LogFormat::V7, now)
                    && term.has_ended(LogFormat::V7, now + PROOF_LIFETIME)
            );
        }
        let (proof, tenant) = proof(Kind::Client(Grant::All), SIGNS_NAME, now);
        assert_eq!(proof.term_for(&tenant), Some(Term::OfCertificate));
    }
}
