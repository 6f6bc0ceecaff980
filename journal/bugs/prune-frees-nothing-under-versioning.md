# prune-frees-nothing-under-versioning

**Found by** an independent test that tried other projects' reported faults on the archive.

**How it showed.** In a bucket with versioning `prune` freed nothing, and the manual forbade the rule that would.

**Cause.** A delete there only adds a marker.

**Fix.** The manual forbids only rules for current objects, and asks for one that expires noncurrent versions. `prune` does not delete versions itself, since keeping them from a stolen key is what versioning is for.

**Test.** None, since only the manual has changed.
