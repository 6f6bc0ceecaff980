"""Two volumes use the example store with one folder, as they must if files are to be renamed between them.

One is written to while the other's collector runs. The case demands that every write succeeds. In the control the
collector is the first volume's own.
"""

import threading

from harness.blob_stores import CONTENTS, BlobStore, new_cluster, store_on
from harness.case import CONTROL, main

WRITES = 100


def scenario():
    with new_cluster() as cluster:
        cluster.run("mkdir", "/beta")
        cluster.run("collect", "on", "/beta")
        store, failures = store_on(cluster), []
        collector = store_on(cluster) if CONTROL else BlobStore(store_on(cluster).files, "/beta", CONTENTS)

        def collect():
            while True:
                collector.collect(3600)

        threading.Thread(target=collect, daemon=True).start()
        for n in range(WRITES):
            try:
                store.write(f"/acme/{n}", b"contents")
            except Exception as error:
                failures.append(type(error).__name__)
        return bool(failures), f"{len(failures)} of {WRITES} writes failed: {set(failures)}"


main(scenario)
