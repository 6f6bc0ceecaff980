"""An import is killed and run again. While the second run goes on, the tenant renames files that the first one made.

No two files may then have the same data. CONTROL=1 renames them before the second run begins.
"""

import collections
import json
import subprocess
import time

from harness.case import CONTROL, main, need_luck
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import end, site

FILES, FIRST = 60_000, 40_000


def record(n):
    file = dict(path=f"d{n // 1000:03}/f{n:06}", kind="file", mode=420, owner=1, mtime_ms=1, data=f"blob{n:08}")
    return json.dumps(file) + "\0"


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        cluster.env["XDG_STATE_HOME"] = site.path("state")
        client, records = cluster.client(), [record(n) for n in range(FILES)]
        client.must("mkdir", path="/v")
        first = cluster.spawn("import", "-", "--into", "/v", stdin=subprocess.PIPE)
        first.stdin.write("".join(records[:FIRST]))
        first.stdin.flush()
        time.sleep(2)
        answered = set(cluster.run("find", "/v", "--type", "f").split())
        # This makes sure that the kill finds commands in flight, as it nearly always does.
        with cluster.frozen(cluster.named("replica")[0]):
            first.stdin.write("".join(records[FIRST : FIRST + 8000]))
            first.stdin.flush()
            time.sleep(0.5)
            end(first)
        late = sorted(set(cluster.run("find", "/v", "--type", "f").split()) - answered)[::100]
        need_luck(late, "no command was in flight")

        def rename():
            for path in late:
                client.must("rename", **{"from": path, "to": path + ".moved"})

        if CONTROL:
            rename()
        # The pipe stands for the minutes that a large listing takes to come as far as the first run did.
        second = cluster.spawn("import", "-", "--into", "/v", stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
        second.stdin.write("".join(records[: FIRST // 2]))
        second.stdin.flush()
        time.sleep(2)
        if not CONTROL:
            rename()
        second.communicate("".join(records[FIRST // 2 :]))
        paths = collections.defaultdict(list)
        for it in map(json.loads, cluster.run("export", "/v", "--ids").split("\0")[:-1]):
            paths[it.get("data")].append(it["path"])
        twice = [it for data, it in paths.items() if data and len(it) > 1]
        return bool(twice), f"of {len(late)} renamed files, {len(twice)} were made again with their data: {twice[:1]}"


main(scenario)
