//! Reading from a disk that gives `EIO`. The fault may pass, and it may touch only a page or two.

use std::io;
use std::ops::Range;

use super::{File, is_unreadable, unreadable};

/// How often the pages that failed are tried again, after a pause. All of them share each pause.
const RETRIES: u32 = 4;

/// A [`File`] as a standard reader that [retries](read_with_retries). It does not buffer.
pub struct RetryingReader<'a, F> {
    pub file: &'a F,
    pub offset: u64,
}

impl<F: File> io::Read for RetryingReader<'_, F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = read_with_retries(self.file, self.offset, buffer)?;
        self.offset += read as u64;
        Ok(read)
    }
}

/// Reads as [`File::read_at`] does, but stops before the first page that stays unreadable. The
/// error is `EIO` only if that leaves nothing.
pub fn read_with_retries(file: &impl File, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
    let (read, bad) = read_around_errors(file, offset, buffer)?;
    match bad.first().map(|page| (page.start - offset) as usize) {
        Some(0) => Err(unreadable()),
        readable => Ok(readable.unwrap_or(read)),
    }
}

/// Reads as [`File::read_at`] does. After `EIO` it reads a page at a time, and gives zeros for each
/// page that stays unreadable. It also says where in the file those lie, in order.
pub fn read_around_errors(
    file: &impl File,
    offset: u64,
    buffer: &mut [u8],
) -> io::Result<(usize, Vec<Range<u64>>)> {
    match file.read_at(offset, buffer) {
        Err(error) if is_unreadable(&error) => {}
        outcome => return Ok((outcome?, Vec::new())),
    }
    let (page_bytes, end) = (file.page_bytes(), file.size()?.min(offset + buffer.len() as u64));
    let page = |n: u64| (n * page_bytes).max(offset)..((n + 1) * page_bytes).min(end);
    let pages = (offset / page_bytes..end.div_ceil(page_bytes)).map(page);
    let mut bad: Vec<_> = pages.filter(|page| !page.is_empty()).collect();
    for retry in 0..=RETRIES {
        if retry > 0 && !bad.is_empty() {
            file.pause_before_retry();
        }
        for page in std::mem::take(&mut bad) {
            let part = &mut buffer[(page.start - offset) as usize..(page.end - offset) as usize];
            match file.read_at(page.start, part) {
                Err(error) if is_unreadable(&error) => {
                    part.fill(0);
                    bad.push(page);
                }
                outcome => _ = outcome?,
            }
        }
    }
    Ok((end.saturating_sub(offset) as usize, bad))
}
