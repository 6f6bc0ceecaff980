# bases-keep-a-replicas-whole-journal

**Found by** an independent test of the archive.

**How it showed.** Beside an archiver that kept up, one replica had 491 MiB of journal, against a bound of 64.

**Cause.** A hold lasted 32 s after the last page of a base, in case that was still on its way. The next base came sooner, from the same replica.

**Fix.** That part of a hold belongs to the connection, and ends with its next question, which a copier now always asks. Bases take the replicas in turn. One that would only shorten a restore waits until the last hold has been over for as long as it lasted. The script then left 29 to 37 MiB.

**Test.** The replica's `a_hold_for_an_answer_on_its_way_ends_with_the_next_question`.
