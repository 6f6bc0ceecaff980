# host-loses-the-cluster

An independent test of the operator's tools found that a running `gridlog host` started no added node once all the first machines and its old seeds had gone. It asked only those.
It now also asks the servers of the last membership that it heard. See [replaced-machines-do-not-start-again](replaced-machines-do-not-start-again.md).
