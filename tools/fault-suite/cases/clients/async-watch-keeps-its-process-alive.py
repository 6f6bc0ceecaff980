"""A Python program never exits if a task still waits on an idle `AsyncWatch`.

The program starts a task that follows a watch, and its main work then fails. It demands that the process ends within
10 s. The control cancels the task first.
"""

import subprocess
import sys

from harness.case import CONTROL, main, need, within
from harness.cluster import ONE_OF_EACH, Launched

PROGRAM = f"""
import asyncio, sys
sys.path.insert(0, "clients/python")
import gridlog

async def follow():
    async for change in await gridlog.AsyncClient(sys.argv[1:]).watch("/acme"):
        pass

async def work():
    await asyncio.sleep(2)
    if {CONTROL}:
        task.cancel()
        await asyncio.sleep(0.1)
    print("failing", flush=True)
    raise RuntimeError("the program fails")

loop = asyncio.new_event_loop()
task = loop.create_task(follow())
loop.run_until_complete(work())
"""


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        cluster.run("mkdir", "/acme")
        program = subprocess.Popen([sys.executable, "-c", PROGRAM, cluster.gateway()[0]], stdout=subprocess.PIPE)
        need(program.stdout.readline(), "the program did not run")
        has_ended = within(10, lambda: program.poll() is not None)
        program.kill()
        return (
            not has_ended,
            "the process ended" if has_ended else "the process still runs 10 s after its main thread failed",
        )


main(scenario)
