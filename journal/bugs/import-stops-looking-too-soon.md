# import-stops-looking-too-soon

**Found by** an independent test of the fixes of earlier finds.

**How it showed.** A listing had one file with data, then an entry of another volume or a batch without data, and then more such files. The first was renamed, and a run without notes made it again.

**Cause.** The waiting batches were all sent as soon as one came that need not wait.

**Fix.** The batches wait in a queue. The first is sent once its own volume has been judged, or 64 others are behind it.

**Test.** The fault case of this name.
