# containers-of-one-machine-count-twice

**Found by** an independent review of faults that other systems have reported.

**How it showed.** Two of three acceptors ran in containers with their own networks, on one machine. `health` found all well, `--may-stop` agreed, and the cluster stopped with that machine.

**Cause.** A machine's ID was a hash of the boot ID and the network namespace. The namespace was there so that the fault suite's namespaces would pass for machines.

**Fix.** From format 6 the namespace is left out, and the suite gives each of its machines a boot ID. Until then nodes send the old ID. Otherwise an old and a new node of one machine would name two, and the leader would drop their alias.
A mere warning was the other idea. It would have left the guards and the trimming of the log counting two machines.

**Tests.** The case of this name, and the script `containers_of_one_machine_are_joined_from_format_6_and_no_alias_is_lost_before`.

**Cost.** A cluster in containers may show `copies_in_one_place` after `upgrade finish`. One that is all on one machine now counts as a rehearsal, as it did without containers.
