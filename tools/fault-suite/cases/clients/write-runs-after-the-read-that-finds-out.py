"""Writes end as `unknown` while both leaders are paused, and reads go on. The writes may run once the pause is over.

`gridlog pipe` and a Python client each make one. Neither may be told during the pause that its write is settled.
After the pause, what a read finds once `settle` has succeeded must stay true.
The control does not try to settle during the pause.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import CONTROL, main, need, need_luck
from harness.cluster import Launched
from harness.languages import gridlog

TIMEOUT_S = 2


def error_of(call, *args, **options):
    try:
        call(*args, **options)
    except gridlog.errors.Error as error:
        return error


def scenario():
    with Launched() as cluster:
        script, files, early = cluster.client(timeout=TIMEOUT_S), gridlog.Client([cluster.gateway()[0]]), []
        files.mkdir("/v"), files.create("/v/python")
        script.must("create", path="/v/pipe")
        files.timeout = TIMEOUT_S
        with contextlib.ExitStack() as pause:
            for leader in cluster.named("leader"):
                pause.enter_context(cluster.frozen(leader))
            # Both go at once, before the batchers can notice the pause.
            by_python = ThreadPoolExecutor().submit(error_of, files.set_attr, "/v/python", size=2)
            need_luck(script("set_attr", path="/v/pipe", size=2).get("error") == "unknown", "the pipe was refused")
            need_luck(isinstance(by_python.result(), gridlog.errors.Unknown), f"Python got {by_python.result()!r}")
            if not CONTROL:
                early += ["the pipe"] * script("settle")["ok"] + ["Python"] * (not error_of(files.settle))
        if early:
            return True, f"while no write could be logged, a read was called safe by {' and '.join(early)}"

        def sizes():
            return [files.stat(f"/v/{name}").size for name in ("pipe", "python")]

        files.timeout = 30
        files.settle()
        need(any(script("settle")["ok"] for _ in range(15)), "the pipe cannot settle on a sound cluster")
        found = sizes()
        time.sleep(3)
        return found != sizes(), f"the reads found the sizes {found}, and later they were {sizes()}"


main(scenario)
