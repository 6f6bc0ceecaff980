"""A listing must show all of one import's entries or none, whether or not the volume is split.

The entries alternate between the two partitions of a volume, and another client lists it meanwhile.
CONTROL=1 leaves the volume whole.
"""

from harness.case import CONTROL, main, need
from harness.cluster import Launched
from harness.languages import stub

ENTRIES = 400


def scenario():
    with Launched() as cluster:
        cluster.run("mkdir", "/acme")
        if not CONTROL:
            cluster.run("split", "/acme", "--at", "m")
        gateway, pb = stub(cluster.gateway()[0])
        names = [f"{'ax'[number % 2]}{number}" for number in range(ENTRIES)]
        entries = [pb.NewEntry(directory="/acme", name=name, kind=pb.KIND_FILE) for name in names]
        importing, counts = gateway.Import.future(pb.ImportRequest(path="/acme", entries=entries), timeout=20), set()
        while not importing.done():
            page = gateway.List(pb.ListRequest(path="/acme", limit=1000), timeout=20)
            if not page.more:
                counts.add(len(page.entries))
        partial = counts - {0, ENTRIES}
        need(partial or importing.result().created == ENTRIES, "the import did not create every entry")
        return bool(partial), f"listings showed {len(partial)} states between none and all of {ENTRIES} entries"


main(scenario)
