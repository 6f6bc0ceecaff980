"""The cluster's own authority has a critical extension that is private to its company. `init` accepts it.

Every client is served, until some unrelated name is revoked. All must be served after that too. With CONTROL=1 the
extension is not critical. With ANY_USAGE=1 the authority's extended key usage is "any" instead.
"""

import os
import time

from harness.authorities import CA, authority, python_client, python_stat, serve
from harness.case import CONTROL, main, need
from harness.programs import site


def scenario():
    certs = site.path("certs")
    private = f"1.3.6.1.4.1.32473.1={'' if CONTROL else 'critical,'}ASN1:NULL"
    has_any_usage = os.environ.get("ANY_USAGE") and not CONTROL
    authority(certs, "ca", [*CA, "extendedKeyUsage=anyExtendedKeyUsage" if has_any_usage else private])
    cluster, address = serve(certs)
    with cluster, python_client(address, certs) as client:
        need(python_stat(client) == "ok", "the client is not served at first")
        cluster.run("certs", "revoke", "retired", "--force")
        time.sleep(3)
        answer, in_rust = python_stat(client), cluster.attempt("--as", "shop", "stat", "/acme").returncode
        return answer != "ok", f"after the revocation Rust exits {in_rust}, and Python gets {answer}"


main(scenario)
