//! Files whose space is already written, waiting to become segments.

use std::cmp::Reverse;
use std::io;

use super::segment::Name;
use crate::fs::is_out_of_space;
use crate::{File, Fs};

/// The reserve, and enough to even out the bursts in which segments are trimmed.
const MAX_SPARES: usize = 16;
/// A spare grows by at least this much for each sync that it costs.
const STEP_BYTES: u64 = 256 << 10;
/// While votes are coming, this much is freed after one batch in this many.
const SHED_BYTES: u64 = 1 << 20;
const SHED_EVERY: u32 = 32;
const IDLE_SHED_BYTES: u64 = 32 << 20;
const RESERVE: usize = 0;
const NEXT: usize = 1;

pub struct Spare<F> {
    pub name: String,
    pub size_bytes: u64,
    /// Its file, which is held open only while a change of its size awaits a sync.
    unsynced: Option<F>,
}

pub struct Spares<F: Fs> {
    fs: F,
    /// The reserve, and then the others from the largest down.
    files: Vec<Spare<F::File>>,
    reserve_bytes: u64,
    last_number: u64,
    sheds: u32,
    /// Whether their syncs are left to the next commit. See [`unsynced`](Self::unsynced).
    pub defers_syncs: bool,
    /// A spare's name is not durable yet. No spare is written meanwhile, or a crash could bring back
    /// an old name with new contents.
    has_unsynced_names: bool,
}

impl<F: Fs> Spares<F> {
    pub fn open(fs: F, reserve_bytes: u64) -> io::Result<Spares<F>> {
        let (files, last_number, sheds, defers_syncs, has_unsynced_names) = Default::default();
        let mut spares = Spares {
            fs,
            files,
            reserve_bytes,
            last_number,
            sheds,
            defers_syncs,
            has_unsynced_names,
        };
        spares.fs.overwrite_in_place();
        for number in Name::Spare.numbers(&spares.fs)? {
            spares.add(Name::Spare.numbered(number))?;
            spares.last_number = number;
        }
        Ok(spares)
    }

    /// Fills the reserve and has `next_bytes` of the next segment ready, as far as there is room.
    pub fn prepare(&mut self, next_bytes: u64) -> io::Result<()> {
        if !self.has_unsynced_names && self.grow(RESERVE, self.reserve_bytes)? {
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
        self.sync_names()?;
        if self.grow(RESERVE, self.reserve_bytes)? {
            self.grow(NEXT, least_bytes.max(usual_bytes))?;
        }
        let fits = |&i: &usize| self.files.get(i).is_some_and(|s| s.size_bytes >= least_bytes);
        let spare = [NEXT, RESERVE].into_iter().find(fits).map(|i| self.files.remove(i));
        self.arrange();
        Ok(spare)
    }

    /// Takes over files that are no longer needed.
    pub fn recycle(&mut self, spent: Vec<String>) -> io::Result<()> {
        if spent.is_empty() {
            return Ok(());
        }
        for old_name in spent {
            let name = self.new_name();
            self.fs.rename(&old_name, &name)?;
            self.add(name)?;
        }
        self.has_unsynced_names = true;
        if self.defers_syncs { Ok(()) } else { self.sync_names() }
    }

    /// The files that await a sync, and whether the folder does.
    pub fn unsynced(&self) -> (impl Iterator<Item = &F::File>, bool) {
        (self.files.iter().filter_map(|spare| spare.unsynced.as_ref()), self.has_unsynced_names)
    }

    /// All that [`unsynced`](Self::unsynced) named has been synced.
    pub fn on_synced(&mut self) {
        self.files.iter_mut().for_each(|spare| spare.unsynced = None);
        self.has_unsynced_names = false;
    }

    fn sync_names(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.has_unsynced_names) { self.fs.sync_dir() } else { Ok(()) }
    }

    /// Frees a little of what is beyond [`MAX_SPARES`]. When trimming has been held up, all
    /// acceptors have gigabytes to free at once, which would stop the log. If the disk `is_short`
    /// of space, only the reserve and the next segment are kept.
    pub fn shed(&mut self, is_idle: bool, is_short: bool) -> io::Result<()> {
        let kept = if is_short { NEXT + 1 } else { MAX_SPARES };
        self.sheds = self.sheds.wrapping_add(1);
        let mut left_bytes = match is_idle {
            _ if self.has_unsynced_names => return Ok(()),
            true => IDLE_SHED_BYTES,
            false if self.sheds.is_multiple_of(SHED_EVERY) => SHED_BYTES,
            false => return Ok(()),
        };
        while let Some([.., last]) = self.files.get_mut(kept..) {
            if last.size_bytes > left_bytes {
                return last.cut(&self.fs, last.size_bytes - left_bytes, self.defers_syncs);
            }
            left_bytes -= last.size_bytes;
            self.fs.remove(&last.name)?;
            self.files.pop();
        }
        Ok(())
    }

