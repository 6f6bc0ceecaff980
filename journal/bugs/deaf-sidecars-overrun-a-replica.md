# Hundreds of hostile sidecars took a small replica past its memory

**How it showed.** The keys of 240 member sidecars flooded a full replica with reads. They ignored their windows, named 1,680 tenants, and read no answer.
Under a limit of 64 MiB the replica took 208 to 215 MiB in three runs, against a stated 192. Four such sidecars took it to 154 MiB.

**Cause.** A heap profile showed 56 MiB in the links' outgoing buffers, whose budgets come to 38. A budget counts the bytes that wait, but a buffer kept the room of those that
its socket had taken: up to 256 KiB once it was empty, and 4 MiB while anything was left. Each of the links did so.

**Fix.** After each write, a sidecar's link frees its unused room if that is more than half of its buffer. Servers' links are as they were.

The replica now takes 168 to 180 MiB. It took 179 with 480 such sidecars, 188 with 960, and up to 178 with 240 or 480 that read slowly to keep their links alive.
So each link still costs a little, and more than 960 sidecars were not tried.

**Tests.** `a_sidecars_link_keeps_no_room_for_what_it_has_written` in `transport/tests/endpoint/memory.rs`, and the case of this name.

**Cost.** A node allocates a buffer in each round in which it writes to a sidecar, as it does for a client. That was not measured.
