# spoiled-file-displaces-a-good-one

**Who found it.** An independent test of rollbacks.

**How it showed.** A file had been overwritten with rubbish, and then replaced with a good copy. Its old data could not return, and the rollback put the rubbish at the path and the copy in the trash.

**Cause.** The two were exchanged as soon as the old ID was at hand. Its data was looked at later.

**Fix.** The old file gets its old data in staging. Only then does one guarded move replace the successor. Otherwise it goes back to the trash.

**Test.** `a_spoiled_file_does_not_displace_a_good_copy`, and the random histories.

**Cost.** The spoiled file gets a new term in the trash. A replaced file now takes two writes, and took three.
