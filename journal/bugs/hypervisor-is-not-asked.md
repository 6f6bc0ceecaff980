# hypervisor-is-not-asked

This bug is open.

**Found by** a reading of [the limits of the fault model](../limits-of-the-fault-model.md). No peer can tell a revert that it did not see from a pause, but a hypervisor can.

**What we tried.** We gave a QEMU 7.2 machine a VM generation ID, booted Debian 12's cloud kernel 6.1 in it, and reverted it with `savevm` and `loadvm`, as the tests that found our bugs of reverts do.

| Source | What we found |
| --- | --- |
| The generation ID | It was the same after the revert. QEMU changes it only if it is started anew with another |
| The guest's view of it | The ACPI device is there, but this kernel has no driver for it, and no file shows the ID. A kernel with the driver logs a line, which the nodes' service has no right to read |
| `vmclock`, which has a counter that a process can map | Neither this QEMU nor this kernel has it |

So there was no signal to act on, and no way to test code that reads one. We did not add such code.

**What a fix would do.** It would read `vmclock`'s counter in each round, where the pulses are checked. It must not set the votes aside: some hypervisors raise the counter at every restore, even of a machine that has not run since its snapshot,
and that can strike all acceptors at once. It should end the process and clear its resume record, as a reboot does.

**Test.** `a_revert_that_no_survivor_saw_loses_no_write`, which is expected to fail.
