//! The lines of `ca.pem`. Each is understood or refused, since one that was passed over could leave a
//! stolen key working. `clients/cases/revocations.json` has the examples for every language.

use std::collections::BTreeSet;

pub(super) const REVOKED: &str = "revoked";
pub(super) const GRANTED: &str = "granted";

const BEGIN: &str = "-----BEGIN CERTIFICATE-----";
const END: &str = "-----END CERTIFICATE-----";
/// How the lines begin with which `openssl` describes a certificate. Indented ones may follow.
const DESCRIPTIONS: [&str; 4] = ["Certificate:", "Bag Attributes", "subject=", "issuer="];
const COMMENT_MARKS: [char; 2] = ['#', ';'];
const QUOTES: [char; 4] = ['"', '\'', '“', '”'];

/// A line that may not do what it was typed for.
#[derive(Debug, thiserror::Error)]
#[error("line {number} {fault}")]
pub struct BadLine {
    pub number: usize,
    fault: &'static str,
}

pub(super) fn check(pem: &[u8]) -> Result<(), BadLine> {
    let (mut is_inside, mut is_described) = (false, false);
    for (number, line) in gridlog_text::numbered_lines(&String::from_utf8_lossy(pem)) {
        let line = line.trim_end();
        is_described = DESCRIPTIONS.iter().any(|it| line.starts_with(it))
            || is_described && (line.is_empty() || line.starts_with([' ', '\t']));
        if [BEGIN, END].contains(&line) {
            is_inside = line == BEGIN;
        } else if let Some(fault) = fault_of(line.trim_start(), is_inside, is_described) {
            return Err(BadLine { number, fault });
        }
    }
    Ok(())
}

fn fault_of(line: &str, is_inside: bool, is_described: bool) -> Option<&'static str> {
    let (bare, is_comment) = (line.trim_start_matches(['#', ' ', '\t']), line.starts_with('#'));
    let has_marker = line.contains("-----BEGIN") || line.contains("-----END");
    if has_marker && !(is_comment && [BEGIN, END].contains(&bare)) {
        Some("has a PEM marker that is not a certificate's, or is not alone on its line")
    } else if has_later_label(bare) {
        Some("has `revoked:` or `granted:` after other text; begin a new line there")
    } else if is_inside {
        let is_base64 = line.chars().all(|it| it.is_ascii_alphanumeric() || "+/= \t".contains(it));
        (!is_base64).then_some("is inside a certificate; move it below the END line")
    } else if let Some(text) = after_label(line, REVOKED) {
        (!is_list_of_names(text)).then_some(
            "is not a list of names; write `revoked: NAME, NAME`, with an unusual name in quotes",
        )
    } else {
        let is_grant = after_label(line, GRANTED).is_some_and(|text| !text.is_empty());
        (!(line.is_empty() || is_comment || is_described || is_grant))
            .then_some("is not understood; write `revoked: NAME`, or begin a comment with #")
    }
}

/// That happens when a line is appended to a file that has no last newline.
fn has_later_label(line: &str) -> bool {
    let line = line.to_ascii_lowercase();
    line.match_indices(':').any(|(colon, _)| {
        let before = |label| line[..colon].trim_end().strip_suffix(label);
        before(REVOKED).or(before(GRANTED)).is_some_and(|it| !it.is_empty())
            && colon + 1 < line.len()
    })
}

fn is_list_of_names(text: &str) -> bool {
    let is_name = |word: &str| is_plain(word) || unquoted(word).is_some();
    listed(text).next().is_some() && listed(text).all(is_name) || unquoted(text.trim()).is_some()
}

/// Whether `word` looks like a name, and not like a file or a piece of a sentence.
pub(super) fn is_plain(word: &str) -> bool {
    word.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it))
        && !word.ends_with('.')
        && !word.ends_with(".pem")
}

fn unquoted(word: &str) -> Option<&str> {
    let name = word.strip_prefix(QUOTES)?.strip_suffix(QUOTES)?;
    (!name.is_empty() && !name.contains(QUOTES)).then_some(name)
}

/// The words between commas, up to any comment.
fn listed(text: &str) -> impl Iterator<Item = &str> {
    before_comment(text).split(',').map(str::trim).filter(|word| !word.is_empty())
}

fn before_comment(text: &str) -> &str {
    text.split(COMMENT_MARKS).next().unwrap_or_default()
}

/// A name or a volume on a `granted:` line.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Word<'a> {
    /// It is meant as it stands.
    Quoted(&'a str),
    /// It may be percent-encoded.
    Bare(&'a str),
}

/// The words of each `granted:` line. Spaces or commas separate them, and quotes and comments are as on
/// a `revoked:` line.
pub(super) fn granted_words(pem: &str) -> impl Iterator<Item = Vec<Word<'_>>> {
    let is_separator = |it: char| it.is_whitespace() || it == ',';
    labelled(pem, GRANTED).map(move |mut rest| {
        Vec::from_iter(std::iter::from_fn(|| {
            rest = rest.trim_start_matches(is_separator);
            if let Some((word, after)) =
                rest.strip_prefix(QUOTES).and_then(|it| it.split_once(QUOTES))
            {
                rest = after;
                return Some(Word::Quoted(word));
            }
            let word =
                before_comment(rest).split(is_separator).next().filter(|it| !it.is_empty())?;
            rest = &rest[word.len()..];
            Some(Word::Bare(word))
        }))
    })
}

/// Whether a revoked name is a single one, and not the whole text of a line with a list, quotes or a comment.
pub(super) fn is_single_name(name: &str) -> bool {
    !name.contains(QUOTES) && listed(name).eq([name])
}

fn after_label<'a>(line: &'a str, label: &str) -> Option<&'a str> {
    let (found, text) = line.split_once(':')?;
    found.trim().eq_ignore_ascii_case(label).then_some(text)
}

/// What follows `label` and a colon, on each line that begins so.
pub(super) fn labelled<'a>(pem: &'a str, label: &str) -> impl Iterator<Item = &'a str> {
    gridlog_text::numbered_lines(pem).filter_map(move |(_, line)| after_label(line, label))
}

/// A line that was typed may have capitals, quotes, a comment or several names. Each of those names
/// counts as well as the whole, which may be an unusual name itself.
pub(super) fn revoked_names(pem: &[u8]) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    for text in labelled(&String::from_utf8_lossy(pem), REVOKED).map(str::trim) {
        let words =
            listed(text).map(|it| it.trim_matches(QUOTES)).chain([text]).chain(unquoted(text));
        names.extend(words.filter(|it| !it.is_empty()).map(String::from));
    }
    names
}

/// The revoked names that are not in quotes. Quotes say that a name is meant as it stands.
pub(super) fn unquoted_names(pem: &[u8]) -> BTreeSet<String> {
    let text = String::from_utf8_lossy(pem);
    let lists = labelled(&text, REVOKED).filter(|it| unquoted(it.trim()).is_none());
    lists.flat_map(listed).filter(|it| is_plain(it)).map(String::from).collect()
}

/// The line that revokes `name`, if any can.
pub(super) fn revoking(name: &str) -> Option<String> {
    let revokes = |line: &String| {
        check(line.as_bytes()).is_ok() && revoked_names(line.as_bytes()).contains(name)
    };
    let lines = [format!("{REVOKED}: {name}"), format!("{REVOKED}: \"{name}\"")];
    lines.into_iter().find(revokes).filter(|_| !name.contains(char::is_control))
}
