//! Software prefetching: hints that load memory into the cache before it is used, so that many
//! cache misses can overlap.

pub const LINE_BYTES: usize = 64;

/// Prefetches a value of up to two cache lines in size, which may straddle three lines.
#[inline]
pub fn fetch<T: ?Sized>(value: &T) {
    let (start, length) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    for offset in [0, length / 2, length.saturating_sub(1)] {
        fetch_line(start.wrapping_add(offset));
    }
}

/// Prefetches `length` bytes from `start`, which need not be a valid address.
#[inline]
pub fn fetch_span<T>(start: *const T, length: usize) {
    let start = start.cast::<u8>();
    let skew = start.addr() % LINE_BYTES;
    for offset in (0..skew + length).step_by(LINE_BYTES) {
        fetch_line(start.wrapping_add(offset).wrapping_sub(skew));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
#[allow(unsafe_code)]
pub fn fetch_line<T>(address: *const T) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: SSE is part of x86-64, and a prefetch of any address has no effect on the program.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
pub fn fetch_line<T>(_address: *const T) {}

/// As [`fetch_line`], for memory that will be used once, and should not displace what is used often.
#[cfg(target_arch = "x86_64")]
#[inline]
#[allow(unsafe_code)]
pub fn fetch_line_once<T>(address: *const T) {
    use std::arch::x86_64::{_MM_HINT_NTA, _mm_prefetch};
    // SAFETY: as for `fetch_line`.
    unsafe { _mm_prefetch::<_MM_HINT_NTA>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
pub fn fetch_line_once<T>(_address: *const T) {}
