# hung-load-keeps-a-successor

**Found by** [the simulator's bad spares](../checking-health-and-spares.md). It has not been shown on real processes.

**How it showed.** A successor's disk hung while it loaded its folder. It was kept for good, beside a sound spare.

**Cause.** A load shows no progress until it ends, so a replica that was loading never counted as [stuck](hung-successor-blocks-a-rebuild.md).

**Fix.** A load is stuck after ten times `--rebuild-after`, which is 50 minutes by default. After the usual time, as before, it shows in `health` and holds up no rebuild that trimming needs.
Reports of progress from the loading threads would allow a shorter limit, and were not built.

**Test.** That world, with a hung disk.

**Cost.** With a `--rebuild-after` below a tenth of a shard's time to load, the healer gives up on two sound successors before it keeps the third.
