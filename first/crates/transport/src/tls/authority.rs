//! A cluster's own certificate authority, kept in a folder.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, SanType,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use super::{Fault, Holder, Kind, NODE_DNS_NAME, TlsError, TlsFiles, read};

const AUTHORITY_LIFETIME: Duration = Duration::from_secs(20 * 365 * 24 * 3600);
/// A new certificate must be good on a machine whose clock is behind.
const BACKDATING: Duration = Duration::from_secs(3600);
const SECRET: u32 = 0o600;
const PUBLIC: u32 = 0o644;

pub struct Authority {
    folder: PathBuf,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Opens the authority in `folder`, first making one if the folder has no trace of any.
    pub fn open_or_create(folder: &Path) -> Result<Authority, TlsError> {
        let (certificate, key) = (folder.join("ca.pem"), folder.join("ca.key"));
        if !certificate.exists() && !key.exists() {
            fs::create_dir_all(folder).map_err(|error| TlsError::Write(folder.into(), error))?;
            create(&certificate, &key)?;
        }
        Authority::open(folder)
    }

    pub fn open(folder: &Path) -> Result<Authority, TlsError> {
        let (certificate, key) = (folder.join("ca.pem"), folder.join("ca.key"));
        let issuer = parse(read(&certificate)?, read(&key)?)
            .map_err(|fault| TlsError::Unusable(certificate, fault))?;
        Ok(Authority { folder: folder.into(), issuer })
    }

    /// Everybody with a certificate in the folder, by name.
    pub fn holders(&self) -> Result<Vec<Holder>, TlsError> {
        let unreadable = |error| TlsError::Read(self.folder.clone(), error);
        let mut holders = Vec::new();
        for entry in fs::read_dir(&self.folder).map_err(unreadable)? {
            let path = entry.map_err(unreadable)?.path();
            let holder = CertificateDer::from_pem_file(&path).ok().and_then(|it| Holder::of(&it));
            let is_in_place =
                |it: &Holder| TlsFiles::in_folder(&self.folder, &it.name).identity == path;
            holders.extend(holder.filter(is_in_place));
        }
        holders.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(holders)
    }

    /// Writes a new key and certificate for `holder`, in place of any that has its name.
    pub fn issue(&self, holder: &Holder, lifetime: Duration) -> Result<TlsFiles, TlsError> {
        let allowed = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        if holder.name.is_empty() || holder.name == "ca" || !holder.name.chars().all(allowed) {
            return Err(TlsError::BadName(holder.name.clone()));
        }
        let mut params = params(&holder.name, lifetime);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        for uri in holder.uris() {
            params.subject_alt_names.push(SanType::URI(uri.try_into()?));
        }
        if holder.kind == Kind::Node {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            params.subject_alt_names.push(SanType::DnsName(NODE_DNS_NAME.try_into()?));
        }
        let key = KeyPair::generate()?;
        let pem = params.signed_by(&key, &self.issuer)?.pem() + &key.serialize_pem();
        let files = TlsFiles::in_folder(&self.folder, &holder.name);
        replace(&files.identity, &pem, SECRET)?;
        Ok(files)
    }
}

fn create(certificate_path: &Path, key_path: &Path) -> Result<(), TlsError> {
    // Two authorities are trusted side by side while one replaces the other, so names differ.
    let name = format!("gridlog authority {:08x}", rand::random::<u32>());
    let mut params = params(&name, AUTHORITY_LIFETIME);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let key = KeyPair::generate()?;
    replace(key_path, &key.serialize_pem(), SECRET)?;
    replace(certificate_path, &params.self_signed(&key)?.pem(), PUBLIC)
}

fn parse(certificate: Vec<u8>, key: Vec<u8>) -> Result<Issuer<'static, KeyPair>, Fault> {
    let key = KeyPair::from_pem(&String::from_utf8(key)?)?;
    Ok(Issuer::from_ca_cert_pem(&String::from_utf8(certificate)?, key)?)
}

fn params(name: &str, lifetime: Duration) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params.not_before = (SystemTime::now() - BACKDATING).into();
    params.not_after = (SystemTime::now() + lifetime.min(AUTHORITY_LIFETIME)).into();
    params
}

/// A running node may read the file at any moment, so it changes in one step.
fn replace(path: &Path, contents: &str, mode: u32) -> Result<(), TlsError> {
    let draft = path.with_extension(format!("{:08x}.new", rand::random::<u32>()));
    let write = || -> io::Result<()> {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        file.write_all(contents.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)
    };
    write().map_err(|error| TlsError::Write(path.into(), error))
}
