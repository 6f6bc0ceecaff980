# import-withholds-a-file-that-it-never-made

**Found by** an independent test of the fixes to import, export and collection.

**How it showed.** A file with data was dropped because its name was taken. After the other file had been moved away, the next run withheld it.

**Cause.** An import's answer only counts what was created and skipped, so the notes take both for made.

**Fix.** None yet. Another file at the path does not show that the listed one was never made, since it may have replaced it. The answer would have to say which entries were skipped. The mistake is on the safe side.

**Test.** The fault case of this name, which is expected to fail.
