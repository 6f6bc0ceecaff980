//! A [`File`] as a standard stream. Neither direction buffers.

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

pub struct Writer<'a, F> {
    pub file: &'a F,
    pub offset: u64,
}

impl<F: File> io::Write for Writer<'_, F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write_at(self.offset, bytes)?;
        self.offset += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
