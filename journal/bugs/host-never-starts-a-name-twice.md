# host-never-starts-a-name-twice

An independent test of the operator's tools removed a node, deleted its folder and added the name again. `gridlog host` never started it, since it remembered every name for good.
It now remembers a removal only while that folder is there and the membership still has the name. See [replaced-machines-do-not-start-again](replaced-machines-do-not-start-again.md).
