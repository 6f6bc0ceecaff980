//! Reads the header of every file, before a load believes or changes any of them.

use std::io::{self, Read};

use gridlog_protocol::LogId;
use gridlog_protocol::wire::catch_up::FileId;

use super::{Files, Origin, files, is_damage, journal, never_damage, stream};
use crate::Fs;
use crate::fs::{Reader, RetryingReader, is_unreadable};

impl<F: Fs> Files<F> {
    /// Refuses a folder that has a file of another version, cluster or shard. Otherwise it returns
    /// the logs of which the folder may be the only copy, even if it is damaged. It writes nothing.
    ///
    /// Those are the logs of the manifest and of the journal, in that order. Snapshots count only
    /// in place of a manifest whose header is damaged. Without one they are what an unfinished
    /// state transfer left, and no copy of anything.
    pub fn check_headers(&self) -> io::Result<Vec<LogId>> {
        let (mut logs, mut of_snapshots) = (Vec::new(), Vec::new());
        let (mut is_manifest_damaged, mut retries) = (false, true);
        for name in self.fs.list().map_err(never_damage)? {
            let id = files::parse(&name);
            if id.is_none() && !name.starts_with(journal::PREFIX) {
                continue;
            }
            logs.extend(journal::Name::parse(&name).and_then(|name| name.log));
            let origin = match self.read_origin(&name, retries) {
                Ok(origin) => origin,
                Err(error) if is_damage(&error) => {
                    // A disk on which nothing can be read must not cost a wait for each file.
                    retries &= !is_unreadable(&error);
                    is_manifest_damaged |= id == Some(FileId::Manifest);
                    None
                }
                Err(error) => {
                    return Err(io::Error::other(format!("cannot read the file {name}: {error}")));
                }
            };
            let Some(Origin { owner, log }) = origin else { continue };
            self.owner.check(owner, &name)?;
            match id {
                None | Some(FileId::Manifest) => logs.extend(log),
                Some(_) => of_snapshots.extend(log),
            }
        }
        logs.extend(of_snapshots.into_iter().filter(|_| is_manifest_damaged));
        let mut seen = std::collections::BTreeSet::new();
        logs.retain(|&log| seen.insert(log));
        Ok(logs)
    }

    fn read_origin(&self, name: &str, retries: bool) -> io::Result<Option<Origin>> {
        let file = &self.fs.open(name)?;
        let mut from: &mut dyn Read = match retries {
            true => &mut RetryingReader { file, offset: 0 },
            false => &mut Reader { file, offset: 0 },
        };
        if name.starts_with(journal::PREFIX) {
            let (header, ..) = journal::Header::read(&mut from)?;
            return Ok(Some(Origin { owner: header.owner, log: header.name.log }));
        }
        let (header, _) = stream::Header::read(&mut from, self.accepts_format_2)?;
        Ok(header.map(|header| header.origin))
    }
}
