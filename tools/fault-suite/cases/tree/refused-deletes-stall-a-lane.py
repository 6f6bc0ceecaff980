"""A tenant holds 300,000 leases below one directory. 64 of its clients then each ask three times to delete it
recursively, and get `lease_held`.

Another tenant has one write in flight, and must get no error and wait under a second. With CONTROL=1 the deletes are
not recursive, and get `not_empty`.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import CONTROL, exceeds, main, need, now
from harness.cluster import ONE_OF_EACH, Launched
from harness.tenants import Quiet, flood, tenant

LEASES, CLIENTS = 300_000, 64


def scenario():
    with Launched(*ONE_OF_EACH, "--tls", in_memory=True) as cluster, ThreadPoolExecutor(CLIENTS) as pool:
        tenant(cluster, "big"), tenant(cluster, "quiet")
        paths = [f"/big/jobs/{number // 1000}/{number}" for number in range(LEASES)]
        cluster.load(paths)
        leased = flood(cluster, "big", ({"op": "lease_acquire", "path": it, "ttl_ms": 600_000} for it in paths))
        need(leased == {"ok": LEASES}, f"the leases gave {leased}")
        clients = [cluster.client("--as", "big") for _ in range(CLIENTS)]
        for client in clients:
            client.must("set_attr", path="/big/jobs")

        def delete(client, times=3):
            return [client("delete", path="/big/jobs", recursive=not CONTROL).get("error") for _ in range(times)]

        began = now()
        delete(clients[0], 1)
        one = now() - began
        with Quiet(cluster, "quiet") as quiet:
            time.sleep(1)
            answers = {it for some in pool.map(delete, clients) for it in some}
            time.sleep(1)
        need(("not_empty" if CONTROL else "lease_held") in answers, f"the deletes gave {answers}")
        return exceeds(max(quiet.waits), 1) or quiet.errors, (
            f"one delete took {one * 1000:.0f} ms; the deletes gave {answers}; the quiet tenant had {quiet}"
        )


main(scenario)
