"""An asyncio follower of an idle stream raises `Unavailable` on a healthy cluster, if its process keeps forking.

The process forks five times a second for 6 s, and each child exits at once. The client's timeout is 3 s.
It demands that the follower is still waiting, and gets the next record. The control does not fork.
"""

import asyncio
import os

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog


async def follow_beside_forks(address):
    async with gridlog.AsyncClient([address], timeout=3) as client:
        jobs = client.stream("jobs")
        await jobs.append([b"first"])
        follower = asyncio.ensure_future(anext(jobs.follow(1)))
        for _ in range(30):
            await asyncio.sleep(0.2)
            if not CONTROL:
                os.waitpid(os.fork() or os._exit(0), 0)
        await jobs.append([b"second"])
        [outcome] = await asyncio.gather(follower, return_exceptions=True)
        return outcome != (1, b"second"), f"the follower got {outcome!r}"


def scenario():
    with Launched(*ONE_OF_EACH, "--machine", "stream") as cluster:
        return asyncio.run(follow_beside_forks(cluster.gateway()[0]))


main(scenario)
