//! A [`File`] as a standard reader. It does not buffer.

use std::io;

use super::File;

pub struct Reader<'a, F> {
    pub file: &'a F,
    pub offset: u64,
}

impl<F: File> io::Read for Reader<'_, F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.file.read_at(self.offset, buffer)?;
        self.offset += read as u64;
        Ok(read)
    }
}
