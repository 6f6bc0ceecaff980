//! Volumes that were taken from a client. A line `granted: NAME VOLUME...` in `ca.pem` ends every
//! certificate of that client which grants any other volume. The last line for a name counts.

use std::collections::BTreeMap;
use std::path::Path;

use percent_encoding::{percent_decode_str, utf8_percent_encode};
use serde::{Deserialize, Serialize};

use super::holder::ESCAPED;
use super::lines::{GRANTED, Word, granted_words, is_plain};
use super::revocation::add_line;
use super::{Grant, Holder, TlsError, read, read_checked};

/// Stands for all volumes. Names are percent-encoded, so no volume is written like this.
const ALL: &str = "*";

/// All the lines of each name, in their order. No list is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Grants(BTreeMap<String, Vec<Grant>>);

impl Grants {
    pub fn of(pem: &[u8]) -> Grants {
        let mut grants = Grants::default();
        for words in granted_words(&String::from_utf8_lossy(pem)) {
            let Some((&name, volumes)) = words.split_first() else { continue };
            // No volume's name has a slash, and `certs client` takes one that is written as a path.
            let volume = |&word| meaning(word).trim_matches('/').to_owned();
            let grant = match volumes {
                [Word::Bare(ALL)] => Grant::All,
                _ => Grant::Only(volumes.iter().map(volume).collect()),
            };
            grants.0.entry(meaning(name)).or_default().push(grant);
        }
        grants
    }

    /// Takes up the lines of another file. A name keeps its own if that file has only the first of
    /// them, or none, since the file is then an older one. So only a new line gives a volume back.
    pub fn update(&mut self, file: Grants) {
        for (name, lines) in file.0 {
            let known = self.0.entry(name).or_default();
            if !known.starts_with(&lines) {
                *known = lines;
            }
        }
    }

    /// The grant that counts for this name.
    pub fn get(&self, name: &str) -> Option<&Grant> {
        self.0.get(name)?.last()
    }

    /// The same for every name.
    pub fn iter(&self) -> impl Iterator<Item = (&String, &Grant)> {
        self.0.iter().filter_map(|(name, lines)| Some((name, lines.last()?)))
    }

    pub fn allow(&self, holder: &Holder) -> bool {
        match (holder.kind.grant(), self.get(&holder.name)) {
            (Some(shown), Some(granted)) => granted.covers(shown),
            _ => true,
        }
    }
}

fn meaning(word: Word<'_>) -> String {
    match word {
        Word::Quoted(text) => text.into(),
        Word::Bare(text) => percent_decode_str(text).decode_utf8_lossy().into_owned(),
    }
}

pub(super) fn line(name: &str, grant: &Grant) -> String {
    let encode = |word: &str| utf8_percent_encode(word, ESCAPED).to_string();
    let volumes = match grant {
        Grant::All => ALL.into(),
        Grant::Only(volumes) => Vec::from_iter(volumes.iter().map(|it| encode(it))).join(" "),
    };
    format!("{GRANTED}: {} {volumes}", encode(name))
}

/// A `granted:` line that counts, as far as somebody may have mistyped it.
pub struct TypedGrant {
    /// The client's name, which is meant as it stands if it is in quotes.
    pub name: String,
    pub is_name_quoted: bool,
    /// The first word that is taken for a volume, although it looks like a piece of a remark.
    pub odd_word: Option<String>,
}

/// The last `granted:` line of each name in the `ca.pem` in `folder`.
pub fn typed_grants_in(folder: &Path) -> Result<Vec<TypedGrant>, TlsError> {
    let pem = read_checked(&folder.join("ca.pem"))?;
    let is_odd = |word: &str| {
        let word = word.trim_matches('/').replace('%', "");
        word != ALL && !(is_plain(&word) && word.contains(|it: char| it.is_ascii_alphanumeric()))
    };
    let mut last = BTreeMap::new();
    for words in granted_words(&String::from_utf8_lossy(&pem)) {
        let Some((&word, volumes)) = words.split_first() else { continue };
        let odd_word = volumes.iter().find_map(|it| match *it {
            Word::Bare(text) if is_odd(text) => Some(text.to_owned()),
            _ => None,
        });
        let (name, is_name_quoted) = (meaning(word), matches!(word, Word::Quoted(_)));
        last.insert(name.clone(), TypedGrant { name, is_name_quoted, odd_word });
    }
    Ok(last.into_values().collect())
}

/// Comes before a client's certificate is issued in `folder`. Writes its grant into `ca.pem` if the file
/// has another, or if it has none and the name `may_have_keys`. Nothing shows for certain which volumes
/// those have. Says whether the file changed.
pub fn record_grant(folder: &Path, new: &Holder, may_have_keys: bool) -> Result<bool, TlsError> {
    let Some(grant) = new.kind.grant() else { return Ok(false) };
    let is_needed = match Grants::of(&read(&folder.join("ca.pem"))?).get(&new.name) {
        Some(recorded) => recorded != grant,
        None => may_have_keys,
    };
    Ok(is_needed && add_line(folder, |_| Some(line(&new.name, grant)))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn only<const N: usize>(volumes: [&str; N]) -> Grant {
        Grant::Only(volumes.map(String::from).into())
    }

    #[test]
    fn a_typed_line_means_what_a_written_one_does() {
        for typed in [
            "granted: shop kept own",
            "granted: \"shop\" kept 'own'",
            "Granted : “shop”\tkept, own",
            "granted: shop kept own   # lost billing on Monday",
            "granted: shop kept own; not billing",
            "granted: shop kept \"own\"#billing",
            "granted: shop /kept /own/\r",
        ] {
            assert_eq!(
                Grants::of(typed.as_bytes()).get("shop"),
                Some(&only(["kept", "own"])),
                "{typed}"
            );
        }
        let grants =
            Grants::of(b"granted: \"a b\" \"c #1\" \"*\"\ngranted: all * # again\ngranted: # none");
        let expected = [("a b", only(["c #1", "*"])), ("all", Grant::All)];
        assert!(grants.iter().map(|(name, it)| (name.as_str(), it.clone())).eq(expected));
    }

    #[test]
    fn any_volume_is_read_as_it_was_written() {
        let grant = only(["a b", "#1", "\"q\"", "*", "50%", "zürich", "a,b;c"]);
        assert_eq!(Grants::of(line("ops@x", &grant).as_bytes()).get("ops@x"), Some(&grant));
    }

    #[test]
    fn only_a_new_line_gives_a_volume_back() {
        let (wide, narrow) = ("granted: shop a b\n", "granted: shop a\n");
        let mut known = Grants::of([wide, narrow].concat().as_bytes());
        for older in ["", wide] {
            known.update(Grants::of(older.as_bytes()));
            assert_eq!(known.get("shop"), Some(&only(["a"])));
        }
        known.update(Grants::of([wide, narrow, wide].concat().as_bytes()));
        assert_eq!(known.get("shop"), Some(&only(["a", "b"])));
    }
}
