"""A restore's layout flags change only the parts that they name, so more replicas must not give up `--copies`.

CONTROL=1 restores with no flag.
"""

import re

from harness.case import CONTROL, main
from harness.cluster import SMALL, Launched
from harness.programs import site


def scenario():
    backup = site.path("backups", "monday")
    with Launched(*SMALL, "--lanes", 1, "--replicas", 4, "--copies", 3) as cluster:
        cluster.run("backup", "--to", backup)
    site.restore(backup, "restored", *([] if CONTROL else ["--replicas", 5]))
    lines = re.findall(r"(?m)^copies.*", open(site.path("restored", "cluster.toml")).read())
    return lines != ["copies = 3"], f"the restored configuration has {lines}"


main(scenario)
