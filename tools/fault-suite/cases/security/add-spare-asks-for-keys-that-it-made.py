"""`gridlog member add-spare` makes its two nodes' certificates, and must not tell the operator to make them.

The case runs each `gridlog certs` command that it prints, and demands that they succeed and that every new node
then has a certificate. SHARD=1 uses `shard add`, which must print none, since its nodes' names cannot be foreseen.
The control uses `member add`, which makes no certificate.
"""

import os
import re

from harness.case import CONTROL, main, need, short
from harness.cluster import SMALL, Hosts


def scenario():
    with Hosts(*SMALL, "--lanes", "1", "--tls") as cluster:
        cluster.start_all()
        # Nothing starts on this machine, so the command ends by its timeout.
        order = "member add-spare --host 127.0.1.7 --force"
        if CONTROL:
            order = "member add acceptor --address 127.0.1.7:7400 --force"
        elif os.environ.get("SHARD") == "1":
            order = "shard add --address 127.0.1.7:7400 --address 127.0.1.8:7400 --force"
        done = cluster.attempt(*order.split(), "--timeout", 3)
        names = re.findall(r"`gridlog certs node (\S+)` makes", done.stderr)
        need("added" in done.stderr, f"no node was added: {short(done.stderr)}")
        refused = [name for name in names if not cluster.outcome("certs", "node", name)[0]]
        lacking = [name for name in cluster.nodes() if not os.path.exists(f"{cluster.dir}/certs/{name}.pem")]
        return bool(refused or lacking or names and not CONTROL), (
            f"{len(refused)} of the {len(names)} commands that it advises fail, and {lacking} have no certificate"
        )


main(scenario)
