# exchange-of-a-spread-directory-fails

**Found by** an independent test of the namespace.

**How it showed.** A directory with 300 split directories was exchanged with one in another volume. The answer was `cross_volume`, though a rename of it worked. A rename that replaced a directory in a volume with a trash failed in the same way.

**Cause.** A compound write had to state everything in its first votes, and put at most 64 KiB of routes there.

**Fix.** From format 5 on, the tally asks each home for its routes in a later vote, as for a plain rename. Only the other home is sent them.

**Tests.** The first two in `one_tree/large_votes.rs`.

**Cost.** One more trip through the log for each home whose routes add over 4 KiB of memory.
