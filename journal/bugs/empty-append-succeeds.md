# An append without input passed any guard

**How it showed.** An independent test of suspected wrong answers ran `stream append` with no input. It succeeded with a wrong `--if-end`, and with a
name of 5,000 bytes.

**Cause.** With no record, nothing was sent.

**Fix.** The command asks for the stream's end, and compares it. An empty append would do that too, but would make the stream.

**Test.** `input_is_taken_as_bytes_and_a_guard_holds_for_any_amount_of_it`.

**Cost.** One read.
