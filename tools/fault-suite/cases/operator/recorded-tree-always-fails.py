"""`outside-check record --tree` on a healthy cluster whose volumes are spread must pass `check`.

CONTROL=1 records without `--tree`.
"""

import subprocess
import sys
import threading

from harness.case import CONTROL, main, need, say
from harness.cluster import Launched
from harness.programs import PROGRAM

TOOL = "tools/outside-check/run"


def scenario():
    with Launched("--shards", "3", "--lanes", "1", "--replicas", "2", chooses_ports=True) as cluster:
        done = cluster.attempt("settings", "set", "auto-split", "stress")
        need(done.returncode == 0, "auto-split could not be set: " + done.stderr[-200:])
        spread, stop = set(), threading.Event()

        def watch():
            while not stop.wait(1):
                volumes = cluster.planner().get("volumes", [])
                spread.update(
                    v["path"]
                    for v in volumes
                    if "tidal" not in v["path"] and len({p["shard"] for p in v["places"]}) > 1
                )

        watcher = threading.Thread(target=watch, daemon=True)
        watcher.start()
        record, tree = f"{cluster.root}/record.jsonl", [] if CONTROL else ["--tree"]
        tool = lambda *args: subprocess.run(
            [sys.executable, TOOL, *args, "--gridlog", PROGRAM], env=cluster.env, text=True, capture_output=True
        )
        done = tool("record", "--config", cluster.config, "--seconds", "40", "--out", record, *tree)
        stop.set()
        watcher.join()
        need(done.returncode == 0, "the recording failed: " + done.stderr[-200:])
        need(not tree or len(spread) >= 4, f"only {len(spread)} of the 4 volumes were ever spread")
        done = tool("check", record)
        say(done.stdout.rstrip())
        if "never seen on several shards" in done.stdout:
            return True, (
                f"check says that some volume was never on several shards, though status showed all {len(spread)} so"
            )
        need(done.returncode == 0, "check failed for another reason")
        return False, "check accepts the record"


main(scenario)
