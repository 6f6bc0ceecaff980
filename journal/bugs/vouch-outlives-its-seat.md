# A vouched process is believed after it has been replaced

**How it showed.** An independent review of [the fence](replaced-host-wakes.md) found it. An operator vouched for a restarted acceptor, truthfully, while it was cut off. It was then
replaced, and its successor helped to choose a write. The old process and one peer then won an election that did not find that write.

**Cause.** An election stopped believing a *voter* once it knew of a later name for that seat. It believed a *vouched* process whatever it knew.

**Fix.** `gridlog vouch` now records the latest name of the seat that the acceptor knows of, from its disk, its membership and the candidates' probes. A candidate that knows of a later
name counts the process as merely restarted. A `Prepare` that counted the process as vouched extends the word to the name that it gives, so an election that stops half way does not undo it.
The rule only withdraws trust. `trust_disks` is unchanged, since it is a word for all time.

**Test.** The script `a_vouched_process_is_not_believed_once_another_has_taken_its_seat`, with the planted bug `vouch-covers-later-processes`. Two more scripts in `replaced.rs` show that a true word still ends an outage.

**Cost.** If the acceptor missed the election that named its last process, and no candidate has probed it since, the operator must vouch a second time. `Probe`, `Prepare` and the report each have a new field.
