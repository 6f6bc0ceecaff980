# restore-hides-a-followers-loss

**Found by** an independent test of the clients.

**How it showed.** A stream was made after a backup, and a follower read its records. After the restore the follower got `not_found`, which does not tell it that what it has acted on is gone. After the next append it got `beyond_end`.

**Cause.** `Store::follow` and `Store::answer` look for the stream before they compare the position with its end.

**Open.** No fix has been tried. The next step is to give `beyond_end` for a position above the end of an absent or deleted stream.

**Test.** The fault case of this name is expected to fail.
