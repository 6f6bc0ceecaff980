# The pipe said that nothing was done of a write that had run

**How it showed.** A write with `client` and `seq` ran. Repeated during an outage, it was answered `unavailable`, "and
nothing was done". A script that believed this could make the write again under a new number.

**Cause.** The library's definite failures speak for one call. The pipe passed them on, and its help said that the write
had then not happened.

**Fix.** The pipe cannot know whether a line is a repeat. So for a write with an identity it answers `unknown` in place
of `unavailable` and `overloaded`, and gives the cause in the message. The Go and Python clients own their numbers, and
already remember whether an earlier attempt is in doubt.

**Test.** `a_repeat_in_an_outage_is_not_told_that_nothing_was_done`.

**Cost.** The first attempt at such a write is also told `unknown`. The script must repeat it to learn the outcome.
