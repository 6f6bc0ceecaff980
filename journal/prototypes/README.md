# Prototypes and models

These were written to answer questions before the work on release 0.4 began. None is part of the product, and none may be merged as it is. Each patch applies to
`db916e27` by itself. The journal's page for a design says which parts of its prototype were kept.

| File | What it tried | What came of it |
| --- | --- | --- |
| `server.patch` | One process for each zone, with links by value, a fixed beat and pinned lanes | 1.6 million operations a second in trials of 2 or 3 s, against 1.1. Longer trials missed the p99. It can lose a write after a revert, since the first member to hear the echo ends the process before the acceptor has set its votes aside |
| `replica.patch` | Cheaper lanes: pairs, renames with no logged votes, a running hash of results, a ring of results and a straight path | Four of its changes make healthy replicas differ, and a fifth makes their hashes differ |
| `review_cases.rs` | The runs on real lanes that show those differences | Each fails only with the change that it is about |
| `together.patch` | Both of the above | 1.61 and 1.47 million with the unsafe switches off. The tail gave out with the lanes 63% busy. Frontends gained nothing |
| `store.patch` | A write that does each thing once, on today's pages and on slotted ones | Half the time in the store, with the same answers and digests. Slotted pages took 119 bytes a file where today's take 84 |
| `slow-hosts.patch` | Another admission window, votes that the leader counts, and a quicker handover | Its flat horizon of 400 ms failed 3 of 16 seeds of `--service`, against 1. A leader of 0.3.0 cannot decode its new message |
| `window-trial.patch` | The windows, late votes and handover that were kept, with a switch for each. It applies to `5797e220` | It is the build of [the runs on fifteen machines](../window-on-real-machines.md), where `K=0` leaves out the stall time |
| `colder-lanes.patch` | A cache of freed blocks, a smaller and prefetched filter of locks, and stored results in a vector | [No gain](../cold-commits.md) beyond 1.5% of a write |
| `paired-votes.patch` | Both votes of a rename within one shard in one record | [No gain](../cold-commits.md) in the lanes. It was not run in a cluster |
| `direct_model.py` | Four ways for a replica to get back the votes of a rename that were never logged | Only snapshots that carry those votes keep every promise |
| `window_model.py` | Which slots an archive may claim to restore | Leaving out any one of its five rules gives a wrong state |
| `rollback_model.py` | Rolling a file back beside the reaper, a collector and a restore | Nine simpler rules erase live contents or repeat an ID |

The models need only Python, and take no arguments.
