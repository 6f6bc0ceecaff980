//! Keys that still work although somebody meant to end them, as the caller's own folder shows.

use std::collections::BTreeSet;
use std::path::Path;

use gridlog_cluster::audit_file;
use gridlog_protocol::Membership;
use gridlog_transport::tls::{self, TlsError, TypedGrant};

use super::{Finding, Kind};

pub fn findings(membership: &Membership, folder: &Path) -> Result<Vec<Finding>, TlsError> {
    let grants = tls::typed_grants_in(folder)?;
    let odd = grants.iter().filter_map(|TypedGrant { name, odd_word, .. }| {
        let word = odd_word.as_ref()?;
        let detail =
            format!("its `granted:` line takes `{word}` for a volume; begin a remark with #");
        Some(Finding::new(Kind::KeyUnrevoked, name, detail))
    });
    let mut findings = Vec::from_iter(odd);
    let granted = grants.into_iter().filter(|it| !it.is_name_quoted).map(|it| it.name).collect();
    for (names, verb) in [(tls::revoked_unquoted_in(folder)?, "revokes"), (granted, "limits")] {
        let detail = format!(
            "ca.pem {verb} this name, but no certificate is known to have it, so it may be mistyped"
        );
        let unknown = unknown_names(names, membership, folder)?.into_iter();
        findings.extend(unknown.map(|name| Finding::new(Kind::KeyUnrevoked, name, &detail)));
    }
    Ok(findings)
}

/// Only the folder in which certificates are made can tell which names there are.
fn unknown_names(
    mut names: BTreeSet<String>,
    membership: &Membership,
    folder: &Path,
) -> Result<Vec<String>, TlsError> {
    if names.is_empty() || !folder.join("ca.key").exists() {
        return Ok(Vec::new());
    }
    names.retain(|name| !membership.is_former_name(name) && membership.id_of(name).is_none());
    let files = folder.read_dir().map_err(|error| TlsError::Read(folder.into(), error))?;
    for holder in files.flatten().filter_map(|file| tls::holder_in(&file.path())) {
        names.remove(&holder.name);
    }
    // The records read `issue NAME ...` and `revoke NAME`.
    for record in audit_file::read_all(folder).unwrap_or_default() {
        record.detail.split(' ').nth(1).map(|name| names.remove(name));
    }
    Ok(Vec::from_iter(names))
}
