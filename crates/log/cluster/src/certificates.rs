//! The certificates that a cluster cannot start without.

use std::path::Path;
use std::time::Duration;

use gridlog_transport::tls::{Authority, Holder, Kind, TlsError, TlsFiles, revoked_in};

use crate::Tls;

pub const DEFAULT_DAYS: u32 = 365;
/// The certificate that a gateway shows unless it is given another.
pub const GATEWAY: &str = "gateway";

pub fn days(count: u32) -> Duration {
    Duration::from_hours(24) * count
}

/// Gives a certificate to the administrator and to each of `nodes`, unless `folder` has one of that
/// name or the name has been revoked. Returns those that it made.
pub fn issue_missing(
    folder: &Path,
    nodes: impl IntoIterator<Item: Into<String>>,
    lifetime: Duration,
) -> Result<Vec<Holder>, TlsError> {
    let nodes = nodes.into_iter().map(|name| Holder { name: name.into(), kind: Kind::Node });
    // A folder that has no `ca.pem` yet has revoked nobody.
    let revoked = revoked_in(folder).unwrap_or_default();
    let missing: Vec<_> = nodes
        .chain([Holder { name: Tls::ADMIN.into(), kind: Kind::Admin }])
        .filter(|holder| !TlsFiles::in_folder(folder, &holder.name).identity.exists())
        .filter(|holder| !revoked.contains(&holder.name))
        .collect();
    // The authority's key may be kept elsewhere, and is needed only if there is work for it.
    if !missing.is_empty() {
        Authority::open_or_create(folder)?.issue_all(&missing, lifetime)?;
    }
    Ok(missing)
}

/// Fails if `folder` has an authority that could not give a cluster its certificates. It writes nothing.
pub fn check_authority(folder: &Path) -> Result<(), TlsError> {
    if !Authority::is_in(folder) {
        return Ok(());
    }
    // A node's certificate asks the most of an authority, since it is both a client's and a server's.
    Authority::open(folder)?.check(&Holder { name: "trial".into(), kind: Kind::Node })
}
