//! Makes names safe to print.
//!
//! A name may hold any character but `/` and NUL. Printed as it is, it could forge a line for a
//! script or send commands to a terminal. The escapes are `\\`, `\n`, `\t` and `\xHH`, which
//! bash's `printf %b` undoes.

use std::fmt::Write;

/// For a name that is the last thing on its line. Spaces are kept, except at either end.
pub fn line(name: impl AsRef<[u8]>) -> String {
    let name = name.as_ref();
    escape(name, |offset| offset == 0 || offset + 1 == name.len())
}

/// For a name among other fields that are separated by spaces.
pub fn word(name: impl AsRef<[u8]>) -> String {
    escape(name.as_ref(), |_| true)
}

fn escape(name: &[u8], escapes_space_at: impl Fn(usize) -> bool) -> String {
    let (mut text, mut start) = (String::with_capacity(name.len()), 0);
    for chunk in name.utf8_chunks() {
        for (offset, character) in chunk.valid().char_indices() {
            match character {
                '\\' => text.push_str(r"\\"),
                '\n' => text.push_str(r"\n"),
                '\t' => text.push_str(r"\t"),
                ' ' if !escapes_space_at(start + offset) => text.push(' '),
                _ if is_misleading(character) => {
                    push_hex(&mut text, character.encode_utf8(&mut [0; 4]).as_bytes());
                }
                _ => text.push(character),
            }
        }
        push_hex(&mut text, chunk.invalid());
        start += chunk.valid().len() + chunk.invalid().len();
    }
    text
}

/// Some languages split lines and fields at any Unicode white space, and the direction overrides
/// make a terminal show a line in another order.
fn is_misleading(character: char) -> bool {
    let overrides_direction =
        matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    character.is_control() || character.is_whitespace() || overrides_direction
}

fn push_hex(text: &mut String, bytes: &[u8]) {
    for byte in bytes {
        write!(text, r"\x{byte:02x}").expect("writing to a string cannot fail");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_could_mislead_is_escaped() {
        assert_eq!(line("l'été à 東京"), "l'été à 東京");
        assert_eq!(line(" a b "), r"\x20a b\x20");
        assert_eq!(word("a b"), r"a\x20b");
        assert_eq!(line("a\n\t\r\x1b\\n\u{2028}"), r"a\n\t\x0d\x1b\\n\xe2\x80\xa8");
        assert_eq!(line(b"a\xff b "), r"a\xff b\x20");
    }
}
