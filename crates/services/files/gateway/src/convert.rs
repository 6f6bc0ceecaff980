//! Between the service's own types and their messages.

use std::collections::HashMap;

use gridlog_client::Identity;
use gridlog_metadata::{ImportBatch, NewEntry, api};
use gridlog_protocol::log_format::MAX_KEPT_RESULTS;
use gridlog_protocol::{ClientId, Seq};

use crate::pb;

/// Well within the results that a partition keeps for one session.
const MOST_REMEMBERED: u64 = MAX_KEPT_RESULTS as u64 / 2;

impl From<pb::Identity> for Identity {
    fn from(pb::Identity { client, seq, .. }: pb::Identity) -> Identity {
        Identity { client: ClientId(client), seq: Seq(seq) }
    }
}

impl pb::Identity {
    /// Sessions may last for months, so one that gives no floor is taken to count 1, 2, 3.
    pub(crate) fn floor_in_force(&self) -> Seq {
        let remembered = self.remembered.clamp(Identity::REMEMBERED, MOST_REMEMBERED);
        let salt_bits = if self.salted { Identity::SALT_BITS } else { 0 };
        Identity::from(*self).seq_before(remembered << salt_bits).max(Seq(self.floor))
    }
}

impl From<api::Kind> for pb::Kind {
    fn from(kind: api::Kind) -> pb::Kind {
        match kind {
            api::Kind::File => pb::Kind::File,
            api::Kind::Directory => pb::Kind::Directory,
            api::Kind::Symlink => pb::Kind::Symlink,
        }
    }
}

impl From<api::Attributes> for pb::Attributes {
    fn from(attributes: api::Attributes) -> pb::Attributes {
        let api::Attributes {
            kind,
            id,
            size,
            mode,
            owner,
            group,
            mtime_ms,
            ctime_ms,
            version,
            lease,
        } = attributes;
        let kind = pb::Kind::from(kind).into();
        let lease =
            lease.map(|api::Lease { token, remaining_ms }| pb::Lease { token, remaining_ms });
        pb::Attributes {
            kind,
            id,
            size,
            mode,
            owner,
            group,
            mtime_ms,
            ctime_ms,
            version,
            lease,
            ..Default::default()
        }
    }
}

impl From<(api::Attributes, api::Details)> for pb::Attributes {
    fn from((attributes, details): (api::Attributes, api::Details)) -> pb::Attributes {
        let (target, data) = match details.target(attributes.kind) {
            Some(target) => (target.into(), Vec::new()),
            None => (String::new(), details.data),
        };
        let xattrs = details.xattrs.into_iter().collect();
        pb::Attributes { data, xattrs, target, ..attributes.into() }
    }
}

impl From<api::FullEntry> for pb::Entry {
    fn from(api::FullEntry { name, attributes, details }: api::FullEntry) -> pb::Entry {
        pb::Entry { name, attributes: Some((attributes, details).into()) }
    }
}

/// A name that is in both is set.
pub fn xattrs(set: &HashMap<String, Vec<u8>>, removed: &[String]) -> api::Xattrs {
    let set = set.iter().map(|(name, value)| (name, Some(value)));
    removed.iter().map(|name| (name, None)).chain(set).collect()
}

impl From<api::Entry> for pb::Entry {
    fn from(api::Entry { name, attributes }: api::Entry) -> pb::Entry {
        pb::Entry { name, attributes: Some(attributes.into()) }
    }
}

impl<E: Into<pb::Entry>> From<api::ScanPage<E>> for pb::ScanResponse {
    fn from(api::ScanPage { entries, next }: api::ScanPage<E>) -> Self {
        pb::ScanResponse { entries: entries.into_iter().map(Into::into).collect(), next }
    }
}

impl From<api::Quota> for pb::QuotaGetResponse {
    fn from(api::Quota { names, bytes, used_names, used_bytes }: api::Quota) -> Self {
        pb::QuotaGetResponse { names, bytes, used_names, used_bytes }
    }
}

impl From<api::TrashPage> for pb::TrashListResponse {
    fn from(api::TrashPage { keep_s, entries, more }: api::TrashPage) -> Self {
        let entry = |api::TrashEntry { id, path, kind, size, deleted_ms }| pb::TrashEntry {
            id,
            path,
            kind: pb::Kind::from(kind).into(),
            size,
            deleted_ms,
        };
        pb::TrashListResponse { entries: entries.into_iter().map(entry).collect(), more, keep_s }
    }
}

impl From<api::DeadPage> for pb::CollectListResponse {
    fn from(api::DeadPage { entries, receipt }: api::DeadPage) -> Self {
        let entry = |api::DeadFile { id, size, age_ms, is_overwrite, details }| pb::DeadFile {
            id,
            size,
            age_ms,
            overwrite: is_overwrite,
            data: details.data,
            xattrs: details.xattrs.into_iter().collect(),
        };
        let receipt = receipt.map(|it| it.to_string()).unwrap_or_default();
        pb::CollectListResponse { entries: entries.into_iter().map(entry).collect(), receipt }
    }
}

impl From<api::Imported> for pb::ImportResponse {
    fn from(api::Imported { created, skipped, stopped }: api::Imported) -> Self {
        let stopped = stopped.map_or("", <&str>::from).into();
        pb::ImportResponse { created, skipped, stopped }
    }
}

impl TryFrom<&pb::ImportRequest> for ImportBatch {
    type Error = String;

    fn try_from(request: &pb::ImportRequest) -> Result<ImportBatch, String> {
        let mut batch = ImportBatch::new(&request.path);
        for (index, entry) in request.entries.iter().enumerate() {
            let kind = match entry.kind() {
                pb::Kind::File => api::Kind::File,
                pb::Kind::Directory => api::Kind::Directory,
                pb::Kind::Symlink => api::Kind::Symlink,
                pb::Kind::Unspecified => return Err(format!("entry {index} has no `kind`")),
            };
            let &pb::NewEntry {
                ref directory,
                ref name,
                size,
                mode,
                owner,
                mtime_ms,
                group,
                ref data,
                ..
            } = entry;
            let owned = xattrs(&entry.xattrs, &[]);
            let xattrs = owned.changes();
            if !batch.push(
                directory,
                NewEntry { name, kind, size, mode, owner, mtime_ms, group, data, xattrs },
            ) {
                return Err(format!(
                    "an import takes 256 KiB, which the first {index} entries fill"
                ));
            }
        }
        Ok(batch)
    }
}
