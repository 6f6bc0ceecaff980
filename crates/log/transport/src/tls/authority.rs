//! A cluster's own certificate authority, kept in a folder.

use std::fs::{self, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, SanType,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;

use super::signer::Signer;
use super::{
    GATEWAY_DNS_NAME, Holder, Kind, NODE_DNS_NAME, TlsError, TlsFiles, chain, provider, read,
    revoked_in, roots,
};

const AUTHORITY_LIFETIME: Duration = Duration::from_secs(20 * 365 * 24 * 3600);
/// A new certificate must be good on a machine whose clock is behind.
const BACKDATING: Duration = Duration::from_secs(3600);
const SECRET: u32 = 0o600;
pub(super) const PUBLIC: u32 = 0o644;

pub struct Authority {
    folder: PathBuf,
    signer: Signer,
}

impl Authority {
    /// Whether `folder` has either of an authority's files.
    pub fn is_in(folder: &Path) -> bool {
        folder.join("ca.pem").exists() || folder.join("ca.key").exists()
    }

    /// Opens the authority in `folder`, first making one if the folder has no trace of any.
    pub fn open_or_create(folder: &Path) -> Result<Authority, TlsError> {
        if !Authority::is_in(folder) {
            make_folder(folder).map_err(|error| TlsError::Write(folder.into(), error))?;
            create(&folder.join("ca.pem"), &folder.join("ca.key"))?;
        }
        Authority::open(folder)
    }

    pub fn open(folder: &Path) -> Result<Authority, TlsError> {
        let signer = Signer::load(&folder.join("ca.pem"), &folder.join("ca.key"))?;
        Ok(Authority { folder: folder.into(), signer })
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Everybody with a certificate in the folder that has not been revoked, by name.
    pub fn holders(&self) -> Result<Vec<Holder>, TlsError> {
        let revoked = revoked_in(&self.folder)?;
        let unreadable = |error| TlsError::Read(self.folder.clone(), error);
        let mut holders = Vec::new();
        for entry in fs::read_dir(&self.folder).map_err(unreadable)? {
            let path = entry.map_err(unreadable)?.path();
            let holder = holder_in(&path);
            let is_in_place =
                |it: &Holder| TlsFiles::in_folder(&self.folder, &it.name).identity == path;
            holders.extend(holder.filter(is_in_place).filter(|it| !revoked.contains(&it.name)));
        }
        holders.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(holders)
    }

    /// The files in the folder that are named like a holder's, but have no certificate of that name from
    /// an authority in `ca.pem`. A renewal must not sign what such a file claims.
    pub fn strays(&self) -> Result<Vec<PathBuf>, TlsError> {
        let unreadable = |error| TlsError::Read(self.folder.clone(), error);
        let (authorities, revoked) = (self.folder.join("ca.pem"), revoked_in(&self.folder)?);
        let verifier = roots(&read(&authorities)?)
            .and_then(|it| Ok(WebPkiClientVerifier::builder_with_provider(it, provider()).build()?))
            .map_err(|fault| TlsError::Unusable(authorities, fault))?;
        let mut strays = Vec::new();
        for entry in fs::read_dir(&self.folder).map_err(unreadable)? {
            let path = entry.map_err(unreadable)?.path();
            let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".pem"));
            let Some(name) = name.filter(|&name| name != "ca") else { continue };
            let holder = holder_in(&path);
            let is_foreign = || !revoked.contains(name) && !was_ever_valid(&path, &*verifier);
            if holder.is_none_or(|holder| holder.name != name) || is_foreign() {
                strays.push(path);
            }
        }
        strays.sort();
        Ok(strays)
    }

    /// Writes a new key and certificate for `holder`, in place of any that has its name.
    pub fn issue(&self, holder: &Holder, lifetime: Duration) -> Result<TlsFiles, TlsError> {
        self.issue_all(std::slice::from_ref(holder), lifetime)?;
        Ok(TlsFiles::in_folder(&self.folder, &holder.name))
    }

    /// Writes nothing until every certificate has been made, and verified against `ca.pem`.
    pub fn issue_all(&self, holders: &[Holder], lifetime: Duration) -> Result<(), TlsError> {
        let pems = holders.iter().map(|holder| self.make(holder, lifetime));
        for (holder, pem) in holders.iter().zip(pems.collect::<Result<Vec<_>, _>>()?) {
            replace(&TlsFiles::in_folder(&self.folder, &holder.name).identity, &pem, SECRET)?;
        }
        Ok(())
    }

    /// How long a certificate that is made `now` for `wanted` is good. None outlasts its authority.
    pub fn lifetime(&self, wanted: Duration, now: SystemTime) -> Duration {
        let left = self.signer.expiry().duration_since(now).unwrap_or_default();
        wanted.min(left).min(AUTHORITY_LIFETIME)
    }

    /// Fails as [`issue`](Self::issue) would, but writes nothing.
    pub fn check(&self, holder: &Holder) -> Result<(), TlsError> {
        self.make(holder, Duration::ZERO).map(drop)
    }

    /// A new certificate and its key, in PEM.
    fn make(&self, holder: &Holder, lifetime: Duration) -> Result<String, TlsError> {
        let allowed = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        if holder.name.is_empty() || holder.name == "ca" || !holder.name.chars().all(allowed) {
            return Err(TlsError::BadName(holder.name.clone()));
        }
        if revoked_in(&self.folder)?.contains(&holder.name) {
            return Err(TlsError::Revoked(holder.name.clone()));
        }
        let now = SystemTime::now();
        let mut params = params(&holder.name, now, self.lifetime(lifetime, now));
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        for uri in holder.uris() {
            params.subject_alt_names.push(SanType::URI(uri.try_into()?));
        }
        let dns_name = match holder.kind {
            Kind::Node => Some(NODE_DNS_NAME),
            Kind::Gateway => Some(GATEWAY_DNS_NAME),
            Kind::Admin | Kind::Client(_) | Kind::Reader(_) | Kind::Backup => None,
        };
        if let Some(name) = dns_name {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            params.subject_alt_names.push(SanType::DnsName(name.try_into()?));
        }
        let key = new_key()?;
        Ok(self.signer.sign(&params, &key, dns_name, now)? + &key.serialize_pem())
    }
}

