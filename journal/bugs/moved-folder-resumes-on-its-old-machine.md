# moved-folder-resumes-on-its-old-machine (open)

**How it shows.** An independent review of [one-down-one-restarted](one-down-one-restarted.md) found it, and that fix caused it. One acceptor of three is cut off, and a second is stopped. An
operator copies the second's folder to another machine and vouches for it, and a write is chosen. The acceptor is then started on its old machine too, which has not rebooted,
and reaches only the first. Those two elect a leader that lacks the write.

**Cause.** The old machine still has the resume record, and a disk that matches it. So its new process is a voter, where before the fix it was not believed. An old
process that had only been frozen could always do the same.

**Why the fix was kept.** Without it, any crash of one process stops a cluster that has lost another acceptor. This bug needs a vouch, two live copies of one folder, and a partition.

**The fix that is left to try.** The old process and its peer see just what they would if nothing had been moved, so only the new machine can act. A folder could record the machine that last
used it, and `gridlog vouch` could refuse one that has moved unless the operator also says that the old copy is gone. That would replace a sentence in the guide with a question that cannot be missed.

**Test.** The script `a_word_for_a_moved_folder_holds_if_its_old_machine_starts_the_acceptor_again`, which is expected to fail.
