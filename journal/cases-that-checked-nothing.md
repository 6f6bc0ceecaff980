# Cases that checked nothing

A review of 0.3.0's tests found cases that could not fail. Ten open bugs were marked as depending on timing, so their cases passed on either verdict. Two more cases retried a failure
of the product as if they had only missed their fault, and one test of the simulator dropped every violation but one kind.

The mark is gone. Every open bug's case must now show its bug within three attempts. Each was run on a crowded machine, with 0.3.0 or with this build:

| Case | Showed | What changed |
| --- | --- | --- |
| `dear-packets-stop-writes` | 3 of 3, with 53 to 59% answered where 95% is demanded | Nothing |
| `large-shard-restarts-slowly` | 3 of 3, in 6 to 14 s against 2 | Nothing |
| `promised-times-are-missed` | 3 of 3, in 3.5 to 5 s against 2 | Nothing |
| `memory-bound-has-gaps` | 3 of 3, with 490 MiB against 428 | Nothing |
| `client-uses-up-positions DEEP=1` | 3 of 3, twelve times over | Nothing |
| `small-messages-break-many-streams` | 3 of 3, but once on only one connection of three | It tries up to 15 connections. Then 20 of 20, by the fourth at the latest |
| `python-watches-stall-their-client` | 0 of 3 | The stall needs a slower machine, but its cause does not. The idle client must now take under a quarter of a core. It takes 1.2 to 1.4, and the control 0.1. Then 5 of 5 |
| `random-mix-passes-the-memory-bound` | 0 of 9, with peaks of 358 to 397 MiB against 428 | It must now pass, and has left the open bugs |

The other two belonged to a lease's hidden end, which is fixed, and to a removed key, which is a stated limit.

We first gave the control of the small messages 15 connections too. On the crowded machine one was refused as overloaded, which is not this bug. The control keeps its three.

`returned-acceptor-is-unseated` now fails if the second host may not stop within 5 s, and `stalled-log-is-named` fails whenever the log is not called stalled. Each passed 20 runs of 20, with no retry.
**The change to `stalled-log-is-named` was taken back.** In 20 more runs with hung disks it failed once: the leader handed over after 11 s, and `health` named `no_leader` and `disk_stalled`, but never `log_stalled`.
The case is as it was in 0.3.0, so it still retries that outcome.

**The handover was the end of a campaign, and not of a term.** If a proxy leader is silent for 100 ms just after the disks hang, the leader takes a new ballot, since it has not yet heard that the disks are slow.
The promises then wait for the hung disks, so no node leads from the first second on, and after `stalled_work`, which is 10 s, the candidate invites a standby. Stopping the proxy leaders for 300 ms at that moment gave just
that in one run of one: `no_leader` and `disk_stalled`, and a handover after about 10 s. So `health` was right, and the retry is one of a fault that landed badly.
The limit of eight misses stays. `health` has since [been changed](bugs/stalled-log-is-named.md) to name the stall in that state too, and the retry is gone.

`service_is_normal_2_s_after_a_replica_is_back_from_a_long_absence` runs all its seeds, and fails on any violation other than its bug's.
