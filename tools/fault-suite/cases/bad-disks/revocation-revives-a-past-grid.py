"""After any key has been revoked, a running client follows a past grid that comes back on old disks.

Every disk is imaged, the healer replaces an acceptor, and the client writes a file in the new epoch. An unrelated
client's key is revoked. All nodes then start from the images. The client must not be told that its file does not exist.
CONTROL=1 revokes nothing.
"""

import shutil
import time

from harness.case import CONTROL, main, wait_for, within
from harness.layouts import seats, small, zoned


def scenario():
    with small("--tls", "--spares", 1, hosts=zoned(2, 2, 2)) as cluster:
        cluster.run("certs", "client", "other", "--volume", "w")
        cluster.start_all()
        cluster.run("mkdir", "/v")
        cluster.stop(*cluster.members)
        for folder in cluster.folders.values():
            shutil.copytree(folder, f"{folder}.image")
        cluster.start(*cluster.members)
        wait_for(30, cluster.is_well, "the cluster did not start again")
        first = seats(cluster)
        cluster.kill(first[0])
        wait_for(40, lambda: set(seats(cluster)) - set(first), "the seat did not pass")
        time.sleep(1)
        ask = cluster.client(timeout=3)
        ask.must("create", path="/v/acknowledged")
        if not CONTROL:
            cluster.run("certs", "revoke", "other")
        for _ in range(10):
            ask.must("stat", path="/v/acknowledged")
            time.sleep(0.5)

        cluster.kill(*cluster.members)
        for name, folder in cluster.folders.items():
            cluster.start(name, folder=f"{folder}.image")
        is_lost = within(15, lambda: ask("stat", path="/v/acknowledged").get("error") == "not_found")
        return bool(is_lost), f"the running client got {ask('stat', path='/v/acknowledged').get('error')}"


main(scenario)
