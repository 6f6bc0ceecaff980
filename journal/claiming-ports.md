# Claiming ports

## The problem

A cluster made with `up --base-port` usually could not be resumed. Launchers on one machine keep out
of each other's way by claiming blocks of 32 ports, and the claim was a TCP listener on the block's
first port. Ports that a launcher picks skip that one. Ports counted up from `--base-port` do not, and
a resuming launcher claimed their blocks too. The default layout has 28 ports, so 28 of every 32 base
ports include such a port. The node died, while the launcher, seeing something listening at its
address, waited for ever. The claim could also sit on a neighbouring cluster's port.

It was missed because no test resumed a cluster that had a base port.

## Options

**Do not claim a block whose first port is one's own.** This mends the instance, and still takes the
neighbour's port.

**Lock files.** They need a folder that all users share, and ports belong to a network namespace
while files do not.

**Bind the UDP port of the same number.** Chosen. It is exclusive, ends with the process, is in the
right namespace, and no node wants it.

The same kind of fault has a second form. From port 32,768 up, the kernel may give a node's port to
one of the cluster's own outgoing connections. The launcher now binds such ports without listening,
which keeps the kernel off them and still lets the node listen. Nothing protects them while the
cluster is stopped, so `up` warns.

## A folder's lock had the same trouble

A test's fresh cluster twice never became ready, each time while other tests were starting processes. A process that is
being started holds a copy of every open file for a moment, and so of the lock on a folder that has just been formatted.
A node would then refuse its folder. We did not catch that happening, and a taken port would look the same. A data
folder is now unlocked before it is closed, and the test has not failed in 27 runs since.
