# export-lists-one-path-twice

**Found by** a reading of the code, and then shown on the real program by an independent test.

**How it showed.** During an export, a file was renamed and a directory was made at its path. The export listed both at that path and exited 0. An import kept the directory and dropped the file.

**Cause.** `Renames::admit` left out newer files at a vacated path, but not directories. Two more shapes had the same cause: a new file where the parent of a renamed file had been, and a new directory's entries below a file that had been listed.

**Fix and tests.** See [export-lists-a-new-file-twice](export-lists-a-new-file-twice.md). The property test demands that no path is listed twice, or below a file.
