# The whole target, with a sidecar that can fall behind

## The question

This was written before the machines were borrowed. In [the last run](the-whole-target.md) the servers carried the peak, and 4.2% of it failed on the frontends' hosts.
Its records show that a sidecar which fell 100 ms behind lost its mailboxes, and that its sockets then cost so much more that it stayed behind. That has been mended, and a copy's window now survives its source's stalls.

**Do the frontends' hosts now carry their share, and is a replica rebuilt within two minutes?** One machine shows only a part of the collapse: a request took its event loop up to 4.4 µs there, and 7.8 on the borrowed machines.
The servers and the scripts stay as they were. The frontends get 40 hosts where they had 30, since the load generator alone takes 1.65 cores at 130,000 a second, and the worst hosts had under two left. Without the frontends' failures, the run can also say what a zone's loss costs the clients.
