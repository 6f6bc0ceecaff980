# forged-version-overflows

**How it showed.** By reading the code. A forged vote may say that an entry has version 2^64 - 1. A `set_attr` that was judged from that vote then panicked in a build with overflow checks,
on every replica of the participants and at every replay. Release builds have no such checks, and were not affected.

**Cause.** The rule for `set_attr` added one to the version before it capped it. A stored version is below 2^53, but in a transaction the rule runs on what a vote says.

**Fix.** The sum now wraps in every build, as it always has in a release build. That gives version 0, which each partition that would store the entry refuses with `invalid`.
Saturating, or calling such a vote malformed, would have changed the result of a journal that already has one.
The rule for `set_directory` has the same sum, but runs only if the version equals the command's `if_version`, which is checked to be below 2^53.

**Test.** Metadata's `a_vote_that_gives_an_entry_the_highest_version_is_refused`.

**Cost.** None. No result of a release build changes.
