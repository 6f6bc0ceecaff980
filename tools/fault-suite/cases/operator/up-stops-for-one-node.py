"""`gridlog up` must resume a cluster although one node, which the cluster can spare, cannot start.

The key of one of two proxy leaders is revoked, as the manual says to do first with a stolen one. `up` is then
restarted.

CONTROL=1 leaves out the revocation.
"""

from harness.case import CONTROL, SetUpFailed, main
from harness.cluster import Launched


def scenario():
    with Launched("--lanes", 1, "--tls") as cluster:
        if not CONTROL:
            cluster.run("certs", "revoke", "proxy-1")
        cluster.down()
        try:
            cluster.up()
        except SetUpFailed as error:
            return True, str(error)
        return False, "the cluster has started"


main(scenario)
