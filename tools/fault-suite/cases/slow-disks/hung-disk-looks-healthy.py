"""One acceptor's disk has finished no write for 10 s. `gridlog health` must not say that all is
well.

If it does, the case goes on as the documented rolling restart would, and reports what that cost.
ROLE=replica hangs two of the three replicas' disks instead. CONTROL=1 stops the node, which
`health` does see.
"""

import os
import time

from harness.case import CONTROL, main, now, wait_for
from harness.cluster import A_HOST_FOR_EACH_NODE, Hosts
from harness.disks import hung_disks, own_disk
from harness.load import Probes

HUNG = ["replica-0-0", "replica-0-1"] if os.environ.get("ROLE") == "replica" else ["acceptor-0-0"]


def scenario():
    with Hosts("--lanes", 1, hosts=A_HOST_FOR_EACH_NODE) as cluster:
        for name in HUNG:
            own_disk(cluster, name, 400)
        cluster.start_all(ready=cluster.is_whole)
        probes = Probes(cluster, 2)
        wait_for(20, lambda: cluster.health()[0] == 0, "the cluster is not well before the fault")
        cluster.kill(*HUNG if CONTROL else [])
        with hung_disks(cluster, *HUNG):
            time.sleep(10)
            code, troubles = cluster.health()
            cost = ""
            if code == 0 and HUNG == ["acceptor-0-0"]:
                cluster.stop("acceptor-0-1")
                cluster.start("acceptor-0-1")
                began = now()
                time.sleep(15)
                cost = (
                    "; in the 15 s after another acceptor was restarted, writes: "
                    f"{probes.summary(began, now(), 'set_attr')}"
                )
        return code == 0, (
            f"with the disk of {' and '.join(HUNG)} hung for 10 s, health exits {code} and names "
            f"{', '.join(troubles) or 'nothing'}{cost}"
        )


main(scenario)
