"""A tenant has a million files in its trash, and the administrator lowers the term, so that they expire together.

The tenant then lists its trash, which is empty, 64 times through one `gridlog pipe --in-flight 64`. Four other
tenants have one write in flight each, and must get no error and wait under a second. The control lowers the term, and
makes no lists.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import CONTROL, exceeds, main, need, now, say
from harness.cluster import SMALL, Launched

FILES, LISTS, OTHERS = 1_000_000, 64, "abcd"


def pipe(cluster, requests, *flags):
    lines = "".join(json.dumps(it) + "\n" for it in requests)
    return [json.loads(it) for it in cluster.run("--as", "big", "pipe", *flags, input=lines).splitlines()]


def keep_writing(client, volume, seconds):
    """The longest wait, and the errors."""
    longest, errors, end = 0, [], now() + seconds
    while (began := now()) < end:
        answer = client("set_attr", path=f"/{volume}/file", size=1)
        longest = max(longest, now() - began)
        errors += [] if answer["ok"] else [answer["error"]]
        time.sleep(0.01)
    return round(longest, 2), errors


def scenario():
    layout = *SMALL, "--replicas", 2, "--lanes", 2, "--tls"
    with Launched(*layout, in_memory=True) as cluster, ThreadPoolExecutor(8) as pool:
        paths = [f"/big/{number // 1000}/{number}" for number in range(FILES)]
        cluster.load([*(f"/{name}/file" for name in OTHERS), *paths])
        for name in "big", *OTHERS:
            cluster.run("certs", "client", name, "--volume", name)
        cluster.run("trash", "set", "/big", "--keep", 86400)
        steps = [{"op": "delete", "path": path} for path in paths]
        txns = [{"op": "txn", "ops": steps[first : first + 64]} for first in range(0, FILES, 64)]
        for answers in pool.map(lambda part: pipe(cluster, txns[part::8]), range(8)):
            need(all(it["ok"] for it in answers), "a delete failed")

        writers = [pool.submit(keep_writing, cluster.client("--as", name), name, 8) for name in OTHERS]
        cluster.run("trash", "set", "/big", "--keep", 1)
        time.sleep(1.5)
        lists = [] if CONTROL else [{"op": "trash_list", "path": "/big", "limit": 10}] * LISTS
        answers = pipe(cluster, lists, "--in-flight", LISTS)
        say("the lists gave", {it.get("error") or len(it["entries"]) for it in answers})
        seen = [it.result() for it in writers]
    is_stalled = any(exceeds(longest, 1) or errors for longest, errors in seen)
    return is_stalled, f"the others' longest waits and errors: {seen}"


main(scenario)
