# overload-leaves-a-harmful-cut

**Found by** an independent test at the system's limits.

**How it showed.** During 15 s of overload the planner cut a volume whose large directories were being renamed. Afterwards 10% of the usual load was refused, for up to 50 s. That showed in 3 runs of 4, and in none of 4 with the planner paused.

**Cause.** This is inferred. `Forecast::of` prices a rename only by its two ends, though renaming a split directory needs all its holders and makes cached routes stale. The overload often changed the leader too, and the new planner cut again.

**Open.** No fix has been tried. The next step is to cut nothing below a path that the samples show being renamed, and keep a cut's baseline in the log.

**Test.** The fault case of this name is expected to fail.
