# Checking health and the healer against the simulator

## The problem

`init`, `health` and `health --may-stop` say what the loss of a host or zone would do. Their tests used made-up reports, so they could agree with each other and all be wrong.
And the simulator's spares were always sound, so each bad one was found on real processes.

## Stops

`gridlog-sim --healing --stops` draws a layout of `init`, in up to three zones. Up to two nodes die or get a hung disk. It then asks for the verdict on a host or zone, and shuts that down.

| What is said | What must happen |
| --- | --- |
| `init`: the place may be lost | With no other fault, the verdict is "safe" |
| Safe to stop | Requests are answered within 0.5 s, and the log is trimmed |
| Writes would stop once the log is full | Requests are answered, and the log is not trimmed |
| Not safe | Requests are not answered |
| `health`, during the stop and after it | It is critical exactly if requests fail, and otherwise says that the log is not trimmed exactly if that is so |

With healing on, the cluster may do better than the verdict. Unless that was "not safe", the stopped machines must also come back from a reboot with no operator.

It found no wrong verdict. It cuts no links, since the simulator's driver does not report silent peers.

## Bad spares

`gridlog-sim --healing --bad-spares` loses an acceptor and a replica. Their zone's first spares are full, hung, starved or keep crashing, and its second ones are sound. The layout must become whole meanwhile.

Of its first 24 seeds, all 12 with a hung or crashing spare failed: [crashing-spare-blocks-healing](bugs/crashing-spare-blocks-healing.md) and
[hung-load-keeps-a-successor](bugs/hung-load-keeps-a-successor.md).