    /// Cuts the next segment down to `bytes`, if it was made for a larger log.
    pub fn cut_next(&mut self, bytes: u64) -> io::Result<()> {
        let bytes = bytes.next_multiple_of(self.fs.page_bytes());
        let may_cut =
            |next: &&mut Spare<_>| next.size_bytes > 2 * bytes && !self.has_unsynced_names;
        let Some(next) = self.files.get_mut(NEXT).filter(may_cut) else {
            return Ok(());
        };
        next.cut(&self.fs, bytes, self.defers_syncs)?;
        self.arrange();
        Ok(())
    }

    /// Has the next [`shed`](Self::shed) free something, however few batches came before it.
    pub fn on_lull(&mut self) {
        self.sheds = SHED_EVERY - 1;
    }

    /// Fails unless the disk takes a write, if there is a spare to try that with.
    pub fn probe(&self) -> io::Result<()> {
        let page_bytes = self.fs.page_bytes();
        let Some(spare) = self.files.iter().find(|it| it.size_bytes >= page_bytes) else {
            return Ok(());
        };
        let file = self.fs.open(&spare.name)?;
        file.overwrite(0, &vec![0; page_bytes as usize])?;
        file.sync()
    }

    pub fn has_reserve(&self) -> bool {
        self.files.first().is_some_and(|reserve| reserve.size_bytes >= self.reserve_bytes)
    }

    /// Whether there are files beyond a whole reserve and the next segment.
    pub fn has_idle_files(&self) -> bool {
        self.has_reserve() && self.files.len() > NEXT + 1
    }

    pub fn surplus_bytes(&self) -> u64 {
        self.files.iter().skip(NEXT).map(|spare| spare.size_bytes).sum()
    }

    fn new_name(&mut self) -> String {
        self.last_number += 1;
        Name::Spare.numbered(self.last_number)
    }

    fn add(&mut self, name: String) -> io::Result<()> {
        // Such a file holds no room for the log.
        if self.fs.is_copied_on_write(&name) {
            return self.fs.remove(&name);
        }
        self.files.push(Spare { size_bytes: self.fs.open(&name)?.size()?, name, unsynced: None });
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
                Ok(_) => self.files.push(Spare { name, size_bytes: 0, unsynced: None }),
                Err(error) if is_out_of_space(&error) => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        self.files[index].grow(&self.fs, size_bytes, self.defers_syncs)
    }
}

impl<F: File> Spare<F> {
    fn on_resized(&mut self, file: F, defers_sync: bool) -> io::Result<()> {
        if !defers_sync {
            file.sync()?;
        }
        (self.size_bytes, self.unsynced) = (file.size()?, defers_sync.then_some(file));
        Ok(())
    }

    fn cut(
        &mut self,
        fs: &impl Fs<File = F>,
        size_bytes: u64,
        defers_sync: bool,
    ) -> io::Result<()> {
        let file = fs.open(&self.name)?;
        file.truncate(size_bytes)?;
        self.on_resized(file, defers_sync)
    }

    fn grow(
        &mut self,
        fs: &impl Fs<File = F>,
        size_bytes: u64,
        defers_sync: bool,
    ) -> io::Result<bool> {
        static ZEROS: [u8; STEP_BYTES as usize] = [0; STEP_BYTES as usize];
        if self.size_bytes >= size_bytes {
            return Ok(true);
        }
        // Only whole pages are written, since a power cut may have left the last one unreadable.
        let (file, page_bytes) = (fs.open(&self.name)?, fs.page_bytes());
        let (start, end) =
            (self.size_bytes / page_bytes * page_bytes, size_bytes.next_multiple_of(page_bytes));
        for offset in (start..end).step_by(ZEROS.len()) {
            let zeros = &ZEROS[..STEP_BYTES.min(end - offset) as usize];
            match file.write_at(offset, zeros) {
                Err(error) if is_out_of_space(&error) => break,
                outcome => outcome?,
            }
        }
        if file.size()? > self.size_bytes {
            self.on_resized(file, defers_sync)?;
        }
        Ok(self.size_bytes >= size_bytes)
    }
}
