# healed-replica-has-no-huge-pages

**Found by** an independent test.

**How it showed.** A spare that had become a replica had nothing in huge pages, where its peers had 43 MB. After a stop and a start it had as much. Its speed was not measured.

**Cause.** A spare sets `PR_SET_THP_DISABLE`, which outlasts the `exec` by which it restarts. The new run takes that for the operator's choice.

**Open.** No fix has been tried. The next step is to clear the flag before the `exec`, as `pinning::release` does for cores.

**Test.** The fault case of this name is expected to fail.
