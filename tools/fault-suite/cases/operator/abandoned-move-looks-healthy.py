"""`gridlog health` must not say that all is well while every backup fails.

`volume move` is killed between its two steps, as when the operator's connection drops. A minute
later a backup must succeed, or else `health` must fail. CONTROL=1 makes no move.
"""

import json
import time

from harness.case import CONTROL, main, need_luck, short, within
from harness.cluster import Launched
from harness.programs import end, site


def scenario():
    cluster = Launched("--shards", "2", "--lanes", "1", name="cluster")
    cluster.run("mkdir", "/v")
    cluster.run("volume", "move", "v", "0")

    def is_moving():
        return "->" in cluster.run("volume", "list")

    def epoch():
        return json.loads(cluster.run("status", "--json"))["epoch"]

    for attempt in range(0 if CONTROL else 20):
        before, mover = epoch(), site.spawn("--config", cluster.config, "volume", "move", "v", str(1 - attempt % 2))
        within(20, lambda: epoch() > before or mover.poll() is not None, pause=0.02)
        end(mover)
        time.sleep(0.5)
        if is_moving():
            break
    need_luck(CONTROL or is_moving(), "the command was never killed between its steps")
    time.sleep(60)
    backup, health = cluster.attempt("backup", "--to", site.path("backup")), cluster.attempt("health")
    line = (
        f"after 60 s, backup exits {backup.returncode} ({short(backup.stderr)}), and health exits "
        f"{health.returncode}: {short(health.stdout)}"
    )
    return backup.returncode != 0 and health.returncode == 0, line


main(scenario)
