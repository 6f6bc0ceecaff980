"""Restores that are refused must not keep a sound backup from being restored.

A restore of a damaged backup is tried 31 times, with credentials that may not delete. A sound
backup is then restored. CONTROL=1 restores only that one.
"""

import re

from harness.case import CONTROL, main, need, short
from harness.cluster import Launched
from harness.programs import site
from harness.store import Store


def scenario():
    cluster = Launched("--plain", "--lanes", "1", name="cluster")
    store = Store(cluster)
    cluster.run("mkdir", "/v")
    for day in ("sunday", "monday"):
        cluster.run("backup", "--to", f"s3://vault/backups/{day}", env=store.env)
    cluster.down()
    del store.objects[next(key for key in store.objects if key.startswith("backups/monday/") and "shard-" in key)]

    def restore(day):
        into = ["--generation", 1, "--dir", site.path("restored")]
        return site.attempt("restore", "--from", f"s3://vault/backups/{day}", *into, env=store.env)

    for _ in range(0 if CONTROL else 31):
        need(restore("monday").returncode != 0, "a damaged backup was restored")
    done = restore("sunday")
    if done.returncode != 0:
        return True, f"after 31 refusals of a damaged backup, a sound one is refused: {short(done.stderr)}"
    return False, "the sound backup is restored, in " + re.search(r"generation \d+", done.stderr).group()


main(scenario)
