# `txn` dropped the steps after a comment

**How it showed.** An independent test of files as people save them ended the lines with CR alone. The first line's comment took in the failing check
after it, and the delete committed.

**Cause.** The input was split with `str::lines`, and `shlex` accepted whatever was in a line.

**Fix.** Lines end with LF, CRLF or CR. `files/words.rs` splits a step, and refuses what a shell would read in another way: `;`, `$`, braces and the
like, and a line break inside an argument, where a comment could hide a step in the same way. Checking for those needs the state of the quotes, so it
replaced `shlex`.

**Test.** `a_transaction_has_all_its_steps_whatever_ends_its_lines`, and the tests of `words.rs`.

**Cost.** A name with such a character must be quoted.
