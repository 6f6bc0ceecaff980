# restored-stream-reuses-positions

**Who found it.** It was a documented limit, and an independent check of clients' requests showed it.

**How it showed.** A stream had 3 records at a backup, and a follower read up to 6. The restored cluster took 5 more. The follower resumed, got only the last 2, and had no error. An old `--if-end` could match in the same way.

**Cause.** A position was the count of the records before it, so both clusters gave out the same ones.

**Fix.** From format 5, a stream's first append in a later generation jumps to that generation's first position, as IDs do. The stream remembers its jumps, of which there are at most 31. The position at which the backup ended stands
for the first record after the gap, so readers go on. Any other position in the gap is `beyond_end`. The jump is made by the append and not by the restore, since a stream that was made after the backup needs it too.

**Options.** A generation beside the position in each request would not protect programs that have stored a bare number. A new kind of error would be unreadable to gateways of 0.2.0. Their followers take positions from the page, so they cross the gap.

**Test.** `crates/services/stream/tests/restores.rs`.

**Cost.** Positions have a gap at a restore, and `end - first` is then no count. That weakens the promises D88 and D90, as X29 records. A cluster that 0.2.0 restored makes its jump at the first append after `upgrade finish`. A stream with 2^48 records in one generation would run into the next.
