# The simulator went beyond the promises, and then judged by them

**How it showed.** Three of 50,000 fresh seeds failed at `c0a098c4`. In each the trace shows a mistake of the simulator, and none of the system.

| Seed | Oracle | What happened | Fix |
| --- | --- | --- | --- |
| 40037323 | Agreement | An acceptor had a second live process, and its disk was then formatted again. The budget lets the operator vouch for a second format, and overlooked the other process. That one had since voted in the seat, so [the word was false](../../docs/guarantees.md#where-it-stops) | No word is given for a seat that another process may have had |
| 40038890 | Durability | A node was given "another's" vote segment, which that node had been given from this one before. So it got its own old disk, and the audit had not been told to expect one. It failed the node at its start, before it had sent anything | Misplaced files are not passed on. Rollbacks are a fault of their own |
| 40030089 | Progress | A node of a 2 × 1 grid was formatted again after the only other server in its configuration had been removed. Its status asked for [a present server in `seeds`](node-outlives-the-servers-it-knows.md), which the simulator lacked | Once the faults have ended, a node that has outlived all its servers gets the membership of a running server, as from a seed |

No oracle was changed. An independent review read the three traces and agreed. It narrowed the third fix, which had given the node the last *chosen* membership even if no server had learned of it.
In a cluster of one or two servers, that could have hidden a change that never finishes.

**Tests.** `a_second_format_gets_no_word_if_another_process_may_have_had_its_seat` and `a_node_never_gets_its_own_old_files_back_as_anothers`. The third was checked by replaying its seed. The system's side of it
has a test with real processes.
