# import-resumes-over-nothing

## How it showed

A quota stopped an import. The operator moved the half-imported directory aside, lifted the quota and ran the
same command. It exited 0 with 50,573 of 200,200 entries in place.

## The cause

`LISTING.progress` said how far the earlier run had come, and nothing asked the namespace whether those
entries were still there.

## The fix

The file is gone, and so is `LISTING.dropped`. Every run sends every entry, and the service skips those that
exist. Comparing counts of names would not have been sound, since other writes can refill a count.

## The test

`a_second_run_makes_what_has_gone_since_the_first` in `crates/cli/tests/commands/import.rs`. Two older tests
no longer look for the files, or for a run that reads less than the whole listing. They check the same names
and drops as before.

## The cost

A second run reads the whole listing, and compares each entry that exists with one read. On a busy machine, a
million entries took 0.6 s the first time and 3.6 s the second. It also brings back listed entries that were
deleted or renamed on purpose in between.
