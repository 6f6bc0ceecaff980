//! Files whose space is already written, waiting to become segments.

use std::cmp::Reverse;
use std::io;

use super::segment::Name;
use crate::fs::is_out_of_space;
use crate::{File, Fs};

/// The reserve, and enough to even out the bursts in which segments are trimmed.
const MAX_SPARES: usize = 6;
/// A spare grows by at least this much for each sync that it costs.
const STEP_BYTES: u64 = 256 << 10;
const RESERVE: usize = 0;
const NEXT: usize = 1;

pub struct Spare<F> {
    pub name: String,
    pub file: F,
    pub size_bytes: u64,
}

pub struct Spares<F: Fs> {
    fs: F,
    /// The reserve, and then the others from the largest down.
    files: Vec<Spare<F::File>>,
    reserve_bytes: u64,
    last_number: u64,
}

impl<F: Fs> Spares<F> {
    pub fn open(fs: F, reserve_bytes: u64) -> io::Result<Spares<F>> {
        let mut spares = Spares { fs, files: Vec::new(), reserve_bytes, last_number: 0 };
        for number in Name::Spare.numbers(&spares.fs)? {
            let name = Name::Spare.numbered(number);
            spares.add(spares.fs.open(&name)?, name)?;
            spares.last_number = number;
        }
        Ok(spares)
    }

    /// Fills the reserve and has `next_bytes` of the next segment ready, as far as there is room.
    pub fn prepare(&mut self, next_bytes: u64) -> io::Result<()> {
        if self.grow(RESERVE, self.reserve_bytes)? {
            let ready_bytes = self.files.get(NEXT).map_or(0, |next| next.size_bytes);
            if ready_bytes < next_bytes {
                let step_bytes = STEP_BYTES.min(self.reserve_bytes / 4);
                self.grow(NEXT, next_bytes.max(ready_bytes + step_bytes))?;
            }
        }
        Ok(())
    }

    /// A file of `least_bytes`, and of `usual_bytes` if there is room. The reserve goes last.
    pub fn take(
        &mut self,
        least_bytes: u64,
        usual_bytes: u64,
    ) -> io::Result<Option<Spare<F::File>>> {
        if self.grow(RESERVE, self.reserve_bytes)? {
            self.grow(NEXT, least_bytes.max(usual_bytes))?;
        }
        let fits = |&i: &usize| self.files.get(i).is_some_and(|s| s.size_bytes >= least_bytes);
        let spare = [NEXT, RESERVE].into_iter().find(fits).map(|i| self.files.remove(i));
        self.arrange();
        Ok(spare)
    }

    /// Takes over files that are no longer needed, or deletes them if there are enough.
    pub fn recycle(&mut self, spent: Vec<(String, F::File)>) -> io::Result<()> {
        if spent.is_empty() {
            return Ok(());
        }
        for (old_name, file) in spent {
            let name = self.new_name();
            self.fs.rename(&old_name, &name)?;
            self.add(file, name)?;
        }
        for surplus in self.files.drain(self.files.len().min(MAX_SPARES)..) {
            self.fs.remove(&surplus.name)?;
        }
        // Or a crash could bring back an old name with new contents.
        self.fs.sync_dir()
    }

    pub fn has_reserve(&self) -> bool {
        self.files.first().is_some_and(|reserve| reserve.size_bytes >= self.reserve_bytes)
    }

    pub fn surplus_bytes(&self) -> u64 {
        self.files.iter().skip(NEXT).map(|spare| spare.size_bytes).sum()
    }

    fn new_name(&mut self) -> String {
        self.last_number += 1;
        Name::Spare.numbered(self.last_number)
    }

    fn add(&mut self, file: F::File, name: String) -> io::Result<()> {
        self.files.push(Spare { name, size_bytes: file.size()?, file });
        self.arrange();
        Ok(())
    }

    /// The reserve is the smallest that will do, or else the largest.
    fn arrange(&mut self) {
        self.files.sort_by_key(|spare| Reverse(spare.size_bytes));
        if let Some(last) = self.files.iter().rposition(|s| s.size_bytes >= self.reserve_bytes) {
            self.files[..=last].rotate_right(1);
        }
    }

    /// Whether the spare at `index` now has `size_bytes`. It is made if it is missing.
    fn grow(&mut self, index: usize, size_bytes: u64) -> io::Result<bool> {
        if index == self.files.len() {
            let name = self.new_name();
            match self.fs.create(&name) {
                Ok(file) => self.files.push(Spare { name, file, size_bytes: 0 }),
                Err(error) if is_out_of_space(&error) => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        self.files[index].grow(size_bytes)
    }
}

impl<F: File> Spare<F> {
    fn grow(&mut self, size_bytes: u64) -> io::Result<bool> {
        static ZEROS: [u8; STEP_BYTES as usize] = [0; STEP_BYTES as usize];
        if self.size_bytes >= size_bytes {
            return Ok(true);
        }
        for offset in (self.size_bytes..size_bytes).step_by(ZEROS.len()) {
            let zeros = &ZEROS[..STEP_BYTES.min(size_bytes - offset) as usize];
            match self.file.write_at(offset, zeros) {
                Err(error) if is_out_of_space(&error) => break,
                outcome => outcome?,
            }
        }
        if self.file.size()? > self.size_bytes {
            self.file.sync()?;
            self.size_bytes = self.file.size()?;
        }
        Ok(self.size_bytes >= size_bytes)
    }
}
