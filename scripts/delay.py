"""Usage: delay.py PUBLIC PRIVATE MILLISECONDS

Relays connections to a node that listens at PRIVATE, and delays what it is sent.
"""

import asyncio
import sys
import time

CHUNK_BYTES = 1 << 20
CHUNKS_IN_FLIGHT = 4096


async def carry(reader, writer, delay):
    chunks = asyncio.Queue(CHUNKS_IN_FLIGHT)

    async def take():
        while chunk := await reader.read(CHUNK_BYTES):
            await chunks.put((time.monotonic() + delay, chunk))
        raise ConnectionResetError

    async def give():
        while True:
            due, chunk = await chunks.get()
            await asyncio.sleep(due - time.monotonic())
            writer.write(chunk)
            await writer.drain()

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(take())
        tasks.create_task(give())


async def main(public, private, milliseconds):
    async def relay(from_caller, to_caller):
        try:
            from_node, to_node = await asyncio.open_connection(*private.split(":"))
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(carry(from_caller, to_node, float(milliseconds) / 1000))
                tasks.create_task(carry(from_node, to_caller, 0))
        except* OSError:
            to_caller.close()

    server = await asyncio.start_server(relay, *public.split(":"), limit=CHUNK_BYTES)
    await server.serve_forever()


asyncio.run(main(*sys.argv[1:]))
