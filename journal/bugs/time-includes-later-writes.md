# time-includes-later-writes

**Found by** an independent test that tried other projects' reported faults on the archive.

**How it showed.** A script noted the time and then deleted a file. For about half of the files, that time gave a state without the file.

**Cause.** Stamps are whole milliseconds, and `--at` included every slot of the time's own millisecond.

**Fix.** It leaves those slots out. People ask for the state before a mistake, so the earlier side is the safe one. Stamps in microseconds would have needed a new format, and would not have helped old archives.

**Test.** `a_time_is_the_last_slot_of_an_earlier_millisecond_and_is_never_in_a_gap`. It replaces a test that asserted the old rule.

**Cost.** A write from the same millisecond, just before the time, is left out too.
