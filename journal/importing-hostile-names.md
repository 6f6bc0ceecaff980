# Importing a tree whose names are hostile

**The problem.** The documented way to import a tree was `find -printf '… %P\n'`. An independent review
made one file named `a`, a newline, and `f 9 4755 0 0 forged`. The import created two entries, one of
them with a mode and owner of the file's author's choosing, and exited with status 0. It also exited
with 0 after passing over symbolic links, and one name that was not UTF-8 stopped it for good, at the
same line on every run.

**How it was missed.** Every test wrote its listing by hand. None ran `find`, and none used a name that
a person would not type. The test now takes the `find` command out of `--help` and runs it on a hostile tree.

## Separating records

| Option | Verdict |
| --- | --- |
| Escape names in the listing | `find` does not escape what it writes to a file or a pipe |
| Accept both terminators, and guess from the contents | Keeps the unsafe command working, silently |
| NUL by default, newlines only with `--newlines` | Chosen |

A listing with newlines has no NUL, so its first record never ends and nothing is imported from it. The
error gives the right command. The path is the last field, so spaces and tabs in it forge nothing. The
last record must have its terminator too, or a listing cut off in mid-name would create a shortened name.
A cut between two records cannot be seen, so the documented command checks `find`'s exit status.

## Dropped entries

Stopping at the first bad name lets any user of the source tree block a migration. So the import always
carries on, names what it drops, and lets `--allow-dropped` decide only the exit status. Quotas still stop
it, because an operator can raise them. The dropped entries are logged beside the bookmark, and a resumed run prints
them again. If that log is lost the import starts over, which costs only time.

Conflicts were the hard part. The service answers a batch with counts, and skips a taken name whatever
holds it. Nearly every batch skips something, because it repeats the directories above its first entry.

| Option | Cost |
| --- | --- |
| Have the service list its conflicts | A new answer format, and stored results that grow with the batch |
| `stat` every entry | 10.2 s for a million entries, against 0.9 s to import them |
| `stat` a batch only if it created fewer entries than were new in it | Chosen. Nothing for a fresh import; the full 10.2 s for one that is repeated, which took 0.6 s before |

Those are single runs on a very busy machine. The first idea, comparing each batch's count alone, is
wrong: a later batch may run first and create a shared directory, and its surplus can hide a conflict.
So a batch that falls short is counted together with all those in flight.

## Two losses that a second review found

**Directories lost their mode and owner, and the import exited with 0.** It happened to the top of the tree, to every
directory under `find -depth`, and to one that existed. We had decided that directories merge, and so compared only files.

| Option | Verdict |
| --- | --- |
| Always set the listed attributes | A repeated import would undo what an operator had changed since |
| Set them on the directories that this run made | Memory for each one, and a resumed run has forgotten them |
| Set them where the defaults have never been changed, and report every other difference | Chosen. It needs no memory, and also covers a volume that was made first to give it a quota |

**One sparse file of 2^53 - 1 bytes made it drop all 5,000 files after it.** We dropped whichever file took the volume
past 2^53 bytes, which is the wrong one. A file is now dropped only for its own size, from 2^48 bytes up. It takes 32
files just below that to use up a volume, and then the import stops and says why. So a user of the source tree can
still make an operator edit the listing, but can no longer have another's files left out.

## The same fault in output

`ls` and `volume list` printed names as they were, so a name could forge a line or send escape sequences
to a terminal. `watch` escaped newlines but not spaces, so a name could forge a field. All now share one
escaping function, whose output `printf %b` undoes.
