# tidied-file-lets-a-grant-return

**Found by** an independent test of the fixes of earlier finds.

**How it showed.** One operator deleted the superseded `granted:` lines of a client. Another, whose file was from before a volume was taken, added a line. The ended key worked again.

**Cause.** The tidied file was the start of the second operator's, whose lines so seemed to have been appended to it.

**Fix.** Lines count as appended only if no file that the node has read went on in the same way.

**Test.** The fault case of this name.
