# full-volume-takes-a-neighbours-results

**Open.** An independent test of the fixes found it, and its fault case has the same name.

- **Promise:** security.md: a full volume leaves room for smaller ones.
- **Trigger:** limit 256 MiB. `quiet` numbers its writes without a floor, and holds 7.9 MiB of results, a quarter of its eighth. ANOTHER tenant fills its own volume. `quiet`'s share falls to 4 MiB, and its numbered creates and deletes are refused, in an unused session too. Unnumbered writes go on.
- **Control:** the other tenant stops at half of the limit.
- **Cause:** `client_memory::results_pool_bytes` shrinks every tenant's share, and not only that of a tenant whose volume is stopped.
- **Seen:** 2 of 2, and the control passed.
