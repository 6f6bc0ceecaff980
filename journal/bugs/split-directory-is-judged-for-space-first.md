# split-directory-is-judged-for-space-first

**How it showed.** In a volume that was out of memory, an exchange, an `undelete` or a replacing rename put a split directory below a quota that had no room for it.
Each gave `no_space`, though the manual puts `quota_exceeded` first. Recorded histories met it 8 times in 3 runs.

**Cause.** After a refusal for space, the write is planned again as if there were space, to judge its quotas. `Evidence::assume_space` left `would_grow_when_stopped` set, so that plan failed too.

**Fix.** It clears the flag. That changes a stored result, so it holds from format 6 on.

**Test.** The fault case of this name.
