# `stream append` took records for UTF-16

**How it showed.** An independent test of streams began its input with the bytes FF FE. Its 1,000 lines became one record of other characters.

**Cause.** Records went through the decoder for typed files. That also waited for a third byte, so a first line of one byte could hang
(`append-waits-for-a-third-byte`).

**Fix.** Input is not decoded. A UTF-8 byte-order mark is still removed, as the manual says. One of UTF-16 gets a warning.

**Test.** `input_is_taken_as_bytes_and_a_guard_holds_for_any_amount_of_it`.

**Cost.** Text in UTF-16 must be converted first.
