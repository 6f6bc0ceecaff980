"""A client of the gateways must stay with its cluster, even if another cluster's gateway takes one
of their addresses.

A Python client knows two gateways. One is killed, and a gateway of a rehearsed restore is started
at its address. Later the other is restarted. The original cluster is well throughout, so every
write that is acknowledged must be in it. CONTROL=1 starts a gateway of the original at that
address.
"""

import subprocess

from harness.case import CONTROL, main, need, wait_for
from harness.cluster import Launched
from harness.languages import gridlog
from harness.programs import end

FIRST, SECOND = "127.0.0.1:9051", "127.0.0.1:9052"


def scenario():
    with Launched() as cluster:
        first, second = cluster.gateway(FIRST)[1], cluster.gateway(SECOND)[1]
        files = gridlog.Client([FIRST, SECOND], timeout=5)
        files.mkdir("/acme")
        backup, folder = f"{cluster.root}/backups/monday", f"{cluster.root}/rehearsal"
        cluster.run("backup", "--to", backup)
        files.create("/acme/after-the-backup")

        cluster.run("restore", "--from", backup, "--generation", 1, "--dir", folder, "--base-port", "8000")
        cluster.spawn("up", "--dir", folder)
        config = cluster.config if CONTROL else f"{folder}/cluster.toml"
        wait_for(
            60, lambda: cluster.attempt("stat", "/acme", config=config).returncode == 0, "the rehearsal does not serve"
        )
        end(second)
        stranger = cluster.spawn("gateway", "--config", config, "--listen", SECOND, stdout=subprocess.PIPE)
        need(stranger.stdout.readline().startswith("ready"), "the second gateway did not start")

        def outcome(call, path):
            try:
                call(path)
                return "ok"
            except gridlog.errors.Error as error:
                return type(error).__name__

        end(first)
        read = outcome(files.stat, "/acme/after-the-backup")
        cluster.gateway(FIRST)
        outcomes = {f"/acme/{number}": outcome(files.create, f"/acme/{number}") for number in range(20)}
        acknowledged = [path for path, said in outcomes.items() if said == "ok"]
        need(acknowledged, f"no write was acknowledged: {set(outcomes.values())}")
        ask = cluster.client(timeout=20)
        lost = [path for path in acknowledged if ask("stat", path=path).get("error") == "not_found"]
        errors = [said for said in outcomes.values() if said != "ok"]
        return bool(lost) or read == "NotFound", (
            f"{len(lost)} of {len(acknowledged)} acknowledged writes are missing from the cluster, the errors "
            f"were {errors}, and a read of an earlier write gave {read}"
        )


main(scenario)
