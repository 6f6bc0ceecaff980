"""`gridlog kv put` runs 50 times. "`gridlog` commands close their own sessions" (docs/client.md), so none may stay
open. Sessions last a day here, except the unused one that a resend opens, which that page lets last 15 s.

The control runs `gridlog stream retain` in a cluster of streams.
"""

import re
import time
import urllib.request

from harness.case import CONTROL, main, within
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    with Launched(*ONE_OF_EACH, "--machine", "stream" if CONTROL else "kv") as cluster:

        def open_sessions():
            time.sleep(2)
            page = urllib.request.urlopen(f"http://{cluster.members['replica-0-0']['http']}/metrics").read().decode()
            return int(float(re.search(r"(?m)^gridlog_replica_sessions\b\S* (\S+)", page)[1]))

        cluster.run("settings", "set", "session-ttl", "24h")
        for number in range(50):
            cluster.run(*(["stream", "retain", "a", "--max-bytes"] if CONTROL else ["kv", "put", "a"]), number)
        if (left := open_sessions()) >= 50:
            return True, f"{left} sessions were open at first"
        within(60, lambda: open_sessions() == 0)
        left = open_sessions()
    return left > 0, f"{left} sessions are open"


main(scenario)
