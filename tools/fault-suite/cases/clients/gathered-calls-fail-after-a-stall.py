"""After a stall of 5 s, thousands of the calls that an `AsyncClient` has gathered fail on a sound cluster.

The program is the one in the Python client's README: `asyncio.gather` over a list of creates, here 100,000. Once
3,000 have ended, the only replica is frozen for 5 s. With STALL=leader it is the only leader, and with STALL=gateway
the first of the client's two gateways, for good.

It demands that every create succeeds: "Beyond 1,024 calls in flight, each waits for its turn, and its `timeout` counts
from then", which is 10 s. The control has the same stall, and keeps 1,024 calls in flight with a semaphore of its own.
"""

import asyncio
import collections
import os
import signal
import threading

from harness.case import CONTROL, main, now, say
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog

CALLS, STALL, STALL_S = int(os.environ.get("CALLS", 100_000)), os.environ.get("STALL", "replica"), 5


async def program(addresses, fault):
    files, ended = gridlog.AsyncClient(addresses), 0
    turns = asyncio.Semaphore(1024 if CONTROL else CALLS)

    async def create(path):
        nonlocal ended
        try:
            async with turns:
                return await files.create(path)
        finally:
            if (ended := ended + 1) == 3000:
                fault()

    began = now()
    answers = await asyncio.gather(*(create(f"/acme/{n}") for n in range(CALLS)), return_exceptions=True)
    failures = [it for it in answers if isinstance(it, Exception)]
    say(collections.Counter(map(str, failures)).most_common(5))
    kinds = dict(collections.Counter(type(it).__name__ for it in failures))
    return bool(failures), f"{len(failures)} of {CALLS} creates failed in {now() - began:.0f} s: {kinds}"


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        cluster.run("mkdir", "/acme")
        (first, process), (second, _) = cluster.gateway(), cluster.gateway()
        pid = process.pid if STALL == "gateway" else cluster.pid(cluster.named(STALL)[0])

        def fault():
            os.kill(pid, signal.SIGSTOP)
            if STALL != "gateway":
                threading.Timer(STALL_S, os.kill, [pid, signal.SIGCONT]).start()

        return asyncio.run(program([first, second], fault))


main(scenario)
