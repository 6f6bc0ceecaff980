# A write ran after the read that was to find out about it

**How it showed.** An independent test of the commands paused both leaders for 11 s. A `set_attr` ended as `unknown`, with the advice to read. The
read showed the old size, and a second later the write ran.

**Cause.** Giving up on a write fences nothing. It was still in a batcher, and reads do not pass through the leader. The Rust client also went on
sending a write whose future had been dropped.

**Fix.** Every client has `settle`, which closes each session that has a write in doubt. The close is logged, so none of the session's writes runs
after it, and a later read sees all that ran. It first gives new writes another session and waits for the old one's other writes, which the close
would leave in doubt. `gridlog pipe` has the operation too. A single command settles in the second that it already spent on closing its session, and
says whether the write can still run. A dropped Rust write times out at once.

The other design was an error that repeats its write under the same number. That gives the answer itself, but it must keep the session's floor down
for as long as anybody holds the error, it makes a write run that its caller has given up on, and a cancelled call has no error to hold. Closing the
session unasked would not tell the caller when a read is safe.

**Test.** `session/settling.rs`, `a_write_that_is_dropped_leaves_the_window_at_once`, "settling closes the session of a write in doubt" in
`clients/cases/calls.json`, and the fault case of this name.

**Cost.** A settle takes a trip through the log, and the next write opens a session. While the log takes no writes, nothing can settle one.
