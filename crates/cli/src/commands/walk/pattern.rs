//! The patterns of fnmatch(3), as find(1) uses them. A form that POSIX leaves open is refused.

use std::ops::RangeInclusive;
use std::str::{Chars, FromStr};

#[derive(Clone)]
pub struct Pattern(Vec<Part>);

#[derive(Clone)]
enum Part {
    Star,
    /// One character. `?` is the negation of no members.
    Set {
        is_negated: bool,
        members: Vec<Member>,
    },
}

#[derive(Clone)]
enum Member {
    Range(RangeInclusive<char>),
    Class(fn(char) -> bool),
}

impl Pattern {
    pub fn matches(&self, name: &str) -> bool {
        let (mut parts, mut rest) = (self.0.iter(), name.chars());
        // Where to go on from if the latest star has to take one more character.
        let mut after_star = None;
        loop {
            let is_match = match parts.next() {
                None if rest.as_str().is_empty() => return true,
                None => false,
                Some(Part::Star) => {
                    after_star = Some((parts.clone(), rest.clone()));
                    true
                }
                Some(Part::Set { is_negated, members }) => rest.next().is_some_and(|next| {
                    members.iter().any(|member| member.contains(next)) != *is_negated
                }),
            };
            if !is_match {
                let Some((later_parts, later)) = &mut after_star else { return false };
                if later.next().is_none() {
                    return false;
                }
                (parts, rest) = (later_parts.clone(), later.clone());
            }
        }
    }
}

impl Member {
    fn contains(&self, character: char) -> bool {
        match self {
            Member::Range(range) => range.contains(&character),
            Member::Class(contains) => contains(character),
        }
    }
}

impl FromStr for Pattern {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Pattern, &'static str> {
        let (mut parts, mut rest) = (Vec::new(), text.chars());
        while let Some(next) = rest.next() {
            parts.push(match next {
                '*' => Part::Star,
                '?' => Part::Set { is_negated: true, members: Vec::new() },
                '[' => take_set(&mut rest)?,
                _ => {
                    let only = unescaped(next, &mut rest)?;
                    Part::Set { is_negated: false, members: vec![Member::Range(only..=only)] }
                }
            });
        }
        Ok(Pattern(parts))
    }
}

fn unescaped(first: char, rest: &mut Chars<'_>) -> Result<char, &'static str> {
    if first == '\\' { rest.next().ok_or("it ends with a backslash") } else { Ok(first) }
}

/// Takes what follows a `[`, with its `]`.
fn take_set(rest: &mut Chars<'_>) -> Result<Part, &'static str> {
    const OPEN: &str = r"a `[` has no `]`; write `\[` for the character itself";
    let (is_negated, mut members) = (rest.as_str().starts_with(['!', '^']), Vec::new());
    if is_negated {
        rest.next();
    }
    loop {
        match rest.next().ok_or(OPEN)? {
            ']' if !members.is_empty() => return Ok(Part::Set { is_negated, members }),
            '[' if rest.as_str().starts_with([':', '.', '=']) => members.push(take_class(rest)?),
            next => {
                let first = unescaped(next, rest)?;
                let is_range = rest.as_str().starts_with('-') && !rest.as_str().starts_with("-]");
                let last =
                    if is_range { unescaped(rest.nth(1).ok_or(OPEN)?, rest)? } else { first };
                if last < first {
                    return Err("a range ends before it begins");
                }
                members.push(Member::Range(first..=last));
            }
        }
    }
}

/// Takes what follows the `[` of a class such as `[:digit:]`.
fn take_class(rest: &mut Chars<'_>) -> Result<Member, &'static str> {
    const UNKNOWN: &str = "that is not a class such as [[:digit:]]";
    let (name, after) = rest.as_str().split_once(":]").ok_or(UNKNOWN)?;
    *rest = after.chars();
    Ok(Member::Class(match name {
        ":alnum" => char::is_alphanumeric,
        ":alpha" => char::is_alphabetic,
        ":blank" => |it| it == ' ' || it == '\t',
        ":cntrl" => char::is_control,
        ":digit" => |it| it.is_ascii_digit(),
        ":graph" => is_visible,
        ":lower" => char::is_lowercase,
        ":print" => |it| !it.is_control(),
        ":punct" => |it| is_visible(it) && !it.is_alphanumeric(),
        ":space" => char::is_whitespace,
        ":upper" => char::is_uppercase,
        ":xdigit" => |it| it.is_ascii_hexdigit(),
        _ => return Err(UNKNOWN),
    }))
}

fn is_visible(character: char) -> bool {
    !character.is_control() && !character.is_whitespace()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_matches_what_it_does_in_find() {
        let names = ["keep", "old", "7up", "a*", "ab", ".a.b", "]", "-", "é", "^"];
        for (pattern, wanted) in [
            ("[^k]??", "old 7up"),
            ("[!k]??", "old 7up"),
            ("[[:digit:]]*", "7up"),
            ("[![:alpha:][:punct:]]*", "7up"),
            (r"a\*", "a*"),
            ("**a**b", "ab .a.b"),
            ("*e*p", "keep"),
            ("?", "] - é ^"),
            ("[]-]", "] -"),
            (r"[\]^]", "] ^"),
            ("[j-o]*", "keep old"),
            ("", ""),
        ] {
            let parsed: Pattern = pattern.parse().unwrap();
            let found = Vec::from_iter(names.into_iter().filter(|it| parsed.matches(it)));
            assert_eq!(found.join(" "), wanted, "{pattern}");
        }
    }

    #[test]
    fn a_form_with_no_certain_meaning_is_refused() {
        for pattern in ["[a", "[]", "a\\", "[z-a]", "[[:word:]]", "[[=a=]]", "[[.a.]]"] {
            assert!(pattern.parse::<Pattern>().is_err(), "{pattern}");
        }
    }
}
