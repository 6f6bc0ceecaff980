//! Withdrawn keys. A line `revoked: NAME` in `ca.pem` ends every certificate of that name.
//!
//! The list is in `ca.pem` because every holder needs that file, so no host can be set up without
//! the list. It goes by name because a renewal leaves earlier certificates valid, and unrecorded.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use super::authority::{PUBLIC, replace};
use super::lines::{self, revoked_names};
use super::{Callers, Holder, Revoked, Shunned, TlsError, read_checked, roots};

/// The names that the `ca.pem` in `folder` revokes.
pub fn revoked_in(folder: &Path) -> Result<BTreeSet<String>, TlsError> {
    Ok(revoked_names(&read_checked(&folder.join("ca.pem"))?))
}

/// Those of them that are not in quotes, and so may have been mistyped.
pub fn revoked_unquoted_in(folder: &Path) -> Result<BTreeSet<String>, TlsError> {
    Ok(lines::unquoted_names(&read_checked(&folder.join("ca.pem"))?))
}

/// Adds `name` to the `ca.pem` in `folder`, and says whether it is new there. This takes no key.
pub fn revoke(folder: &Path, name: &str) -> Result<bool, TlsError> {
    let line = lines::revoking(name).filter(|_| name == name.trim());
    let line = line.ok_or_else(|| TlsError::BadName(name.into()))?;
    add_line(folder, |pem| (!revoked_names(pem).contains(name)).then_some(line))
}

/// The other names that the line for `name` revokes too, since it reads as a list or has a comment.
pub fn revoked_along_with(name: &str) -> Vec<String> {
    let line = lines::revoking(name).unwrap_or_default();
    revoked_names(line.as_bytes()).into_iter().filter(|it| !it.contains(name)).collect()
}

/// Adds the line, if any, that `line_for` makes for the `ca.pem` in `folder`. Says whether it did.
pub(super) fn add_line(
    folder: &Path,
    line_for: impl FnOnce(&[u8]) -> Option<String>,
) -> Result<bool, TlsError> {
    let path = folder.join("ca.pem");
    let unreadable = |error| TlsError::Read(path.clone(), error);
    // Of two commands that run at once, neither may lose the other's line.
    let lock = File::open(folder).and_then(|it| it.lock().map(|()| it)).map_err(unreadable)?;
    let mut pem = read_checked(&path)?;
    roots(&pem).map_err(|fault| TlsError::Unusable(path.clone(), fault))?;
    let Some(line) = line_for(&pem) else { return Ok(false) };
    if !pem.ends_with(b"\n") {
        pem.push(b'\n');
    }
    pem.extend(format!("{line}\n").bytes());
    replace(&path, &pem, PUBLIC)?;
    lock.sync_all().map(|()| true).map_err(|it| TlsError::Write(path, it))
}

/// A verifier of either side's certificates, which also applies the [`Rules`].
#[derive(Debug)]
pub(super) struct Unrevoked<V: ?Sized>(pub Arc<V>, pub Rules);

/// What `ca.pem` says beside its authorities, and where the callers that pass are noted.
#[derive(Clone, Debug)]
pub(super) struct Rules {
    pub revoked: Arc<Revoked>,
    pub callers: Arc<Callers>,
    pub shunned: Option<Shunned>,
}

impl Rules {
    fn check(&self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        let is_withdrawn = |it: Holder| {
            self.revoked.ends(&it)
                || self.shunned.as_ref().is_some_and(|all| all.contains(&it.name))
        };
        match Holder::of(certificate).is_some_and(is_withdrawn) {
            true => Err(CertificateError::Revoked.into()),
            false => Ok(()),
        }
    }
}

/// The methods that both sides have, and that are left to the inner verifier.
macro_rules! delegate_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls12_signature(message, certificate, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls13_signature(message, certificate, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_verify_schemes()
        }
    };
}

impl ClientCertVerifier for Unrevoked<dyn ClientCertVerifier> {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.1.check(leaf)?;
        self.0.verify_client_cert(leaf, intermediates, now).inspect(|_| self.1.callers.note(leaf))
    }

    delegate_signatures!();
}

impl ServerCertVerifier for Unrevoked<WebPkiServerVerifier> {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.1.check(leaf)?;
        self.0.verify_server_cert(leaf, intermediates, server_name, ocsp_response, now)
    }

    delegate_signatures!();
}
