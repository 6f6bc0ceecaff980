# slow-tunnel-fails-a-backup

**Found by** an independent test of assumptions about libraries.

**How it showed.** Through a relay on the same machine that carried 80 kB a second, a backup with `--timeout 30` failed as stalled.

**Cause.** A piece counts as progress when the HTTP library takes it. The kernel then holds up to 4 MiB, and the relay holds more. Nothing is seen while those drain.

**Fix.** A part is made to take about 10 s, by the time that the one before took. The first has 1 MiB, and none has less, so a relay that hides all progress must carry that much within `--timeout`.

**Test.** The case of this name.

These were considered too, and not built:

- `TCP_NOTSENT_LOWAT` would shrink the kernel's part. reqwest 0.13 neither sets it nor gives out the socket, so it takes a connector of our own, with proxies and their TLS. The relay's part would stay hidden.
- A longer wait for a larger upload only lowers the rate at which it fails, and makes a hung store take that much longer to give up on.
