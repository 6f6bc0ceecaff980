//! Volumes that were taken from a client. A line `granted: NAME VOLUME...` in `ca.pem` ends every
//! certificate of that client which grants any other volume. The last line for a name counts.

use std::collections::BTreeMap;
use std::path::Path;

use percent_encoding::{percent_decode_str, utf8_percent_encode};

use super::holder::ESCAPED;
use super::lines::{GRANTED, labelled};
use super::revocation::add_line;
use super::{Grant, Holder, TlsError, read};

/// Stands for all volumes. Names are percent-encoded, so no volume is written like this.
const ALL: &str = "*";

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Grants(BTreeMap<String, Grant>);

impl Grants {
    pub fn of(pem: &[u8]) -> Grants {
        let decode = |word| percent_decode_str(word).decode_utf8_lossy().into_owned();
        let text = String::from_utf8_lossy(pem);
        let lines = labelled(&text, GRANTED).filter_map(|line| {
            match &Vec::from_iter(line.split_whitespace())[..] {
                [name, ALL] => Some((decode(name), Grant::All)),
                [name, volumes @ ..] => {
                    Some((decode(name), Grant::Only(volumes.iter().copied().map(decode).collect())))
                }
                [] => None,
            }
        });
        Grants(lines.collect())
    }

    pub fn allow(&self, holder: &Holder) -> bool {
        match (holder.kind.grant(), self.0.get(&holder.name)) {
            (Some(shown), Some(granted)) => granted.covers(shown),
            _ => true,
        }
    }

    /// The lines that count, as `ca.pem` has them.
    pub fn lines(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(name, grant)| line(name, grant))
    }
}

fn line(name: &str, grant: &Grant) -> String {
    let encode = |word: &str| utf8_percent_encode(word, ESCAPED).to_string();
    let volumes = match grant {
        Grant::All => ALL.into(),
        Grant::Only(volumes) => Vec::from_iter(volumes.iter().map(|it| encode(it))).join(" "),
    };
    format!("{GRANTED}: {} {volumes}", encode(name))
}

/// Comes before a client's certificate is issued in `folder`. Writes its grant into `ca.pem` if that
/// takes a volume from its `former` one, or if the file has another. Says whether the file changed.
pub fn record_grant(
    folder: &Path,
    new: &Holder,
    former: Option<&Holder>,
) -> Result<bool, TlsError> {
    let Some(grant) = new.kind.grant() else { return Ok(false) };
    let is_needed = match Grants::of(&read(&folder.join("ca.pem"))?).0.get(&new.name) {
        Some(recorded) => recorded != grant,
        None => former.and_then(|it| it.kind.grant()).is_some_and(|it| !grant.covers(it)),
    };
    Ok(is_needed && add_line(folder, |_| Some(line(&new.name, grant)))?)
}
