# import-without-notes-can-give-data-twice

**Found by** an independent test of the fixes to import, export and collection.

**How it showed.** A tree was imported and renamed into place. The same import on another machine made all its files again, with the same data.

**Cause.** The notes are local, and the tree shows no sign of an import whose files have all left.

**Fix.** None yet. [The first fix](repeated-import-gives-data-twice.md) lists the designs that lost. A whole one keeps a mark of each import in the volume's own state, where no tenant or export sees it, and so needs a new command in a new log format.

**Test.** The fault case of this name, which is expected to fail.
