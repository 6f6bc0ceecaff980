//! The certificates that a cluster cannot start without.

use std::path::Path;
use std::time::Duration;

use gridlog_transport::tls::{Authority, Holder, Kind, TlsError, TlsFiles};

use crate::Tls;

pub const DEFAULT_DAYS: u32 = 365;

pub fn days(count: u32) -> Duration {
    Duration::from_hours(24) * count
}

/// Gives a certificate to the administrator and to each of `nodes`, unless `folder` has one of that
/// name. Returns those that it made.
pub fn issue_missing(
    folder: &Path,
    nodes: impl IntoIterator<Item: Into<String>>,
    lifetime: Duration,
) -> Result<Vec<Holder>, TlsError> {
    let nodes = nodes.into_iter().map(|name| Holder { name: name.into(), kind: Kind::Node });
    let missing: Vec<_> = nodes
        .chain([Holder { name: Tls::ADMIN.into(), kind: Kind::Admin }])
        .filter(|holder| !TlsFiles::in_folder(folder, &holder.name).identity.exists())
        .collect();
    // The authority's key may be kept elsewhere, and is needed only if there is work for it.
    if !missing.is_empty() {
        let authority = Authority::open_or_create(folder)?;
        missing.iter().try_for_each(|holder| authority.issue(holder, lifetime).map(drop))?;
    }
    Ok(missing)
}
