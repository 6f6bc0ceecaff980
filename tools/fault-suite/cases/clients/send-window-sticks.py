"""A client must have 90% of its requests answered after its round trip has grown.

The clients' round trip to their batcher rises from almost nothing to 52 ms, and stays there. The
cluster is nearly idle.

CONTROL=1 raises it to 70 ms, which is worse, and which the sessions cope with.
"""

import asyncio
import threading
import time

from harness.case import CONTROL, main, percent_below
from harness.load import Dedicated, Load, loaded

DELAY = (35 if CONTROL else 25.5) / 1000
is_far = threading.Event()


async def carry(reader, writer, is_client):
    queue = asyncio.Queue()

    async def take():
        while chunk := await reader.read(1 << 20):
            queue.put_nowait((time.monotonic() + (DELAY if is_client and is_far.is_set() else 0), chunk))
        raise ConnectionResetError

    async def give():
        while True:
            due, chunk = await queue.get()
            if due > time.monotonic():
                await asyncio.sleep(due - time.monotonic())
            writer.write(chunk)

    await asyncio.gather(take(), give())


async def relay(reader, writer):
    try:
        is_client = writer.get_extra_info("peername")[0] == "127.0.0.1"
        far_reader, far_writer = await asyncio.open_connection("127.0.1.1", 7500)
        try:
            await asyncio.gather(carry(reader, far_writer, is_client), carry(far_reader, writer, is_client))
        finally:
            far_writer.close()
    except OSError:
        writer.close()


async def serve():
    await (await asyncio.start_server(relay, "127.0.1.1", 7400)).serve_forever()


def scenario():
    threading.Thread(target=asyncio.run, args=[serve()], daemon=True).start()
    with Dedicated(batchers=1, unbatchers=0) as cluster:
        cluster.flags["batcher-0"] = ["--listen", "127.0.1.1:7500"]
        cluster.start_all()
        load = Load(cluster, loaded(cluster, "[clients]\nconnections = 2\n"), rate=5000, seconds=14)
        load.at(3)
        is_far.set()
        answered = load.finish().show().answered(6, 14)
    return percent_below(answered, 90), (
        f"from 3 to 11 s after the round trip became about {round(DELAY * 2000) + 1} ms, {answered}% of 5,000 "
        "requests a second were answered"
    )


main(scenario)
