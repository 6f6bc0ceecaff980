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

/// What one or more files have said of each name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Grants(BTreeMap<String, History>);

/// Invariant: only a line that is appended to a file which had `applied` gives a volume back. Files can be
/// older, tidied or another operator's, and nothing else shows which of two is the later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct History {
    applied: Grant,
    /// The lines of the last file that ended with `applied`, or with what that was then.
    agreed: Vec<Grant>,
    /// The lines of each file so far, unless a later one went on from them.
    files: Vec<Vec<Grant>>,
}

impl History {
    const EMPTY: History = History { applied: Grant::All, agreed: Vec::new(), files: Vec::new() };

    fn read(&mut self, lines: Vec<Grant>) {
        let Some(last) = lines.last() else { return };
        let is_known = self.files.iter().any(|it| it.starts_with(&lines));
        let is_agreed = self.agreed.last().is_none_or(|it| *it == self.applied);
        // After a file has been tidied, an older one can seem to go on from it.
        let is_new = |start| !self.files.iter().any(|it| it.starts_with(start));
        let goes_on = lines.get(..=self.agreed.len()).is_some_and(is_new);
        let is_appended = is_agreed && goes_on && lines.starts_with(&self.agreed);
        self.applied = if is_appended { last.clone() } else { common(&self.applied, last) };
        if self.applied == *last {
            self.agreed.clone_from(&lines);
        }
        if !is_known {
            self.files.retain(|it| !lines.starts_with(it));
            self.files.push(lines);
        }
    }
}

/// The volumes that both grant.
fn common(one: &Grant, other: &Grant) -> Grant {
    match (one, other) {
        (Grant::All, it) | (it, Grant::All) => it.clone(),
        (Grant::Only(one), Grant::Only(other)) => {
            Grant::Only(one.iter().filter(|it| other.contains(*it)).cloned().collect())
        }
    }
}

impl Grants {
    pub fn of(pem: &[u8]) -> Grants {
        let mut lines = BTreeMap::<_, Vec<_>>::new();
        for words in granted_words(&String::from_utf8_lossy(pem)) {
            let Some((&name, volumes)) = words.split_first() else { continue };
            // No volume's name has a slash, and `certs client` takes one that is written as a path.
            let volume = |&word| meaning(word).trim_matches('/').to_owned();
            let grant = match volumes {
                [Word::Bare(ALL)] => Grant::All,
                _ => Grant::Only(volumes.iter().map(volume).collect()),
            };
            lines.entry(meaning(name)).or_default().push(grant);
        }
        let mut grants = Grants::default();
        lines.into_iter().for_each(|(name, lines)| grants.history_of(name).read(lines));
        grants
    }

    /// Takes up what files have said that were read later.
    pub fn update(&mut self, later: Grants) {
        for (name, History { applied, files, .. }) in later.0 {
            let history = self.history_of(name);
            files.into_iter().for_each(|lines| history.read(lines));
            history.applied = common(&history.applied, &applied);
        }
    }

    fn history_of(&mut self, name: String) -> &mut History {
        self.0.entry(name).or_insert(History::EMPTY)
    }

    /// The grant that counts for this name.
    pub fn get(&self, name: &str) -> Option<&Grant> {
        Some(&self.0.get(name)?.applied)
    }

    /// The same for every name.
    pub fn iter(&self) -> impl Iterator<Item = (&String, &Grant)> {
        self.0.iter().map(|(name, history)| (name, &history.applied))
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

    /// What applies after these files, in which a letter is a volume and a space ends a line.
    fn after(files: &[&str]) -> String {
        let mut known = Grants::default();
        for file in files {
            let volumes = |line: &str| String::from_iter(line.chars().flat_map(|it| [' ', it]));
            let lines = file.split(' ').map(|line| format!("granted: shop{}\n", volumes(line)));
            known.update(Grants::of(String::from_iter(lines).as_bytes()));
        }
        let Some(Grant::Only(volumes)) = known.get("shop") else { panic!("{known:?}") };
        volumes.iter().cloned().collect()
    }

    #[test]
    fn a_file_that_has_diverged_can_only_take_volumes_away() {
        assert_eq!(after(&["a", "ab"]), "a");
        assert_eq!(after(&["a", "ab", "ab abc"]), "a");
        assert_eq!(after(&["abc ab", "abc bc"]), "b");
        assert_eq!(after(&["abc ab", "abc bc", "abc ab abd"]), "b");
        assert_eq!(after(&["a ab", "a"]), "a");
        assert_eq!(after(&["a ab a", "a", "a ab"]), "a");
        assert_eq!(after(&["a ab a", "a", "a ab abc"]), "a");
        assert_eq!(after(&["a ab a", "a", "a ac"]), "ac");
        // Once a file agrees again, a further line counts.
        assert_eq!(after(&["a", "ab", "ab a", "ab a ac"]), "ac");
        assert_eq!(after(&["ab a", "ab b", "ab b ", "ab b  b"]), "b");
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
