# second-zone-edit-is-ignored

**Found by** an independent test of the fixes for hosts and zones.

**How it showed.** A zone was edited in the file and logged, and then edited again. The second edit was ignored, and `health --may-stop` called a zone
safe to stop that was not.

**Cause.** The fix for [edited-zone-is-ignored](edited-zone-is-ignored.md) kept the old zone in the node's folder until the next start. The second
edit was so taken for one of a zone that the log no longer had.

**Fix.** A node rewrites that record as soon as it takes a membership in which the edit has been logged.

**Test.** The fault case of this name.
