"""`gridlog --as root up` must start a cluster whose key `admin` has been revoked, as the manual says to do with a
lost one.

CONTROL=1 leaves out the revocation.
"""

from harness.case import CONTROL, SetUpFailed, main
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    with Launched(*ONE_OF_EACH, "--tls") as cluster:
        cluster.down()
        cluster.run("certs", "admin", "root")
        if not CONTROL:
            cluster.run("certs", "revoke", "admin")
        try:
            cluster.up("--as", "root")
        except SetUpFailed as error:
            return True, str(error)
        return False, "the cluster has started"


main(scenario)
