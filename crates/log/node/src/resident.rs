//! How much memory this process has.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

/// Kept open, so that it can be read even when connections have taken every file descriptor.
static STATM: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());

/// The process's resident size, or zero if the system does not say.
pub fn resident_bytes() -> u64 {
    resident_pages().unwrap_or(0) * rustix::param::page_size() as u64
}

fn resident_pages() -> Option<u64> {
    let mut text = [0; 128];
    let length = STATM.as_ref()?.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()
}
