# outgoing-connection-takes-a-nodes-port

## How it showed

With `ip_local_port_range` at 1024 to 65535, a node of `gridlog up` that had been down for a minute could not
start again: "Address already in use".

## The cause

The launcher kept outgoing connections off a port by binding it, but only from 32,768 up, whatever the
kernel's range.

## The fix

The launcher binds every port of its nodes without listening, and raises its limit on open files for that.
`host` and `node` have no such claim, so `docs/operating.md` advises `ip_local_reserved_ports`.

## The test

`a_claimed_port_below_the_usual_ephemeral_ones_is_kept_for_its_node` in `crates/log/cluster/src/ports.rs`.

## The cost

Two sockets in the launcher for each node.
