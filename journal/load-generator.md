# A load generator that is cheap, honest and checks its answers

The generator shares a machine with the cluster at millions of operations a second, and on many
machines it shares 2 billion files with other generators. It cannot keep the namespace, or a
history, and it must still notice one wrong answer. The timings here are from a machine that was
busy with builds, so they are rough.

## What it knows without remembering

The loaded namespace is a function of the workload, and runs never move or delete any of it. Renames
and deletes act on names that the same thread made. That one rule gives exact answers for those
names, lets runs follow each other on one load, and keeps writes succeeding. The price is that no
rename moves a large tree or a file that others are reading. We did not build the other design, in
which clients race to delete shared files: a hot file would be gone after its first delete.
[Scenarios](unkind-workloads.md) later added renames of large directories in use.

A file's name starts with a key that rises with its number in the directory. So a page is checked by
merging it with the names that should be there, with no sorting and no set.

A general linearizability checker needs the history, and searches it. Here every write is answered
with its version, which gives the order away, and the check is a few atomic words for each hot file.
The tests plant six bugs behind the real state machine, and each is caught. Losing 5% of requests
and answers raises no alarm.

## What a request costs to make

| | One request of the main mix, without the client library |
| --- | --- |
| First version | 380 to 425 ns |
| Zipf by a guide table, and names without a loop over their length | 256 ns |

The first version found a Zipf rank by binary search in a table of 512, which we had guessed would
take 15 ns. It took 37% of the time: nine dependent loads, three times a request. Names took 25%.
The cost is the same at 20 million files and at 2 billion.

The whole generator, with the checks, the client library and the kernel, took 2.1 µs an operation at
500,000 a second on two threads, with twice as many runnable processes as cores. The aim was under 1.
The profile is flat: making requests is about a quarter, and the largest other items are copies and
touching the client's window, which is likely cold by the time a connection's turn comes again.

## What its first runs found

**A storm of reconnects.** With 30,000 sessions at 50,000 operations a second, the median was 730 ms
and the generator used 64 µs an operation. A profile put 56% of that in `connect`, where the kernel
looks for a free port. After one stall, thousands of sessions took their nodes for silent and dialled
others; that stalled their threads, and so it went on. Now only 32 sessions of a process may dial
while they still have a connection. The same load, on a fresh cluster, gave 14 ms and 30 µs.

**A search that one stall could ruin.** It reported 2,993 a second for a cluster like one that had
held 100,000 minutes before, because its first short trials fell in a busy spell and bisection never
looks up again. A rate now has to fail twice. That helps with a stall, not with a busy machine. The
last, full-length trial still gets one try.

The second try was later moved. Only the failure that would end the search is tried again, some trials
after the first, and if it holds the search climbs on. That outlasts a spell of three bad trials.

## A second look at its cost

A profile under the whole mix put 18% of the generator on three instructions, all waiting for memory:
putting a ticket in a shuffled pool, taking it out, and filling a place in the client's window.

- Tickets are kept by packet, and answers are settled 32 at a time after asking for their tickets.
- A place in the window is two cache lines, the lowest free one is taken, and the requests' bytes lie end
  to end. Its list of doubtful attempts became 32 bits, of which the last never clears.
- Every number that was encoded called `memmove`, for the clients and the nodes alike. It no longer does.
- Popular files are drawn 32 at a time, and a page's entry decodes in 39 ns, against 58.
- A busy thread [is not woken by answers](the-tail.md).

At 3 million a second on the quiet machine, alternating, that took it from 2.37, 2.33 and 2.30 µs an
operation to 1.99, 1.97 and 1.96. **The aim of 1 µs is missed.** No function has more than 6% of what is
left. Making names and drawing ranks are about a fifth.

Drawing in a new order failed a test, which wanted 0.47 of the renames to change directory, within a
tenth. That namespace's true share is 0.424, so it had passed by its seed. It now wants that, within 3%.
