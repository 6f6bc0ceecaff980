//! Keys that still work although somebody meant to end them, as the caller's own folder shows.

use std::path::Path;

use gridlog_cluster::audit_file;
use gridlog_protocol::Membership;
use gridlog_transport::tls::{self, TlsError};

use super::{Finding, Kind};

pub fn findings(membership: &Membership, folder: &Path) -> Result<Vec<Finding>, TlsError> {
    let revoked = tls::revoked_in(folder)?;
    let detail = "it has been removed, and the caller's ca.pem does not revoke its key";
    let unrevoked = membership.removed_names().filter(|name| !revoked.contains(name));
    let unrevoked = unrevoked.map(|name| Finding::new(Kind::KeyUnrevoked, name, detail));
    let detail =
        "ca.pem revokes this name, but no certificate is known to have it, so it may be mistyped";
    let unknown = unknown_names(membership, folder)?;
    let unknown = unknown.into_iter().map(|name| Finding::new(Kind::KeyUnrevoked, name, detail));
    Ok(unrevoked.chain(unknown).collect())
}

/// Only the folder in which certificates are made can tell which names there are.
fn unknown_names(membership: &Membership, folder: &Path) -> Result<Vec<String>, TlsError> {
    if !folder.join("ca.key").exists() {
        return Ok(Vec::new());
    }
    let mut names = tls::revoked_unquoted_in(folder)?;
    names.retain(|name| !membership.is_former_name(name) && membership.id_of(name).is_none());
    let files = folder.read_dir().map_err(|error| TlsError::Read(folder.into(), error))?;
    for holder in files.flatten().filter_map(|file| tls::holder_in(&file.path())) {
        names.remove(&holder.name);
    }
    // The records read `issue NAME ...` and `revoke NAME`.
    for record in audit_file::read_tail(folder).unwrap_or_default() {
        record.detail.split(' ').nth(1).map(|name| names.remove(name));
    }
    Ok(Vec::from_iter(names))
}
