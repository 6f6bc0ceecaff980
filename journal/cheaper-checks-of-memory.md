# Cheaper checks of memory

**The problem.** The checks against altered memory [raised the replicas' CPU by 13%](cost-of-format-4.md). Every `stat` read its whole leaf, about 2 KiB, only to sum it.
Every checkpoint made three passes over a partition, and the audit's pass decoded each record and found it again by name.

**The method.** Two builds of the example `measure` ran at the same time on one core of a busy machine, with 3.9 million files, twice. Each had half of the core, so only the ratios mean anything.

| | Before | After |
| --- | --- | --- |
| A `stat` of popular files, µs | 1.26, 1.26 | 1.20, 1.10 |
| A `stat` of any file, µs | 1.43, 1.38 | 1.07, 1.16 |
| `set_attr` of popular files, µs | 4.59, 4.46 | 4.44, 4.53 |
| Encoding a checkpoint, millions of files a second | 5.3, 5.1 | 8.9, 9.6 |
| An audit, millions of files a second | 2.5, 2.5 | 4.2, 3.9 |
| Loading a checkpoint, millions of files a second | 1.6, 1.4 | 1.4, 1.3 |
| Resident bytes a file | 64.6 | 65.3 |

Each row shows one change:

- **Each entry has a check of one byte.** A lookup that finds its name checks only that entry, and prefetches the page's slots and then one cell. A miss still checks the whole leaf, since it relies on what the leaf does not hold.
  Any one wrong bit still shows. A worse fault in the entry escapes the lookup once in 255 times, where it was once in 4 billion, and the next change or audit of that leaf finds it.
  Building a page is dearer, which slows loading by about a tenth.
- **A checkpoint copies runs of cells,** as a list does, and prefetches the next directories and leaves. Its bytes are unchanged.
- **An audit checks that a leaf is well formed,** and that its first and last names lead to it, in place of finding every name. It reads only the size of a file, since the digest covers the rest.

## What was not done

- **A check of two bytes** would share a word with the entry's end, and save one move in each insert. It costs 1.5% more memory.
- **A parity bit in the tag** costs no memory, but it would miss half of all faults of more than one bit.
- **A cheaper write.** A profile of writes alone is flat: after prefetching and `memmove`, no function has 5%. Parsing and resolving a path once more costs under a tenth of a write.
- **One pass for the audit and the first sum** needs another method of `StateMachine`. It would save about a quarter of a checkpoint's CPU.
