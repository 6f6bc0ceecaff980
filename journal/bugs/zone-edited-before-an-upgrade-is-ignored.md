# zone-edited-before-an-upgrade-is-ignored

**Open.** An independent test of the fixes found it, and its fault case has the same name.

- **Promise:** operating.md, "An edited `zone` is logged as soon as a leader node that has started with the new file leads".
- **Trigger:** edit a zone and restart under 0.2.0, then upgrade and finish. `health` says "All is well", and calls a zone with two acceptors of three "Safe to stop".
- **Control:** the first start with the edit is of the new build.
- **Cause:** 0.2.0 has saved the edited file as the node's first membership, so `joining::readdress` sees no edit. Nothing compares the file's zones with the log's. A warning of `health` that did would show all three finds on edited zones.
- **Seen:** 2 of 2, and the control passed.
