# remade-directories-make-a-rollback-crawl

**Found by** an independent test of [the new planner](../rollback-rules.md).

**How it showed.** With room for ten names, 1,000 directories that had been made again took 316,625 writes, and 2,000 took 1,258,250. The rollback ended well.

**Cause.** Each opened directory stays staged until its pass has settled, so only a few fit, and every other undelete is refused. The passes begin afresh after each handover.

**Fix.** None yet. A pass would have to stop opening directories once a round is refused for room, and still try each at least once before it gives up.

**Test.** The fault case of this name, which is expected to fail.
