# zone-and-then-a-node

The fault case of this name was written to check a promise, and is not the reproduction of a bug.
It demands that a cluster which [heals itself](../healing.md) serves through the loss of a zone, and then of one more node.
