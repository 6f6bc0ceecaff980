"""A Python client creates 3,000 files with 4,000 bytes of data each, in one batch, through a gateway 80 ms away.

The link loses nothing and has no limit on its rate, and the cluster is idle. All must succeed, as they do with release
0.2.0. With CONTROL=1 the round trip is 2 ms.
"""

from collections import Counter

from harness.case import CONTROL, main, now
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog
from harness.relay import distant


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        with gridlog.Client([distant(cluster.gateway()[0], 2 if CONTROL else 80)]) as files:
            files.mkdir("/v")
            batch, began = files.batch(), now()
            for number in range(3000):
                batch.create(f"/v/{number}", data=bytes(4000))
            failures = Counter(type(it).__name__ for it in batch.run(return_errors=True) if isinstance(it, Exception))
            return bool(failures), f"the batch took {now() - began:.1f} s, and its failures are {dict(failures)}"


main(scenario)
