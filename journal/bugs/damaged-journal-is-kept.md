# damaged-journal-is-kept

**How it showed.** A replica returned after the log had been trimmed past it. Its only running peer had one damaged byte in its journal. That
peer rewrote its whole checkpoint 132 times in 30 s and never offered it, and went on reporting the slots beyond the damage as durable.

**Cause.** The damaged segment was kept for the very peer that asked for it. Each question met the damage again and ordered another repair.
A checkpoint is offered only if the slot is absent.

**Fix.** A read that finds damage makes the rest of that segment absent. That is a gap like any other in the journal: the durable slot drops to
it, one checkpoint covers it, and the next question gets that checkpoint. The file stays until then, in case the fault passes. Damage to a
snapshot or the manifest makes the durable slot zero until every file has been rewritten. Meanwhile no files are offered, and further reports
start no second repair.

**Test.** Replica's `a_peer_whose_journal_is_damaged_repairs_it_once_and_then_offers_its_checkpoint`. The planted bug
`journal-damage-stays-durable` takes a part of the fix out.

**Cost.** A replica does not count as a copy while it repairs, which can hold up trimming for as long as one checkpoint takes.
