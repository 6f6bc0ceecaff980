# dry-run-does-not-make-a-directory-again

**Found by** an independent test of the fixes of earlier finds.

**How it showed.** A directory had gone for good, and a newer one was in the trash. The dry run could not bring it back, and the real run made it again.

**Cause.** [A directory is made again only once all deleted ones have been read](unread-directory-is-made-again.md), and a dry run reads none. It does name the unread directory.

**Open.** The dry run would have to give both outcomes.

**Test.** The fault case of this name is expected to fail.
