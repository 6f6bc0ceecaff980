//! What a certificate says of its holder.
//!
//! It says so in URI subject alternative names, which any certificate authority can issue: one of
//! `gridlog:node:NAME`, `gridlog:admin:NAME`, `gridlog:gateway:NAME`, `gridlog:backup:NAME`,
//! `gridlog:client:NAME` and `gridlog:reader:NAME`. The last two also have either
//! `gridlog:volumes:all` or any number of `gridlog:volume:NAME`. Names are percent-encoded.
//!
//! A narrower key must have a title of its own. An earlier release then refuses the certificate,
//! where it might pass over a mere attribute and grant more.

use std::collections::BTreeSet;

use gridlog_protocol::Principal;
use gridlog_protocol::access::{Credentials, Rights};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

pub(super) const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holder {
    pub name: String,
    pub kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    /// May speak as the member of that name, and ask for what that member's roles need.
    Node,
    /// May inspect and change the cluster, and use every volume.
    Admin,
    /// May use every volume, and any session on behalf of its owner. It may give no orders.
    Gateway,
    Client(Grant),
    /// A client that may only read and watch.
    Reader(Grant),
    /// May take backups of a serving cluster.
    Backup,
}

impl Kind {
    /// The volumes of a client, whether or not it may write.
    pub fn grant(&self) -> Option<&Grant> {
        match self {
            Kind::Client(grant) | Kind::Reader(grant) => Some(grant),
            Kind::Node | Kind::Admin | Kind::Gateway | Kind::Backup => None,
        }
    }
}

/// The volumes that a client may use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    All,
    Only(BTreeSet<String>),
}

impl Grant {
    /// Whether it has every volume of `other`.
    pub fn covers(&self, other: &Grant) -> bool {
        match (self, other) {
            (Grant::All, _) => true,
            (Grant::Only(_), Grant::All) => false,
            (Grant::Only(own), Grant::Only(others)) => own.is_superset(others),
        }
    }
}

impl Holder {
    /// Sessions belong to this. It outlives a renewal, and is never the zero of a cluster without
    /// TLS.
    pub fn principal(&self) -> Principal {
        let hash = XxHash3_64::oneshot(self.title().as_bytes());
        if self.kind == Kind::Node { Principal::of_node(hash) } else { Principal::of_tenant(hash) }
    }

    /// What a connection that presents this certificate may do.
    pub fn into_credentials(self) -> Credentials {
        let principal = self.principal();
        let rights = match self.kind {
            Kind::Node => Rights::Node(self.name.into()),
            Kind::Admin => Rights::Admin,
            Kind::Gateway => Rights::Gateway,
            Kind::Client(Grant::All) => Rights::AllVolumes,
            Kind::Client(Grant::Only(volumes)) => Rights::Volumes(volumes.into()),
            Kind::Reader(Grant::All) => Rights::ReadOnly(None),
            Kind::Reader(Grant::Only(volumes)) => Rights::ReadOnly(Some(volumes.into())),
            Kind::Backup => Rights::Backup,
        };
        Credentials { principal, rights }
    }

    /// `None` unless the certificate names exactly one holder. It is not verified here.
    pub fn of(certificate: &CertificateDer<'_>) -> Option<Holder> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        Holder::from_uris(certificate.valid_uri_names())
    }

    fn from_uris<'a>(uris: impl Iterator<Item = &'a str>) -> Option<Holder> {
        let (mut titles, mut volumes, mut all) = (Vec::new(), BTreeSet::new(), false);
        for claim in uris.filter_map(|uri| uri.strip_prefix("gridlog:")) {
            let (key, value) = claim.split_once(':')?;
            let value = percent_decode_str(value).decode_utf8().ok()?.into_owned();
            match key {
                "volumes" => all = value == "all",
                "volume" => _ = volumes.insert(value),
                _ => titles.push((key, value)),
            }
        }
        let [(key, name)] = titles.try_into().ok()?;
        let grant = if all { Grant::All } else { Grant::Only(volumes) };
        let kind = match key {
            "node" => Kind::Node,
            "admin" => Kind::Admin,
            "gateway" => Kind::Gateway,
            "client" => Kind::Client(grant),
            "reader" => Kind::Reader(grant),
            "backup" => Kind::Backup,
            _ => return None,
        };
        Some(Holder { name, kind })
    }

    pub(super) fn uris(&self) -> Vec<String> {
        let mut uris = vec![self.title()];
        match self.kind.grant() {
            None => {}
            Some(Grant::All) => uris.push(uri("volumes", "all")),
            Some(Grant::Only(names)) => {
                uris.extend(names.iter().map(|name| uri("volume", name)));
            }
        }
        uris
    }

    fn title(&self) -> String {
        let key = match self.kind {
            Kind::Node => "node",
            Kind::Admin => "admin",
            Kind::Gateway => "gateway",
            Kind::Client(_) => "client",
            Kind::Reader(_) => "reader",
            Kind::Backup => "backup",
        };
        uri(key, &self.name)
    }
}

fn uri(key: &str, value: &str) -> String {
    format!("gridlog:{key}:{}", utf8_percent_encode(value, ESCAPED))
}
