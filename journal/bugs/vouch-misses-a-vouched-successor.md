# vouch-misses-a-vouched-successor

**Who found it.** It was the known exception to [vouch-believes-a-replaced-machine](vouch-believes-a-replaced-machine.md). An independent test showed it on real processes.

**How it showed.** After a power cut, acceptor A's folder was copied to a new machine, and the operator vouched for the copy and for B. They acknowledged a file. After a second power cut the first machine booted with C,
and got the plain word that `health` advises. The file was gone.

**Cause.** A candidate finds a successor only in the rosters of those that answer, and the two elections shared no disk. The second election cannot be told from one after an ordinary power cut, so only the first can be stopped.

**Fix.** From format 5, a voter records in its folder where that is: the folder's inode and time of creation, and the machine's ID and fixed MAC addresses. Hypervisors give a clone new addresses, though it often keeps its ID. A process that finds itself elsewhere knows that it may have an original.
A plain word for it then counts only together with its whole column, so that every peer learns its name. `--only-copy` lifts that, and `vouch` and `status` say to delete the original first.
This is the rule that already held for a disk with partners, with other partners. Such a disk keeps its own, since its original needs them too. `trust_disks` is unchanged.

**Tests.** The model's case `twin-copied-3x1q2`, which loses a write without `CopiedFolderNeedsColumn`. The script `a_plain_word_for_a_copied_folder_needs_the_whole_column`, and the fault case `copied-folder-is-vouched-for`.

**Cost.** One small file, written once in each place. After a move, an operator may need one more flag. So does one whose machines get a new ID or network card at each boot. The addresses have a unit test, and have not been tried on a real clone.

## What remains

A copy is not noticed if it is an image of the whole disk on a machine with the same ID and addresses, or with neither, as in many containers. Nor is it if the folder was copied before its acceptor had voted in format 5.
`a_false_word_for_a_machine_whose_exact_clone_has_served_loses_the_clones_write` shows that, and it is [a limit of the fault model](../limits-of-the-fault-model.md). An original that is started after `--only-copy` can also still lose writes, since that word was then false.

No rule can close that. After a power cut, compare a run in which A's own machine boots with B, and one in which its exact clone does. Nothing that either node can read differs, and a word must work in the first, so the clone serves.
After a second power cut, A's own machine boots with C. Neither disk has changed since the first cut, so that run equals one with a single long power cut, in which a word must work too.
Demanding the whole column for every word would prevent it, but a whole column needs no word.
