"""A Python client with a few thousand idle watches stops answering its other calls.

One AsyncClient opens watches, 50 at a time, on directories of one volume in which nothing happens. The gateway allows
8,192. A task of the same client does a `stat` five times a second. The case demands that every watch opens, and that
no `stat` fails or takes over a second, up to 15 s after the last. It opens 3,000 unless WATCHES is set, and the
control 300. Those two must also leave the client three quarters of a core, since only a slower machine shows the stall.
"""

import asyncio
import collections
import os
import time

from harness.case import CONTROL, exceeds, main, now, say
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog

WATCHES = 300 if CONTROL else int(os.environ.get("WATCHES", 3000))


async def run(address, gateway):
    files, failures, took, tasks, opened = gridlog.AsyncClient([address]), collections.Counter(), [], [], 0

    async def follow(watch):
        try:
            async for _ in watch:
                pass
        except gridlog.errors.Error:
            failures["watch"] += 1

    async def probe():
        while True:
            began = now()
            try:
                await files.stat("/v")
            except gridlog.errors.Error:
                failures["stat"] += 1
            took.append(now() - began)
            await asyncio.sleep(0.2)

    def state():
        threads, sockets = len(os.listdir("/proc/self/task")), len(os.listdir(f"/proc/{gateway.pid}/fd"))
        return f"{opened} watches, {threads} threads, {sockets} files at the gateway, slowest stat {max(took):.1f} s"

    await files.mkdir("/v")
    tasks.append(asyncio.create_task(probe()))
    end = now() + 45
    while opened + failures["open"] < WATCHES and now() < end:
        some = [files.watch(f"/v/{opened + n}") for n in range(50)]
        for watch in await asyncio.gather(*some, return_exceptions=True):
            if isinstance(watch, Exception):
                failures["open"] += 1
            else:
                opened += 1
                tasks.append(asyncio.create_task(follow(watch)))
        await asyncio.sleep(0.1)
        if opened % 250 == 0:
            say(state())
    before = time.process_time()
    await asyncio.sleep(15)
    cores = (time.process_time() - before) / 15
    is_busy = (CONTROL or "WATCHES" not in os.environ) and exceeds(cores, 0.25)
    return opened < WATCHES or bool(+failures) or exceeds(max(took), 1) or is_busy, (
        f"{state()}, {cores:.2f} cores while idle, failures: {dict(+failures)}"
    )


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        return asyncio.new_event_loop().run_until_complete(run(*cluster.gateway()))


main(scenario)
