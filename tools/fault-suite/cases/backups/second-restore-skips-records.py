"""A follower that resumes as docs/streams.md says must skip no record of a restored stream.

Sunday's backup is restored, and a follower reads on across the gap. Monday's backup then turns up, and is restored.

CONTROL=1 restores Sunday's backup both times.
"""

import re

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.programs import site


def restored(day, name, generation):
    site.restore(site.path("backups", day), name, generation=generation)
    return Launched(name=name)


def scenario():
    with Launched(*ONE_OF_EACH, "--machine", "stream") as cluster:
        for day in "sunday", "monday":
            cluster.run("stream", "append", "orders", input=f"{day}\n")
            cluster.run("backup", "--to", site.path("backups", day))
    with restored("sunday", "first", 1) as cluster:
        cluster.run("stream", "append", "orders", input="tuesday\n")
        seen = cluster.run("stream", "read", "orders").splitlines()
    with restored("sunday" if CONTROL else "monday", "second", 2) as cluster:
        cluster.run("stream", "append", "orders", input="wednesday\n")
        said = cluster.outcome("stream", "read", "orders", "--from", int(seen[-1].split()[0]) + 1)[1]
        end = int(need(re.search(r"next position is (\d+).*beyond_end", said), said)[1])
        gap_began = int(seen[0].split()[0]) + 1
        end = min(end, gap_began)
        seen += cluster.run("stream", "read", "orders", "--from", end).splitlines()
        missed = [it for it in cluster.run("stream", "read", "orders").splitlines() if it not in seen]
        return bool(missed), f"the follower resumed from {end}, and missed {missed}"


main(scenario)
