"""A tenant that fills its volume must not stop another tenant's writes.

`quiet` numbers its writes, as `gridlog pipe --help` describes, and holds about a quarter of its eighth of the limit in
results. `loud` then fills its own volume. `quiet`, whose volume is small, must still be able to write and delete.
With CONTROL=1 `loud` stops at half of the limit.
"""

import itertools
import os
import time

from harness.case import CONTROL, main, need, say
from harness.cluster import ONE_OF_EACH, Launched
from harness.tenants import b64, flood, metric, tenant

LIMIT_MIB = 256


def scenario():
    with Launched("--tls", *ONE_OF_EACH, settings=dict(memory_limit_mib=LIMIT_MIB)) as cluster:
        tenant(cluster, "loud"), tenant(cluster, "quiet")
        http, data = cluster.node(cluster.named("replica")[0])["http"], b64(os.urandom(3900))
        quiet = cluster.client("--as", "quiet", timeout=3)
        quiet.must("create", path="/quiet/f")
        *sessions, fresh = (quiet.must("open_session")["client"] for _ in range(201))
        writes = (
            dict(op="create", path=f"/quiet/{it}-{n}", client=it, seq=n) for n in range(1, 1001) for it in sessions
        )
        while metric(http, "replica_result_bytes") < 6 << 20:
            need(
                list(flood(cluster, "quiet", itertools.islice(writes, 10000))) == ["ok"], "numbered writes were refused"
            )
        files = (
            f'{{"op":"create","path":"/loud/{n}","data":"{data}"}}'
            for n in range(LIMIT_MIB * (100 if CONTROL else 215))
        )
        need("no_space" in flood(cluster, "loud", files) or CONTROL, "the volume did not fill")
        time.sleep(2)
        state, results = (metric(http, f"replica_{it}_bytes") / 2**20 for it in ("state", "result"))
        answers = [
            quiet("create", path="/quiet/g", client=fresh, seq=1),
            quiet("delete", path="/quiet/f", client=fresh, seq=2),
        ]
        say(answers, "and without numbers:", quiet("create", path="/quiet/h"))
        answers = [it.get("error", "ok") for it in answers]
        return answers != [
            "ok",
            "ok",
        ], f"state {state:.0f} MiB, results {results:.1f} MiB; a create and a delete gave {answers}"


main(scenario)
