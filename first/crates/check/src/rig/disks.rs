//! What can happen to the data folder of a node that is not running.

use std::path::{Path, PathBuf};
use std::{fs, io};

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

const DAMAGE_BYTES: usize = 24;

pub fn wipe(folder: &Path) -> io::Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir(folder)
}

/// Makes `to` the same as `from`.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    wipe(to)?;
    for entry in fs::read_dir(from)? {
        let (from, to) = entry.map(|entry| (entry.path(), to.join(entry.file_name())))?;
        if from.is_dir() { copy(&from, &to)? } else { fs::copy(from, to).map(drop)? }
    }
    Ok(())
}

/// Garbles a few bytes in each of up to `most_files` files, and returns where.
///
/// It spares the identity file, without which a node rightly refuses the folder.
pub fn damage(folder: &Path, most_files: usize, rng: &mut impl Rng) -> io::Result<Vec<String>> {
    let mut files = files_in(folder)?;
    files
        .retain(|file| !file.ends_with("identity") && file.metadata().is_ok_and(|it| it.len() > 0));
    let mut places = Vec::new();
    for file in files.choose_multiple(rng, most_files) {
        let mut bytes = fs::read(file)?;
        // Zeroes are most likely room that is not used yet.
        let used_bytes = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        let Some(start) = (0..used_bytes).choose(rng) else { continue };
        bytes[start..].iter_mut().take(DAMAGE_BYTES).for_each(|byte| *byte ^= 0x5a);
        fs::write(file, bytes)?;
        let name = file.strip_prefix(folder).unwrap_or(file).display();
        places.push(format!("{name} at byte {start} of {used_bytes}"));
    }
    Ok(places)
}

fn files_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() { files.extend(files_in(&path)?) } else { files.push(path) }
    }
    files.sort();
    Ok(files)
}
