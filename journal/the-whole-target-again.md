# The whole target, with a sidecar that can fall behind

## The question

This was written before the machines were borrowed. In [the last run](the-whole-target.md) the servers carried the peak, and 4.2% of it failed on the frontends' hosts.
Its records show that a sidecar which fell 100 ms behind lost its mailboxes, and that its sockets then cost so much more that it stayed behind. That has been mended, and a copy's window now survives its source's stalls.

**Do the frontends' hosts now carry their share, and is a replica rebuilt within two minutes?** One machine shows only a part of the collapse, since its system calls are cheaper than those of these virtual machines.
The layout and the scripts stay as they were, so that the runs compare. Without the frontends' failures, the run can also say what a zone's loss costs the clients.
