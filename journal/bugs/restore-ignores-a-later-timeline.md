# restore-ignores-a-later-timeline

**Found by** an independent test of the fixes to import, export and collection.

**How it showed.** A restored cluster archived to the same place and collected a file. A restore of a moment of the first timeline gave that file, with no warning.

**Cause.** Only the moment's own timeline counted, both for its age and for later commands.

**Fix.** The age counts to now. The journals of the timelines in the same place are read too, if they are of a later generation of the same original cluster.

**Test.** The fault case of this name. With `BEGUN=1`, only the second cluster collects.
