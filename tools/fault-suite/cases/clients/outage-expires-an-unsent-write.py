"""A write that waits out an outage of the gateways fails as "may have happened", though no attempt of it could run.

The only gateway is dead before the write begins, and for longer than the session TTL. The write has a timeout of a
minute. In the control the TTL is longer than the outage.
"""

import threading
import time

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog
from harness.programs import end


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        cluster.run("settings", "set", "session-ttl", "60s" if CONTROL else "4s")
        address, gateway = cluster.gateway()
        files = gridlog.Client([address], timeout=60)
        files.mkdir("/acme")
        end(gateway)
        time.sleep(0.5)
        threading.Timer(6, cluster.gateway, [address]).start()
        try:
            files.create("/acme/report")
        except gridlog.errors.MayHaveHappened as error:
            return True, f"the write raised {error!r}; the volume has {len(list(files.list('/acme')))} files"
        return False, "the write succeeded when the gateway was back"


main(scenario)
