"""A rollback beside a store's writers and collectors must leave every file its contents, and no blob over.

The example store writes and collects while the runbooks "A tenant wants yesterday" and "An auditor wants a listing" are
run as they stand, but for the time. Meanwhile the volume is split and merged all the time, and moves between shards. A
first rollback is killed. Once the writers have stopped, one more must give yesterday's files.

With EXPIRY=1 the trash and the floor keep nothing for long, so files reach the collectors during the rollbacks, and
some cannot return. The rest must still have their contents.
CONTROL=1 has no writers beside the rollbacks.
"""

import json
import os
import random
import subprocess
import threading
import time
from datetime import UTC, datetime

from harness.archives import Bucket, catch_up, follow, runbook, type_in
from harness.blob_stores import CONTENTS, abuse, has_contents, keep, store_on
from harness.case import CONTROL, main, need, wait_for
from harness.cluster import SMALL, Launched
from harness.programs import end

PATHS = [f"/acme/photos/{folder}/{number}" for folder in "ahpx" for number in range(12)]
EXPIRY = os.environ.get("EXPIRY") == "1"


def files_in(listing):
    entries = [json.loads(it) for it in listing.replace("\0", "\n").splitlines()]
    return [(f"/acme/{it['path']}", it["id"]) for it in entries if it["kind"] == "file"]


def scenario():
    Bucket()
    with Launched(*SMALL, "--lanes", 1, "--shards", 2) as cluster:
        cluster.run("mkdir", "/acme")
        (before, rollback), ([audit],) = runbook("A tenant wants yesterday"), runbook("An auditor wants a listing")
        for line in before:
            follow(cluster, line, cluster.dir)
        cluster.run("settings", "set", "auto-split", "stress")
        cluster.spawn("archive", "run", "--to", "s3://vault/prod")
        store = store_on(cluster)
        for path in PATHS:
            store.files.mkdir(path.rpartition("/")[0], parents=True)
            store.write(path, path.encode())
        store.lease_s = 2  # From here on a write may fail, as it does if so short a lease lapses.
        yesterday = files_in(cluster.run("export", "/acme", "--ids"))
        catch_up(cluster)
        moment = datetime.now(UTC).isoformat()
        audit, dry_run, rollback = (it.replace("2027-01-09T03:00:00Z", moment) for it in (audit, *rollback))
        time.sleep(0.1)
        if EXPIRY:
            cluster.run("trash", "set", "/acme", "--keep", 2)
            cluster.run("collect", "on", "/acme", "--floor", "3s")

        stop_writing, stop_collecting = threading.Event(), threading.Event()
        writers = [keep(lambda: abuse(store, PATHS), stop_writing) for _ in range(2)]
        collectors = [keep(lambda: store.collect(0), stop_collecting) for _ in range(2)]
        time.sleep(3)
        catch_up(cluster)
        if CONTROL:
            stop_writing.set()
        mover = cluster.spawn("volume", "move", "/acme", random.randrange(2))
        doomed = type_in(cluster, rollback, cluster.dir)
        time.sleep(random.uniform(0, 1))
        end(doomed)
        for line in dry_run, rollback, rollback:
            type_in(cluster, line, cluster.dir).wait(120)
        stop_writing.set()
        for thread in writers:
            thread.join()
        mover.wait(120)
        # The writers' last leases must have ended.
        time.sleep(store.lease_s)
        last = type_in(cluster, rollback, cluster.dir, stderr=subprocess.PIPE)
        said = last.communicate(timeout=120)[1]
        need("Done" in said, f"the last rollback did not finish: {said[-300:]}")
        follow(cluster, audit, cluster.dir)

        cluster.run("trash", "set", "/acme", "--keep", 0)
        cluster.run("collect", "on", "/acme", "--floor", "0s")
        wait_for(60, lambda: not cluster.run("ls", "/acme/.uploads"), "the uploads were not dropped")
        today = files_in(cluster.run("export", "/acme", "--ids"))

        def left_over():
            return set(os.listdir(CONTENTS / "blobs")) - {str(id) for _, id in today}

        deadline = time.monotonic() + 60
        while left_over() and time.monotonic() < deadline:
            time.sleep(0.2)
        stop_collecting.set()
        for thread in collectors:
            thread.join()
        wrong = {
            "lack their contents": [path for path, _ in today if not has_contents(store, path)],
            "blobs are left over": left_over(),
            "IDs are there twice": range(len(today) - len({id for _, id in today})),
            "differ from yesterday": [] if EXPIRY else set(today) ^ set(yesterday),
            "differ in the audit": set(files_in(open(f"{cluster.dir}/acme.jsonl").read())) ^ set(yesterday),
        }
        found = ", ".join(f"{len(them)} {what}" for what, them in wrong.items() if them)
        return bool(found), f"{found or 'all is well'}; the last rollback said: {said[-200:]}"


main(scenario)
