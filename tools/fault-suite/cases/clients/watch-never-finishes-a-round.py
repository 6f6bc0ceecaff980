"""A Go or Python watcher of `/` must get changes from a healthy cluster, however many lanes that
has.

The cluster has 8 shards of 16 lanes, and the gateway is 50 ms away from it. A new watch finds the
lanes one round trip at a time, and the clients throw each stream away after 5 s, so no round ever
ends. CONTROL=1 has one lane a shard.
"""

import asyncio
import socket
import struct
import threading
import time

from harness.case import CONTROL, main, need
from harness.cluster import Launched
from harness.languages import gridlog
from harness.network import firewall

GROUP, RELAY_PORT, ONE_WAY, SO_ORIGINAL_DST = 4242, 9000, 0.025, 80
DETOUR = f"meta skgid {GROUP} tcp dport 10000-21999 redirect to :{RELAY_PORT}"


async def relay():
    """Delays the connections that the processes of GROUP make to the cluster."""

    async def pump(reader, writer):
        loop = asyncio.get_running_loop()
        try:
            while data := await reader.read(1 << 16):
                loop.call_later(ONE_WAY, writer.write, data)
        except OSError:
            pass
        loop.call_later(2 * ONE_WAY, writer.close)

    async def serve(reader, writer):
        original = writer.get_extra_info("socket").getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", struct.unpack("!2xH12x", original)[0])
        await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

    await (await asyncio.start_server(serve, "127.0.0.1", RELAY_PORT)).serve_forever()


def scenario():
    threading.Thread(target=asyncio.run, args=[relay()], daemon=True).start()
    firewall(DETOUR, hook="output", kind="nat", priority=-100)
    with Launched("--shards", "8", "--replicas", "1", "--lanes", "1" if CONTROL else "16") as cluster:
        after = cluster.position("/")
        cluster.run("mkdir", "/acme")
        began = time.monotonic()
        need(
            "/acme" in cluster.run("watch", "/", "--from", str(after), "--count", "1", group=GROUP),
            "no change was recorded",
        )
        direct = time.monotonic() - began

        files, saw = gridlog.Client([cluster.gateway(group=GROUP)[0]]), []
        files.stat("/acme")

        def watch():
            try:
                saw.append(f"the change to {next(iter(files.watch('/', after=after))).path}")
            except gridlog.errors.Error as error:
                saw.append(repr(error))

        watcher, began = threading.Thread(target=watch, daemon=True), time.monotonic()
        watcher.start()
        watcher.join(60)
        return saw != ["the change to /acme"], (
            f"`gridlog watch` had the change in {direct:.1f} s over the same link; after "
            f"{time.monotonic() - began:.0f} s the Python client had {saw[0] if saw else 'no change and no error'}"
        )


main(scenario)
