# Your own state machine, without a fork

## The problem

Tried as a new user would, a state machine ran from an outside crate in about 40 lines, and then nothing else worked. `up`, `host` and
`restore` refused it, its nodes wrote no log lines, and the guide had no dependencies and no `main`. The only advice on testing was to
edit the executor's own tests.

## The command line

Only three things in the whole command line need a machine's type: running a node, replaying a backup, and checking a salvage.

| Option | Result |
| --- | --- |
| Make every command generic over `S` | `gridlog` has several machines and chooses one at run time, so it would need a second path. Not built |
| Turn `crates/cli` into a library as it stood | A user's program would link the namespace, the gateway, the benchmark and the checker. Not built |
| Load a machine as a plugin | Rust has no stable interface for that, and every call would be indirect. Not built |
| **A `Machine` value with three function pointers, in a new crate** | Chosen. Below each pointer all is still generic over `S` |

The log's commands moved to `log/program` almost unchanged. Their only real ties to the file service were the type of the cache of
routes, which none of them used, and the gateway's default certificate name.

Help and errors quote commands such as `gridlog up` in many places, in several crates. Passing a name to each would have touched them
all, so the program replaces the name in its help and in a final error as it prints them. Instructions that need the machine are
built with the name. The remedies of `health` still say `gridlog`.

The library sets the global allocator. That is rude for a library, but a replica's memory limit rests on mimalloc's options, and a
program that forgot the line would pass its limit without a sign.

The example is built without optimization, in a target folder of its own: 4.8 CPU-minutes from nothing. Sharing the workspace's folder
was not tried, since an outside crate selects other features, and so would compile the same crates again at a higher optimization level.

## The test kit

The plan was to run a user's machine in `gridlog-sim`. We did not, for two reasons. That simulator's clients and oracles are written for
its two wrappers around the namespace, so it links the file service. And what it varies (packets, elections, disks) never reaches a
machine, which sees only a log, clones and restores. So the kit simulates those three directly, and depends on `gridlog-machine` alone.
Its six tests, with nine planted flaws and the key-value store, take half a second.

What this gave up: transactions ran from vote to commit in one step, without lock queues, aborts by timeout or messages.

## The kit in the real simulator

The guess that a cluster's faults never reach a machine was wrong for transactions. A crash between a vote and its commit shows whether a
checkpoint holds what the vote reserved, and only a fault causes an abort. Three such planted flaws passed the bare replicas.

So the kit now also runs the machine in `gridlog-sim`, as a guest.

| Option | Result |
| --- | --- |
| Wrap the machine, to report each call to an oracle | A wrapper must forward every optional part, and no oracle knows the right answers. Not built |
| Split the simulator into a crate for the log and one for the file service | Its scenarios, oracles and scripts name both throughout. It would save a user's tests some compiling, and find nothing more. Not built |
| **Run the machine as it is, and compare the replicas' state hashes** | Chosen. The callers never raise their floor, so every result stays in the hash |

Of 40 single clusters, 29 caught the forgotten reservation, 35 the panic in an abort, and all 40 the message that read the clock. The sound
machine passed 100 of 100. So the default is eight clusters, each of about a CPU-second with little optimization.

A user's tests now link the file service. Their program still does not.
