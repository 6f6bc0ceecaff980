//! Checks a page of a listing in one pass, without allocating.

use gridlog_metadata::api::{Answer, Attributes, Kind, Outcome};
use gridlog_protocol::codec;

use crate::namespace::{FileSeed, Files, Names, SIZE_BITS};

/// What can be said of a loaded file's attributes whoever has written to it.
#[inline]
pub fn check_attributes(file: FileSeed, seen: &Attributes) -> Result<(), &'static str> {
    if seen.kind != Kind::File || seen.owner != file.owner() {
        Err("these are another file's attributes")
    } else if seen.size >> SIZE_BITS != 0 || seen.mode != file.mode_with(seen.size) {
        Err("nobody wrote this size with this mode")
    } else if seen.version == 0 || seen.version == 1 && seen.size != file.first_size() {
        Err("the size changed and the version did not")
    } else {
        Ok(())
    }
}

pub struct PageChecker {
    /// What an encoded page has before its number of entries.
    header: Vec<u8>,
    limit: u32,
    expected: Vec<u8>,
    after: Vec<u8>,
}

impl PageChecker {
    pub fn new(limit: u32) -> PageChecker {
        let empty: Outcome = Ok(Answer::Page { entries: Vec::new(), more: false });
        let mut header = codec::encode(&empty);
        header.truncate(header.len() - codec::encode(&(0u32, false)).len());
        PageChecker { header, limit, expected: Vec::new(), after: Vec::new() }
    }

    /// The page was asked for after the loaded file before `first`. It must be in order, and hold
    /// every loaded file in its range. Any other entry must be one that some run made.
    pub fn check(
        &mut self,
        names: &Names,
        files: Files,
        first: u64,
        result: &[u8],
    ) -> Result<u32, &'static str> {
        let mut rest = result.strip_prefix(&self.header[..]).ok_or("it is not a page")?;
        let entries: u32 = take(&mut rest)?;
        self.after.clear();
        if first > 0 {
            files.push_name(first - 1, names, &mut self.after);
        }
        let expect = |file, name: &mut Vec<u8>| {
            name.clear();
            (file < files.count).then(|| files.push_name(file, names, name))
        };
        let (mut previous, mut next) = (&self.after[..], first);
        let mut awaited = expect(next, &mut self.expected);
        for _ in 0..entries {
            let (name, attributes): (&[u8], Attributes) = take(&mut rest)?;
            if name <= previous {
                return Err("its entries are out of order");
            }
            previous = name;
            if !names.is_made(name) {
                let file = awaited.filter(|_| name == self.expected);
                check_attributes(file.ok_or("it skips a file, or invents one")?, &attributes)?;
                next += 1;
                awaited = expect(next, &mut self.expected);
            }
        }
        let more: bool = take(&mut rest)?;
        if awaited.is_some() && (!more || previous > &self.expected[..]) {
            Err("it leaves out a file")
        } else if entries > self.limit || more && entries < self.limit {
            Err("it has the wrong number of entries")
        } else {
            Ok(entries)
        }
    }
}

#[inline]
fn take<'a, T: serde::Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, &'static str> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| "it does not decode")?;
    *bytes = rest;
    Ok(value)
}
