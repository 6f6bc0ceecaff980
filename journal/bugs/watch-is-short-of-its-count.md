# watch-is-short-of-its-count

## How it showed

Found by reading. `gridlog watch --count N` exited 0 when it got SIGINT or SIGTERM before N changes had come.
A script that waits for a change would go on as if it had been made.

## The cause

A signal was the normal end of every watch.

## The fix

With `--count`, a signal gives status 1. The command still prints where to resume.

## The test

`a_watch_that_is_interrupted_fails_if_it_is_short_of_its_count` in `crates/cli/tests/commands/files.rs`.

## The cost

None.
