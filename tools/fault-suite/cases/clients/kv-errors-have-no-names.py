"""The key-value store's own errors do not end with a name, though the changelog says that those of `kv` do.

It demands that `kv get` of a missing key ends with a name in brackets. The control asks for a missing stream.
"""

import re

from harness.case import CONTROL, main, need, short
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    machine, verb = ("stream", "info") if CONTROL else ("kv", "get")
    with Launched(*ONE_OF_EACH, "--machine", machine) as cluster:
        done = cluster.attempt(machine, verb, "missing")
        need(done.returncode != 0, "it was found")
        return not re.search(r"\[\w+\]$", done.stderr), short(done.stderr)


main(scenario)
