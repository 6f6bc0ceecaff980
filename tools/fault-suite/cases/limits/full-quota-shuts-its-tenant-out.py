"""When the quota of a busy, spread directory fills, its tenant's reads and deletes fail too.

Three servers have two shards. A tenant's directory is in 8 partitions, and its Go programs send 12,000 creates a second
through a gateway. Another of its programs sends 100 stats and 100 deletes a second, and a second tenant 100 creates.
The quota fills after about 6 s, and is raised at second 36. The case demands that no stat or delete, and no call of the
second tenant, fails or takes over 2 s. In the control the same quota fills in a directory that is not spread.
It needs 4 cores: one for the cluster and the gateway each, and two for the clients.
"""

import os
import time

from common import Ledger, option, servers, wrong_answers
from go_load import TRAFFIC, Program, name, show

from harness.case import CONTROL, main, need, now, say
from harness.languages import go_program
from harness.tenants import tenant

RATE, WRITERS, PARTS, FILES, RAISED, END = option("RATE", 12_000), 4, 8, 100_000, 36, 50


def scenario():
    cores = sorted(os.sched_getaffinity(0))
    need(len(cores) >= 4, "it needs 4 cores")
    with servers("--lanes", 1, "--shards", 2, disk_mib=1500, memory_limit_mib=900) as cluster:
        program = go_program(cluster.root, TRAFFIC)
        os.sched_setaffinity(0, cores[:1])
        cluster.boot_all()
        os.sched_setaffinity(0, cores[1:2])
        cluster.run("certs", "gateway", "gateway")
        address = cluster.gateway()[0]
        os.sched_setaffinity(0, cores[2:])
        cluster.watch(every=0, most_mib=8000)
        cluster.run("settings", "set", "auto-split", "paused")
        tenant(cluster, "acme")
        tenant(cluster, "quiet")
        cluster.run("mkdir", "/acme/d")
        cluster.load(f"/acme/d/{name(n, 'old')}" for n in range(FILES))
        for n in range(1, 1 if CONTROL else PARTS):
            cluster.run("split", "/acme/d", "--at", f"{n * 256 // PARTS:02x}")
        limit = FILES + 6 * RATE
        cluster.run("quota", "set", "/acme", "--names", limit)

        def start(holder, directory, suffix, *rates):
            keys = [f"{cluster.dir}/certs/{it}.pem" for it in ("ca", holder)]
            return Program(cluster, program, address, END, directory, suffix, *rates, *keys)

        ledger, began = Ledger(cluster, "/ledger/a", "/ledger2/b"), now()
        writers = [start("acme", "/acme/d", n, RATE // WRITERS, 0, 0) for n in range(WRITERS)]
        own, quiet = start("acme", "/acme/d", "old", 0, 100, 100), start("quiet", "/quiet", "q", 100, 0, 0)
        time.sleep(began + RAISED - now())
        say(cluster.troubles(), cluster.run("quota", "get", "/acme"))
        cluster.run("quota", "set", "/acme", "--names", 100 * limit)
        creates, own, quiet = [it for writer in writers for it in writer.calls()], own.calls(), quiet.calls()
        stats, deletes = ([it for it in own if it.kind == kind] for kind in ("stat", "delete"))
        show(END, creates, stats, deletes, quiet)

        found = set(cluster.run("ls", "/acme/d").split())
        wrong = [it for it in creates if it.outcome != "unknown" and (it.outcome == "ok") != (it.name in found)]
        wrong += [it for it in deletes if it.outcome != "unknown" and (it.outcome == "ok") == (it.name in found)]
        wrong += [used for used in [cluster.ask("quota_get", path="/acme")["used_names"]] if used != len(found) + 1]
        need(not (wrong := wrong[:5] + wrong_answers(cluster, [ledger])), f"a wrong answer: {wrong}")
        bad = [sum(it.outcome != "ok" or it.took > 2 for it in calls) for calls in (stats, deletes, quiet)]
        last = max((it.start for it in creates + own if it.took > 2), default=0)
        return sum(bad) > 0, (
            f"of {END * 100} each, {bad[0]} stats, {bad[1]} deletes and {bad[2]} of the second tenant's creates "
            f"failed or took "
            f"over 2 s; {sum(it.outcome == 'unknown' for it in creates)} creates ended unknown; the last slow "
            f"call began at second {last:.0f}"
        )


main(scenario)
