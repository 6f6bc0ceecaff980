"""A split volume that keeps a trash deletes many small directories, as a cleaner of old jobs does.

Each holds five files with 4 KiB of data, and is deleted recursively. It demands that every delete succeeds, as
in a volume that is not split. The control leaves out the one `gridlog split`.
"""

import base64
import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched

JOBS, ROUND, CLEANERS = 34000, 2000, 16
FILE = dict(kind="file", mode=0o644, owner=0, mtime_ms=1, data=base64.b64encode(b"x" * 4096).decode())


def scenario():
    with Launched(*ONE_OF_EACH, settings=dict(memory_limit_mib=4096)) as cluster:
        client, *_ = cleaners = [cluster.client() for _ in range(CLEANERS)]
        client.must("mkdir", path="/v/jobs", parents=True)
        client.must("trash_set", path="/v", keep_s=7 * 86400)
        if not CONTROL:
            cluster.run("split", "/v/jobs", "--at", "job")
        for first in range(0, JOBS, ROUND):
            jobs = [f"/v/jobs/job-{number:06}" for number in range(first, first + ROUND)]
            cluster.load(json.dumps(dict(FILE, path=f"{job}/part-{n}")) for job in jobs for n in range(5))

            def clean(number):
                return [(job, cleaners[number]("delete", path=job, recursive=True)) for job in jobs[number::CLEANERS]]

            answers = sum(ThreadPoolExecutor(CLEANERS).map(clean, range(CLEANERS)), [])
            if failed := sorted((job, answer["error"]) for job, answer in answers if not answer["ok"]):
                break
        else:
            return False, f"all {JOBS} deletes succeeded"
        later = []
        for _ in range(3):
            time.sleep(10)
            later.append(client("delete", path=failed[-1][0], recursive=True).get("error", "ok"))
        done = first + ROUND - len(failed)
        return "ok" not in later, (
            f"after {done} deletes, {len(failed)} gave {sorted({error for _, error in failed})}, "
            f"and one that was repeated on the idle cluster for 30 s {later}"
        )


main(scenario)
