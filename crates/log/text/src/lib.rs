//! Decodes the text that people type and save: UTF-8, or UTF-16 with a byte-order mark.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

/// Removes a byte-order mark, and converts UTF-16 to UTF-8. Other bytes pass through unchecked.
pub fn decoded(input: impl Read) -> impl Read {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input)
}

/// Reads a whole text file. If it has another encoding, the error names the first line that shows it.
pub fn read(path: impl AsRef<Path>) -> io::Result<String> {
    let mut bytes = Vec::new();
    decoded(File::open(path)?).read_to_end(&mut bytes)?;
    // UTF-16 without a byte-order mark is often valid UTF-8, in which every other byte is NUL.
    let is_text = |line: &[u8]| str::from_utf8(line).is_ok_and(|line| !line.contains('\0'));
    match bytes.split(|&byte| byte == b'\n').position(|line| !is_text(line)) {
        None => String::from_utf8(bytes).map_err(io::Error::other),
        Some(index) => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("line {} is not UTF-8 text; save the file as UTF-8", index + 1),
        )),
    }
}

/// The lines, with their numbers from 1. A line ends with LF, CRLF or CR.
pub fn numbered_lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    (1..).zip(text.lines().flat_map(|line| line.split('\r')))
}
