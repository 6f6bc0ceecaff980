"""With one shard down, `gridlog stream forget` forgets some deleted streams, and then says that nothing was done.

3,000 streams are made and deleted. One shard of two is killed, `forget` fails, and the shard is started again.

It demands that a second `forget` finds all 3,000 if the first said "nothing was done".
The control runs `stream list` during the outage, which fails with the same words.
"""

import asyncio

from harness.case import CONTROL, main, need, short
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.languages import gridlog

STREAMS = 3000


async def make_and_delete(address):
    async with gridlog.AsyncClient([address], timeout=120) as client:
        streams = [client.stream(f"acme/{number}") for number in range(STREAMS)]
        await asyncio.gather(*(it.append([b"record"]) for it in streams))
        await asyncio.gather(*(it.delete() for it in streams))


def scenario():
    with NodeByNode(*ONE_OF_EACH, "--shards", "2", "--machine", "stream") as cluster:
        cluster.start_all()
        asyncio.run(make_and_delete(cluster.gateway()[0]))
        cluster.kill(replica := cluster.named("replica")[1])
        first = cluster.attempt("stream", "list" if CONTROL else "forget", "acme", "--timeout", 3)
        need(first.returncode != 0, "it did not need the dead shard")
        cluster.start(replica)
        need(cluster.serve(replica), "the shard did not return")
        left = int(cluster.run("stream", "forget", "acme"))
        shows = "nothing was done" in first.stderr and left != STREAMS
        return shows, f"{STREAMS - left} were forgotten by the command that said: {short(first.stderr)}"


main(scenario)
