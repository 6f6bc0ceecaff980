"""Many small streams are made, nine in ten are deleted, and one large stream then takes the room that this made.

The state never passes the limit. The replica must stay resident in the limit plus the greater of 3/7 of it and
128 MiB. CONTROL=1 deletes all of the small streams.
"""

import asyncio
import time

from harness.case import CONTROL, exceeds, main, need, say
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.languages import gridlog
from harness.programs import peak_mib, resident_mib

LIMIT_MIB, BOUND_MIB, STREAMS = 300, 428, 66_000


async def for_each(address, numbers, call):
    async def work(client):
        for number in numbers:
            await call(client.stream(f"jobs/{number}"))

    async with gridlog.AsyncClient([address]) as client:
        await asyncio.gather(*(work(client) for _ in range(64)))


def scenario():
    with NodeByNode(*ONE_OF_EACH, "--machine", "stream", memory_limit_mib=LIMIT_MIB, trim_slack_s=1) as cluster:
        cluster.start_all()
        (replica,), address = cluster.named("replica"), cluster.gateway()[0]
        pid = cluster.running[replica].pid

        def sizes():
            time.sleep(3)
            state = cluster.part(replica, "replica")["state_bytes"] >> 20
            need(state <= LIMIT_MIB, f"the state has {state} MiB")
            return f"{resident_mib(pid)} MiB resident for a state of {state}"

        asyncio.run(for_each(address, iter(range(STREAMS)), lambda it: it.append([b"x" * 920, b"done"])))
        say("made:", sizes())
        asyncio.run(for_each(address, (n for n in range(STREAMS) if n % 10 or CONTROL), lambda it: it.delete()))
        say("deleted:", sizes())
        while cluster.attempt("stream", "append", "jobs/large", input=("x" * 999 + "\n") * 4000).returncode == 0:
            pass
        at_rest = sizes()
        return exceeds(peak_mib(pid), BOUND_MIB), (
            f"the bound is {BOUND_MIB} MiB, the peak {peak_mib(pid)}; at rest {at_rest}"
        )


main(scenario)
