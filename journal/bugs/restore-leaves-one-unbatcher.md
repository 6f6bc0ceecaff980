# restore-leaves-one-unbatcher

**Who found it.** An independent test of the operator's tools.

**How it showed.** A cluster whose batchers were unbatchers too had gained one more unbatcher. Its restored copy had only that one, and stopped when it died.

**Cause.** `Layout::or_as_in` counted only the unbatchers that were apart, and a layout with any of those has no others.

**Fix.** If any is apart, all count.

**Test.** The case of this name.
