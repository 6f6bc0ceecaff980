# file-dies-as-a-floor-is-raised

**Found by** an independent test of a suspect.

**How it showed.** What died just after a floor was raised from 0, in the same millisecond of log time, was listed at once.

**Cause.** A row that has been due must stay due, so raising the floor settles all that died up to and including that millisecond.

**Fix.** From format 7, no row is dated before the settled time, so such a row counts as one millisecond younger. The settled time also outlasts a floor of 0, which keeps the rule when the floor changes twice in a millisecond.
Noting a position instead would have needed each row's key wherever its age is judged.

**Test.** `a_floor_holds_from_its_command_on_even_within_one_millisecond`.

**Cost.** One more lookup for each write that queues dead files. It was not measured.
