# Should every grid of three rows shrink by default?

**No.** On three plain hosts it trades one outage for two.

## The problem

While one acceptor of three is down, the reboot of a second stops the cluster until the first returns or an operator vouches. A grid that has
shrunk to two rows survives that reboot. But `init` turns healing on only in three zones or with spares.

## The trial

Three hosts without zones each ran every role, as processes on one machine, with no load. Host A failed, and host B failed 6 s later, by when a healer with an absence of 2 s had shrunk the grid.
The question was whether a write and a read then succeeded within 15 s. Each cell is three runs of [the script](bugs/tests/shrinking-trial.py), which all agreed.

| Host A | Then host B | Healing off | Healing on |
| --- | --- | --- | --- |
| Dies | Reboots | Waits | **Serves** |
| Is cut off, until B fails | Is cut off | **Serves** | Waits |
| Is cut off, until B fails | Dies | **Serves** | Waits |
| Is down, and boots when B fails | Dies | Waits | Waits |
| Is down, and boots when B fails | Reboots | Serves | Serves |

## The decision

We had hoped that shrinking would lose only to a moving cut, which ends by itself. It also loses in the third row, which does not: two sound hosts of three are up, and the cluster waits for a dead one.
We have no figures for how often each row happens. So the default stays with the behaviour that users of any majority quorum expect. An operator who fears reboots more
than cuts gives `gridlog healing on`.

Clusters in three zones keep shrinking by default. Their default grid has two columns, so it can lose another acceptor after it has shrunk.
