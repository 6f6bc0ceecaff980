# invalid-gives-no-reason

**Found by** a trial of 0.3.0 through its manual. Ten different mistakes all gave `invalid`, with no reason.

**Cause.** A stored result is only that word. The commands guessed the usual causes from the operation, and the gateway did not.

**Fix.** `Op::why_invalid` names the cause, and the commands, `pipe` and the gateway all use it. A reason in the result would have needed a new format, and an answer that clients of 0.3.0 cannot read.

**Left.** A `set_attr` with both data and extended attributes has two causes that depend on the entry, and both are named. Rust's `Error` is a small value, so its callers ask `explain` for the text.

**Test.** `each_mistake_is_named`, and the Python client's `test_invalid_says_what_was_wrong`.
