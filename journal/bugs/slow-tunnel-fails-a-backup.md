# slow-tunnel-fails-a-backup

**Found by** an independent test of assumptions about libraries.

**How it showed.** Through a relay on the same machine that carried 80 kB a second, a backup with `--timeout 30` failed as stalled.

**Cause.** A piece counts as progress when the HTTP library takes it. The kernel then holds up to 4 MiB, and the relay holds more. Nothing is seen while those drain.

**Open.** The case of this name shows it. A longer `--timeout` avoids it. These were considered, and none was built:

- `TCP_NOTSENT_LOWAT` would shrink the kernel's part. reqwest 0.13 neither sets it nor gives out the socket, so it takes a connector of our own, with proxies and their TLS. The relay's part would stay hidden.
- A longer wait for a larger upload only lowers the rate at which it fails, and makes a hung store take that much longer to give up on.
