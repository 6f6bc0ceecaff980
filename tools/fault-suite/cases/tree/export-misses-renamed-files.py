"""Four clients rename files at random between the directories of a split volume, while it is exported five times.

Each file is known by its size. Every export must succeed, and list each file once and no path twice.
In the control nothing is renamed.
"""

import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.case import CONTROL, main, need
from harness.cluster import SMALL, Launched

DIRECTORIES, FILES, CLIENTS, EXPORTS = 200, 20_000, 4, 5


def scenario():
    with Launched(*SMALL, "--shards", 2) as cluster, ThreadPoolExecutor(CLIENTS) as pool:
        paths = [f"d{size % DIRECTORIES:03}/f{size}" for size in range(FILES)]
        records = (f"f {size} 644 0:0 1.000 {path}\0" for size, path in enumerate(paths))
        cluster.run("import", "-", "--into", "/v", input="".join(sorted(records, key=lambda it: it.split()[-1])))
        cluster.run("split", "/v", "--at", "d100")
        done, numbers = threading.Event(), itertools.count()

        def rename(ask, own):
            while not (CONTROL or done.is_set()):
                size, to = random.choice(own), f"d{random.randrange(DIRECTORIES):03}/r{next(numbers)}"
                ask.must("rename", **{"from": f"/v/{paths[size]}"}, to=f"/v/{to}")
                paths[size] = to

        renamers = [pool.submit(rename, cluster.client(), range(it, FILES, CLIENTS)) for it in range(CLIENTS)]
        try:
            exports = [cluster.attempt("export", "/v") for _ in range(EXPORTS)]
        finally:
            done.set()
        for renamer in renamers:
            renamer.result()
        renames, wrong = next(numbers), []
        need(CONTROL or renames > CLIENTS * EXPORTS, "hardly any file was renamed")
        for export in exports:
            files = [it.split() for it in export.stdout.split("\0") if it.startswith("f ")]
            sizes, listed = sorted(int(it[1]) for it in files), {it[5] for it in files}
            if export.returncode or sizes != list(range(FILES)) or len(listed) != FILES:
                wrong.append((export.returncode, len(files), len(set(sizes)), export.stderr[:100]))
        return bool(wrong), f"under {renames} renames, these were wrong (status, records, files, error): {wrong}"


main(scenario)
