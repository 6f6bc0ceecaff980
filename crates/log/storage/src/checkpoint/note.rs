//! A small file that serves only as a check, and so is written in place and never synced. One that
//! is torn, missing or out of date costs that check and nothing else.

use std::io;

use gridlog_protocol::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::frame::{self, Format, Salt};
use crate::fs::{is_out_of_space, is_unreadable};
use crate::{File, Fs};

pub(super) struct Note {
    pub name: &'static str,
    pub format: Format,
}

impl Note {
    /// Replaces the contents. On a full disk they may be lost.
    pub fn write(&self, folder: &impl Fs, contents: &impl Serialize) -> io::Result<()> {
        let file = match folder.open(self.name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => folder.create(self.name),
            opened => opened,
        };
        match file.and_then(|file| file.write_at(0, &self.format.encode(contents))) {
            Err(error) if is_out_of_space(&error) => Ok(()),
            // A part of an unreadable page cannot be written. The next write gets a new file.
            Err(error) if is_unreadable(&error) => folder.remove(self.name),
            outcome => outcome,
        }
    }

    /// The contents, if they can be read.
    pub fn read<T: DeserializeOwned>(&self, folder: &impl Fs) -> io::Result<Option<T>> {
        // The end of longer contents that were written over may follow these.
        let decode = |file: Vec<u8>| {
            let (salt, rest): (Salt, _) = self.format.split(&file).ok()?;
            codec::decode(frame::split(salt, rest).ok()?.0).ok()
        };
        match folder.read_file(self.name) {
            Err(error) if is_unreadable(&error) => Ok(None),
            file => Ok(file?.and_then(decode)),
        }
    }
}
