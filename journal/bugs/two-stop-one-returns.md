# two-stop-one-returns (open)

**No safe fix exists.** Acceptor A stops while all three are up. Suppose that it may later restart and serve with whichever peer is left, and compare two runs.

1. B dies. A restarts, and meets C.
2. A's machine gets a snapshot while A is stopped. C is cut off, and A restarts and acknowledges a write with B. The snapshot is restored, and B dies. A restarts, and meets C.

A and C have the same disks, memory and messages in both. If they serve in the first, they lose that write in the second, with only one bad disk. So A's peer must be chosen before A stops, and that may be the one that fails.

[The longer argument](moved-folder-resumes-on-its-old-machine.md#two-stop-one-returns) has the options that were rejected, and the test. A planned stop just after a peer's death is
[not affected](leaders-host-does-not-wait-to-stop.md), since it waits until that death is known.
