# switched-link-stops-restarts

**How it showed.** An upgrade pointed a link at a new release and deleted the old one. `gridlog host` then could not start a node that had died, and said "No such file or directory" for ever.

**Cause.** It kept the resolved path of its own program.

**Fix.** If that file has gone, `host` and `up` start the kernel's copy of it. A node's own restart already did so, and the three now share `command_for`.

**Test.** The fault case of this name. It fails on 0.3.0.

**Cost.** None.
