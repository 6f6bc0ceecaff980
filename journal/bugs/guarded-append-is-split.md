# An append that was promised to be atomic was split

**How it showed.** An independent test of streams gave `stream append --if-end` just under 255 KiB in lines of 128 bytes. The command failed, and had
appended 2,012 of 2,024.

**Cause.** Such a record's length takes a byte more than its newline, so the input did not fit in one batch, and the command sent the full batch.

**Fix.** With `--if-end` nothing is sent until the input has ended or passed 255 KiB. Input within that size is one append, or is refused.

**Test.** `input_is_taken_as_bytes_and_a_guard_holds_for_any_amount_of_it`.

**Cost.** Some input of 253.5 to 255 KiB is refused as `too_large`.
