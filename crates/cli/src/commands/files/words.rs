//! Splits a step of a transaction into words, as a shell would.
//!
//! Only quotes, backslashes and comments are understood. A shell's other syntax is refused, since
//! taking it for part of a name would run another step than the one that was meant.

use std::str::Chars;

use anyhow::{Context, bail, ensure};

const OPEN_QUOTE: &str = "it has an open quote";

pub fn split(step: &str) -> anyhow::Result<Vec<String>> {
    let (mut words, mut word) = (Vec::new(), None::<String>);
    let mut rest = step.trim_matches(['\r', '\n']).chars();
    while let Some(next) = rest.next() {
        match next {
            ' ' | '\t' => words.extend(word.take()),
            '#' if word.is_none() => rest.try_for_each(check_is_in_line)?,
            '\'' => {
                let (quoted, after) = rest.as_str().split_once('\'').context(OPEN_QUOTE)?;
                word.get_or_insert_default().push_str(quoted);
                rest = after.chars();
            }
            '"' => take_double_quoted(&mut rest, word.get_or_insert_default())?,
            '\\' => match rest.next().context("it ends with a backslash: put it on one line")? {
                '\n' => {}
                escaped => word.get_or_insert_default().push(escaped),
            },
            _ if is_syntax(next, word.is_none(), rest.as_str()) => return Err(unquoted(next)),
            _ => {
                check_is_in_line(next)?;
                word.get_or_insert_default().push(next);
            }
        }
    }
    words.extend(word);
    Ok(words)
}

fn take_double_quoted(rest: &mut Chars<'_>, word: &mut String) -> anyhow::Result<()> {
    loop {
        match rest.next() {
            None => bail!(OPEN_QUOTE),
            Some('"') => return Ok(()),
            Some(syntax @ ('$' | '`')) => return Err(unquoted(syntax)),
            Some('\\') if rest.as_str().starts_with(['$', '`', '"', '\\', '\n']) => {
                word.extend(rest.next().filter(|&escaped| escaped != '\n'));
            }
            Some(plain) => word.push(plain),
        }
    }
}

/// A pattern such as `*.tmp` is not syntax, since a shell leaves one that matches no local file.
fn is_syntax(character: char, begins_word: bool, after: &str) -> bool {
    match character {
        '~' => begins_word,
        '{' => after.split_once('}').is_some_and(|(it, _)| it.contains(',') || it.contains("..")),
        _ => ";&|<>()$`".contains(character),
    }
}

fn unquoted(syntax: char) -> anyhow::Error {
    anyhow::anyhow!("{syntax:?} has a meaning in a shell: put it in single quotes, or leave it out")
}

fn check_is_in_line(character: char) -> anyhow::Result<()> {
    let is_break = character.is_control() || matches!(character, '\u{2028}' | '\u{2029}');
    ensure!(character == '\t' || !is_break, "it holds {character:?}: give each step by itself");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_backslashes_and_comments_are_read_as_in_a_shell() {
        for (step, words) in [
            (" rm\t/v/a#1  # it's $old; \r\n", &["rm", "/v/a#1"][..]),
            (r#"a\ b 'c "$d\' "e\"\$\f"g ''"#, &["a b", r#"c "$d\"#, r#"e"$\fg"#, ""]),
            ("'a\nb;' /v/*.tmp /v/{a} /v/a~", &["a\nb;", "/v/*.tmp", "/v/{a}", "/v/a~"]),
            ("# nothing", &[]),
        ] {
            assert_eq!(split(step).unwrap(), words);
        }
    }

    #[test]
    fn what_a_shell_would_read_in_another_way_is_refused() {
        let syntax = ["a;", "a && b", "a >b", "$A", "\"$A\"", "`a`", "/v/{a,b}", "~/a", "a \\"];
        let broken = ["'a", "\"a", "a\nb", "a # c\rb", "a # c\nb", "a # c\u{2028}b", "a\0"];
        for step in syntax.iter().chain(&broken) {
            assert!(split(step).is_err(), "{step:?}");
        }
    }
}
