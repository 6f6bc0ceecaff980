//! The records that `export` writes, and the JSON form for an entry that has data or extended attributes.

use std::io::{self, Write};

use gridlog_metadata::NewEntry;
use gridlog_metadata::api::{Attributes, Details, Kind, Xattrs};
use serde::Deserialize;
use serde_json::json;

use super::doubt::has_joined_lines;
use super::dropped::Reason;
use crate::json::{self, Base64};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JsonRecord {
    pub path: String,
    kind: Kind,
    #[serde(default)]
    size: u64,
    mode: u32,
    owner: u32,
    #[serde(default)]
    group: u32,
    mtime_ms: u64,
    #[serde(default)]
    data: Base64,
    #[serde(default, deserialize_with = "json::read_xattrs")]
    xattrs: Xattrs,
    #[serde(default)]
    target: String,
    /// What `export --ids` adds. An import gives new IDs.
    #[serde(default, rename = "id")]
    _id: u64,
}

impl JsonRecord {
    /// It has no name yet.
    pub fn entry(&self) -> Result<NewEntry<'_>, Reason> {
        let JsonRecord { kind, mode, owner, group, mtime_ms, .. } = *self;
        let (size, data) = match kind {
            Kind::Symlink if !self.data.0.is_empty() => return Err(Reason::StrayField),
            Kind::File | Kind::Directory if !self.target.is_empty() => {
                return Err(Reason::StrayField);
            }
            Kind::File => (self.size, &self.data.0[..]),
            Kind::Directory => (0, &self.data.0[..]),
            Kind::Symlink => (0, self.target.as_bytes()),
        };
        let (mode, owner, mtime_ms, xattrs) =
            (Some(mode), Some(owner), Some(mtime_ms), self.xattrs.changes());
        Ok(NewEntry { name: "", kind, size, mode, owner, mtime_ms, group, data, xattrs })
    }
}

/// Writes the record that imports this entry at `path`, which has no slash at either end. It leaves out the NUL.
pub fn write_record(
    path: &str,
    found: &Attributes,
    details: &Details,
    has_id: bool,
    to: &mut impl Write,
) -> io::Result<()> {
    let Attributes { kind, size, mode, owner, group, mtime_ms, .. } = *found;
    let target = details.target(kind);
    let is_bare = details.xattrs.is_empty() && (target.is_some() || details.data.is_empty());
    // `import` would refuse the plain form of such a name.
    let text = [path, target.unwrap_or_default()];
    let is_misleading =
        text.iter().any(|it| it.contains('\n')) && has_joined_lines(text.join("//").as_bytes());
    if !has_id && is_bare && !is_misleading {
        let letter = match kind {
            Kind::File => 'f',
            Kind::Directory => 'd',
            Kind::Symlink => 'l',
        };
        let (seconds, ms, target) = (mtime_ms / 1000, mtime_ms % 1000, target.unwrap_or_default());
        return write!(
            to,
            "{letter} {size} {mode:o} {owner}:{group} {seconds}.{ms:03} {path}//{target}"
        );
    }
    let mut record = json!({
        "path": path, "kind": kind, "size": size, "mode": mode, "owner": owner, "group": group,
        "mtime_ms": mtime_ms, "xattrs": json::xattrs(&details.xattrs),
    });
    if has_id {
        record["id"] = found.id.into();
    }
    match target {
        Some(target) => record["target"] = target.into(),
        None => record["data"] = json::bytes(&details.data),
    }
    write!(to, "{record}")
}
