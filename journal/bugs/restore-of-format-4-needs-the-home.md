# restore-of-format-4-needs-the-home

**Found by** an independent test of the operator's tools.

**How it showed.** After a backup of 0.2.0 was restored, a delete in a split volume without a trash hung while the shard of the volume's home was down.

**Cause.** A holder that comes from format 4 assumes a trash until its home tells it otherwise. `upgrade finish` has the homes do that, and a restore raises the format without that step.

**Open.** The case of this name shows it, and `upgrade finish` ends it. No fix has been built. A host restores only its own shards, so it cannot ask the home. The planner could run the step, but it cannot
tell that it is needed, and would lock every split volume at each change of leader.
