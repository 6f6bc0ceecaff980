//! The authorities in `ca.pem` that a certificate depends on.
//!
//! rustls trusts each certificate in that file as it is. OpenSSL and its relatives, which the Python
//! client uses, take the first authority of the right name and key, follow its issuers to a root, and
//! check every one. This module follows the same path.

use std::time::SystemTime;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::ParsedExtension;
use x509_parser::oid_registry::OID_SIG_ED25519;

use super::Fault;

/// The certificates of a `ca.pem`, in their order.
pub struct Authorities(Vec<CertificateDer<'static>>);

impl Authorities {
    pub fn new(pem: &[u8]) -> Authorities {
        Authorities(CertificateDer::pem_slice_iter(pem).flatten().collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = X509Certificate<'_>> {
        self.0.iter().filter_map(|it| Some(x509_parser::parse_x509_certificate(it).ok()?.1))
    }

    /// The issuer of `certificate`, then that one's issuer and so on, as far as the file has them.
    pub fn above(&self, certificate: &X509Certificate<'_>) -> Vec<X509Certificate<'_>> {
        let issuers = std::iter::successors(self.issuer_of(certificate), |it| self.issuer_of(it));
        // Two authorities may have signed each other.
        issuers.take(self.0.len()).collect()
    }

    fn issuer_of(&self, certificate: &X509Certificate<'_>) -> Option<X509Certificate<'_>> {
        let is_root = has_issued(certificate, certificate);
        self.iter().find(|it| !is_root && has_issued(it, certificate))
    }
}

/// Compares names, and the identifiers of keys where both certificates give one.
fn has_issued(issuer: &X509Certificate<'_>, certificate: &X509Certificate<'_>) -> bool {
    let wanted = certificate.iter_extensions().find_map(|it| match it.parsed_extension() {
        ParsedExtension::AuthorityKeyIdentifier(id) => Some(id.key_identifier.as_ref()?.0),
        _ => None,
    });
    issuer.subject().as_raw() == certificate.issuer().as_raw()
        && wanted.zip(key_identifier(issuer)).is_none_or(|(wanted, found)| wanted == found)
}

pub fn key_identifier<'a>(certificate: &X509Certificate<'a>) -> Option<&'a [u8]> {
    certificate.iter_extensions().find_map(|it| match it.parsed_extension() {
        ParsedExtension::SubjectKeyIdentifier(id) => Some(id.0),
        _ => None,
    })
}

pub fn expiry(certificate: &X509Certificate<'_>) -> SystemTime {
    certificate.validity().not_after.to_datetime().into()
}

/// Fails for a gateway's certificates that the Go or the Python client would refuse in the handshake,
/// where neither could say why.
pub fn check_for_grpc(chain: &[CertificateDer<'_>]) -> Result<(), Fault> {
    for (index, certificate) in chain.iter().enumerate() {
        let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
        if certificate.raw_serial().first().is_some_and(|&it| it >= 0x80) {
            return Err("it has a negative serial number, which Go refuses in a server".into());
        }
        if index == 0 && certificate.public_key().algorithm.algorithm == OID_SIG_ED25519 {
            return Err("it has an Ed25519 key, which Python's gRPC refuses in a server".into());
        }
    }
    Ok(())
}
