# `find` inverted a negated class

**How it showed.** An independent test of the commands ran `find -name '[^k]*'`, which printed just the files that find(1) leaves out. `[[:digit:]]`
and `\*` matched nothing.

**Cause.** The `glob` crate has another syntax than fnmatch(3).

**Fix.** `walk/pattern.rs` matches as fnmatch(3) does, and refuses the forms that POSIX leaves open. Calling the C library would need `unsafe`, and
would match bytes or characters according to the locale.

**Test.** The tests of `pattern.rs`.

**Cost.** None.
