//! The reader behind [`decoded`](crate::decoded). The usual library for this replaces half a surrogate
//! pair with U+FFFD, which would make two different names the same.

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, Read};

/// No UTF-8 has this byte.
const NOT_TEXT: u8 = 0xff;

type ByteOrder = fn([u8; 2]) -> u16;

const MARKS: [(&[u8], Encoding); 3] = [
    (b"\xef\xbb\xbf", Encoding::Bytes),
    (b"\xff\xfe", Encoding::Utf16(u16::from_le_bytes)),
    (b"\xfe\xff", Encoding::Utf16(u16::from_be_bytes)),
];

#[derive(Clone, Copy)]
enum Encoding {
    Unknown,
    Bytes,
    Utf16(ByteOrder),
}

pub struct Decoder<R> {
    input: BufReader<R>,
    encoding: Encoding,
    /// The start of a byte-order mark or of a character, whose rest has yet to come.
    undecoded: Vec<u8>,
    decoded: VecDeque<u8>,
}

impl<R: Read> Decoder<R> {
    pub fn new(input: R) -> Self {
        let (input, encoding) = (BufReader::new(input), Encoding::Unknown);
        Decoder { input, encoding, undecoded: Vec::new(), decoded: VecDeque::new() }
    }

    fn decode(&mut self, has_ended: bool) {
        let bytes = &mut self.undecoded;
        match self.encoding {
            Encoding::Bytes => self.decoded.extend(bytes.drain(..)),
            Encoding::Utf16(order) => self.decode_utf16(order, has_ended),
            Encoding::Unknown => {
                let found = MARKS.into_iter().find(|(mark, _)| bytes.starts_with(mark));
                if found.is_some() || has_ended || !MARKS.iter().any(|it| it.0.starts_with(bytes)) {
                    let (mark, encoding) = found.unwrap_or((&[], Encoding::Bytes));
                    bytes.drain(..mark.len());
                    self.encoding = encoding;
                    self.decode(has_ended);
                }
            }
        }
    }

    fn decode_utf16(&mut self, order: ByteOrder, has_ended: bool) {
        let mut units = Vec::from_iter(self.undecoded.as_chunks().0.iter().copied().map(order));
        units.pop_if(|last| !has_ended && (0xd800..0xdc00).contains(last));
        self.undecoded.drain(..2 * units.len());
        for character in char::decode_utf16(units) {
            match character {
                Ok(character) => self.decoded.extend(character.encode_utf8(&mut [0; 4]).bytes()),
                Err(_) => self.decoded.push_back(NOT_TEXT),
            }
        }
        if has_ended {
            self.decoded.extend(self.undecoded.pop().map(|_| NOT_TEXT));
        }
    }
}

impl<R: Read> Read for Decoder<R> {
    fn read(&mut self, to: &mut [u8]) -> io::Result<usize> {
        while self.decoded.is_empty() {
            if let Encoding::Bytes = self.encoding {
                return self.input.read(to);
            }
            let block = self.input.fill_buf()?;
            let length = block.len();
            self.undecoded.extend_from_slice(block);
            self.input.consume(length);
            self.decode(length == 0);
            if length == 0 {
                break;
            }
        }
        self.decoded.read(to)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_outcome_is_the_same_wherever_the_input_is_divided() {
        let cases: [(&[u8], &[u8]); 7] = [
            (b"", b""),
            (b"\xef\xbb", b"\xef\xbb"),
            (b"a\xff\xfe", b"a\xff\xfe"),
            (b"\xef\xbb\xbfa\xfc", b"a\xfc"),
            (b"\xfe\xff\0a\xd8\x3d\xde\0\xff\xfd", "a\u{1f600}\u{fffd}".as_bytes()),
            (b"\xff\xfe\0\xd8a\0\0\xdc\0\xd8", b"\xffa\xff\xff"),
            (b"\xff\xfea\0b", b"a\xff"),
        ];
        for (input, expected) in cases {
            for (start, rest) in (0..=input.len()).map(|at| input.split_at(at)) {
                let mut decoded = Vec::new();
                Decoder::new(start.chain(rest)).read_to_end(&mut decoded).unwrap();
                assert_eq!(decoded, expected, "{start:?} and {rest:?}");
            }
        }
    }
}
