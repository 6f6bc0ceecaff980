# folder-is-moved-back-too-soon

**How it showed.** By reading [the rules for moved folders](moved-folder-resumes-on-its-old-machine.md), and then in a script. It was never in a release. Call the acceptors A, B and C.

1. C is down. A's folder is moved to a second machine and vouched for, and A becomes a voter there with B.
2. A is stopped before it has recorded its partners again. That takes about 50 ms and a sync, but an exhausted disk never did it.
3. The files are copied back into the original folder. C returns, B is cut off, and an operator vouches for A, truthfully. A and C choose a write.
4. The second machine starts A again. It and B elect a leader that lacks the write.

**Cause.** An operator's word needs no partners at the *home* that the disk names, because only that machine can have a resume record, and the new process has taken it. But a voter kept a record as soon as its disk
had partners, even if those named the machine that the folder had come from.

**Fix.** A voter keeps a record only once its disk names its own home. An exhausted disk records partners once for each home. The rule only withholds a record, and so can only make a process wait.

**Since then,** [every word needs the partners](vouched-machine-is-restored.md), at home too. So step 3 waits for B, and the home, this rule and its cost are gone.

**Test.** The script `a_word_holds_for_a_folder_that_is_moved_back_before_it_has_taken_new_partners`, with the planted bug `operators-word-without-partners`.
The model could not find it, since there a record and the disk's home were written in one step.

**Cost.** If a moved acceptor was killed in the moments of step 2 while another was down, the cluster waited as after a reboot.