/// Whom the certificate in a file names. It is not verified.
pub fn holder_in(path: &Path) -> Option<Holder> {
    Holder::of(&CertificateDer::from_pem_slice(&read(path).ok()?).ok()?)
}

/// Whether `verifier` accepts the certificate in a file now, or did so when it expired.
fn was_ever_valid(path: &Path, verifier: &dyn ClientCertVerifier) -> bool {
    let pem = read(path).unwrap_or_default();
    let certificates = Vec::from_iter(CertificateDer::pem_slice_iter(&pem).flatten());
    let Some((leaf, intermediates)) = certificates.split_first() else { return false };
    let parsed = certificates.iter().flat_map(|it| x509_parser::parse_x509_certificate(it));
    let time = parsed.map(|(_, it)| chain::expiry(&it)).fold(SystemTime::now(), Ord::min);
    verifier.verify_client_cert(leaf, intermediates, super::unix_time(time)).is_ok()
}

fn create(certificate_path: &Path, key_path: &Path) -> Result<(), TlsError> {
    // Two authorities are trusted side by side while one replaces the other, so names differ.
    let name = format!("gridlog authority {:08x}", rand::random::<u32>());
    let mut params = params(&name, SystemTime::now(), AUTHORITY_LIFETIME);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let key = new_key()?;
    replace(key_path, &key.serialize_pem(), SECRET)?;
    replace(certificate_path, &params.self_signed(&key)?.pem(), PUBLIC)
}

/// Handshakes run on a node's event loop, and ring's P-384 is many times slower than its P-256.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn params(name: &str, now: SystemTime, lifetime: Duration) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = (now - BACKDATING).into();
    params.not_after = (now + lifetime).into();
    params
}

/// Without its folder, a power cut would lose the authority's key, of which there is no copy.
fn make_folder(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(&folder)?;
    folder.ancestors().take(missing).try_for_each(sync_name)
}

fn sync_name(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), |parent| fs::File::open(parent)?.sync_all())
}

/// A running node may read the file at any moment, so it changes in one step. Whoever could read it
/// still can: it keeps its owner and mode. A new file gets `mode`.
pub(super) fn replace(path: &Path, contents: &impl AsRef<[u8]>, mode: u32) -> Result<(), TlsError> {
    let draft = path.with_extension(format!("{:08x}.new", rand::random::<u32>()));
    let write = || -> io::Result<()> {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        if let Some(before) = path.symlink_metadata().ok().filter(|it| it.is_file()) {
            // Only root may give a file away, but a member of its group may keep that.
            _ = fchown(&file, Some(before.uid()), None);
            let is_same_group = fchown(&file, None, Some(before.gid())).is_ok();
            let allowed = if is_same_group { 0o777 } else { 0o707 | mode };
            file.set_permissions(Permissions::from_mode(before.mode() & allowed))?;
        }
        file.write_all(contents.as_ref())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        sync_name(path)
    };
    write().map_err(|error| TlsError::Write(path.into(), error))
}
