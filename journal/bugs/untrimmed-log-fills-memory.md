# untrimmed-log-fills-memory

**How it showed.** While trimming was stopped, an acceptor's memory grew with the log. It passed its stated 128 MiB at about
555,000 slots, after 100 s of small writes.

**Cause.** Each untrimmed slot takes about 190 bytes in two maps, and only the disk's size limited their number.

**Fix.** The vote log reports itself full above 300,000 untrimmed slots, until a sixteenth of them are trimmed. No existing limit
could serve, since all count bytes on disk. A full acceptor refuses ticks too, so the count stops growing.

**Test.** Storage `the_log_is_full_at_300_000_slots_however_large_the_disk_is`, and the fault suite's case of this name.
The case gave up after 270 s, with no verdict, if the log had not yet filled. Beside the other cases it needed all of that, since
batches grow on a busy machine. It now goes on for up to 540 s. Its load, its bound and the number of slots that it demands are unchanged.
An independent review found that as strict. On its advice, a write that fails now ends the case only if the acceptor says that it is full.

**Cost.** With trimming stopped, writes stop after a minute at 5,000 slots a second, or after four idle hours, however large the
disks are. Storing runs of slots would allow a higher limit.
