//! Signs certificates with an authority's key, and checks that its `ca.pem` accepts them.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use pem::{EncodeConfig, LineEnding, Pem};
use rcgen::{CertificateParams, Issuer, KeyIdMethod, KeyPair, SigningKey};
use rustls::CertificateError::UnsupportedSignatureAlgorithmContext;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{Error, RootCertStore};
use x509_parser::certificate::X509Certificate;

use super::chain::{self, Authorities};
use super::{Fault, TlsError, provider, read, roots};

/// The issuer's place among a certificate's fields, after the version, serial number and algorithm.
const ISSUER_FIELD: usize = 3;

pub struct Signer {
    issuer: Issuer<'static, KeyPair>,
    /// The authority's name, encoded as in its own certificate.
    subject: Vec<u8>,
    /// The highest authority above this one in `ca.pem`, which may be this one.
    root: Arc<RootCertStore>,
    /// The authorities below the root, beginning with this one.
    intermediates: Vec<CertificateDer<'static>>,
    expiry: SystemTime,
    path: PathBuf,
}

impl Signer {
    /// Signs as the authority in `path` that has this key. There are two while one replaces the other.
    pub fn load(path: &Path, key_path: &Path) -> Result<Signer, TlsError> {
        let unfit = |fault| TlsError::UnfitAuthority(path.into(), fault);
        let pem = read(path)?;
        roots(&pem).map_err(unfit)?;
        let key = PrivatePkcs8KeyDer::from_pem_slice(&read(key_path)?).ok();
        let key = key.and_then(|key| KeyPair::try_from(&key).ok());
        let key = key.ok_or_else(|| TlsError::KeyFormat(key_path.into()))?;

        let all = Authorities::new(&pem);
        let public_key = key.public_key_raw().to_vec();
        let mut copies =
            all.iter().filter(|it| it.public_key().subject_public_key.data == public_key);
        let own = copies.next().ok_or_else(|| TlsError::ForeignKey(key_path.into()))?;
        // An authority that was renewed with the same key may be there twice.
        check_authority(&own).map_err(|fault| {
            match copies.any(|it| check_authority(&it).is_ok()) {
                true => unfit(format!("remove the first of its copies, since {fault}").into()),
                false => unfit(fault),
            }
        })?;
        let mut chain = vec![own.clone()];
        for above in all.above(&own) {
            let blame = |fault| format!("it depends on \"{}\", and {fault}", above.subject());
            check_authority(&above).map_err(|fault| unfit(blame(fault).into()))?;
            chain.push(above);
        }
        let expiry = chain.iter().map(chain::expiry).min().expect("the chain has the signer");
        let mut intermediates: Vec<CertificateDer> =
            chain.iter().map(|it| it.as_raw().to_vec().into()).collect();
        let mut root = RootCertStore::empty();
        root.add_parsable_certificates(intermediates.pop());

        let mut params = CertificateParams::default();
        if let Some(id) = chain::key_identifier(&own) {
            params.key_identifier_method = KeyIdMethod::PreSpecified(id.into());
        }
        let (issuer, subject) = (Issuer::new(params, key), own.subject().as_raw().into());
        Ok(Signer { issuer, subject, root: root.into(), intermediates, expiry, path: path.into() })
    }

    /// When the authority runs out, or one above it if that is sooner.
    pub fn expiry(&self) -> SystemTime {
        self.expiry
    }

    /// A certificate in PEM that `ca.pem` accepts at `now`: from a client, and from a server called
    /// `server_name` if there is one.
    pub fn sign(
        &self,
        params: &CertificateParams,
        key: &KeyPair,
        server_name: Option<&str>,
        now: SystemTime,
    ) -> Result<String, TlsError> {
        let draft = params.signed_by(key, &self.issuer)?;
        let signed = self.with_exact_issuer(draft.der());
        let signed = signed.and_then(|it| self.verify(&it, server_name, now).map(|()| it));
        let signed = signed.map_err(|fault| {
            // That error's own text lists every algorithm, in bytes.
            let fault = match fault.downcast_ref() {
                Some(Error::InvalidCertificate(UnsupportedSignatureAlgorithmContext {
                    ..
                })) => "it is signed with an algorithm that is not supported, such as SHA-1".into(),
                _ => fault,
            };
            let fault = format!("it would refuse the certificates that it signs ({fault})");
            TlsError::UnfitAuthority(self.path.clone(), fault.into())
        })?;
        let lines = EncodeConfig::new().set_line_ending(LineEnding::LF);
        Ok(pem::encode_config(&Pem::new("CERTIFICATE", signed.to_vec()), lines))
    }

    /// Puts the authority's own bytes in as the issuer's name, and signs again. Verifiers compare
    /// those bytes, and rcgen cannot write a name that repeats an attribute, as `DC=com, DC=example` does.
    fn with_exact_issuer(&self, draft: &[u8]) -> Result<CertificateDer<'static>, Fault> {
        let split =
            |der: &[u8]| yasna::parse_der(der, |it| it.collect_sequence_of(|it| it.read_der()));
        let join = |parts: &[Vec<u8>]| {
            yasna::construct_der(|it| {
                it.write_sequence(|all| parts.iter().for_each(|part| all.next().write_der(part)));
            })
        };
        let [body, algorithm, _] = split(draft)?.try_into().expect("a certificate has three parts");
        let mut fields = split(&body)?;
        fields[ISSUER_FIELD].clone_from(&self.subject);
        let body = join(&fields);
        let signature = self.issuer.key().sign(&body)?;
        let signature =
            yasna::construct_der(|it| it.write_bitvec_bytes(&signature, signature.len() * 8));
        Ok(join(&[body, algorithm, signature]).into())
    }

    fn verify(
        &self,
        certificate: &CertificateDer<'_>,
        server_name: Option<&str>,
        now: SystemTime,
    ) -> Result<(), Fault> {
        let now = UnixTime::since_unix_epoch(now.duration_since(UNIX_EPOCH)?);
        WebPkiClientVerifier::builder_with_provider(self.root.clone(), provider())
            .build()?
            .verify_client_cert(certificate, &self.intermediates, now)?;
        if let Some(name) = server_name {
            WebPkiServerVerifier::builder_with_provider(self.root.clone(), provider())
                .build()?
                .verify_server_cert(
                    certificate,
                    &self.intermediates,
                    &name.try_into()?,
                    &[],
                    now,
                )?;
        }
        Ok(())
    }
}

/// rustls takes an authority on trust, but the Go and Python clients' libraries check all this.
fn check_authority(authority: &X509Certificate<'_>) -> Result<(), Fault> {
    let validity = authority.validity();
    if !validity.is_valid() {
        let (from, until) = (validity.not_before, validity.not_after);
        return Err(format!("it is valid only from {from} until {until}").into());
    }
    // A certificate of version 1 cannot say that it is an authority's, and is taken for one.
    if !authority.is_ca() && !authority.extensions().is_empty() {
        return Err("it is no authority's certificate, since it lacks CA:TRUE".into());
    }
    if authority.key_usage()?.is_some_and(|usage| !usage.value.key_cert_sign()) {
        return Err("its key usage lacks keyCertSign".into());
    }
    let usage = authority.extended_key_usage()?.map(|usage| usage.value);
    if usage.is_some_and(|it| !(it.any || it.client_auth && it.server_auth)) {
        return Err("its extended key usage lacks clientAuth or serverAuth".into());
    }
    Ok(())
}
