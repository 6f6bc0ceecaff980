"""A tenant whose volume is full, and watched, opens sessions, within its share. A volume of 3% of the limit must
still grow after the replica has been restarted.

CONTROL=1 restarts nothing.
"""

import os
import time

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.tenants import b64, flood, metric, tenant

LIMIT_MIB = 256


def scenario():
    with Launched("--tls", *ONE_OF_EACH, settings=dict(memory_limit_mib=LIMIT_MIB)) as cluster:
        tenant(cluster, "loud"), tenant(cluster, "modest"), tenant(cluster, "tiny")
        http, data = cluster.node(cluster.named("replica")[0])["http"], b64(os.urandom(3900))

        def creates(name, count):
            return flood(
                cluster, name, (f'{{"op":"create","path":"/{name}/{n}","data":"{data}"}}' for n in range(count))
            )

        need(list(creates("modest", 1500)) == ["ok"], "the small volume was not filled")
        need("no_space" in creates("loud", LIMIT_MIB * 215), "the volume did not fill")
        clients = {name: cluster.client("--as", name) for name in ("modest", "tiny")}
        time.sleep(2)
        clients["modest"].must("create", path="/modest/before")
        before = metric(http, "replica_state_bytes") / 2**20
        cluster.run("--as", "loud", "watch", "/loud", "--count", "0")
        flood(cluster, "loud", (f'{{"op":"set_attr","path":"/loud/{n}","data":"{data}"}}' for n in range(4000)))
        opened = flood(cluster, "loud", ['{"op":"open_session"}'] * 74_000)
        time.sleep(3)
        clients["modest"].must("create", path="/modest/between")
        if not CONTROL:
            cluster.down()
            cluster.up()
        time.sleep(3)
        answers = {name: it("create", path=f"/{name}/after").get("error", "ok") for name, it in clients.items()}
        state = metric(http, "replica_state_bytes") / 2**20
        return (
            "no_space" in answers.values(),
            f"sessions {opened} took the state from {before:.0f} to {state:.0f} MiB: {answers}",
        )


main(scenario)
