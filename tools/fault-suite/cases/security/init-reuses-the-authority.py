"""One cluster's keys must not open another, even if `gridlog init --tls` finds them in its folder.

Two clusters are made from one folder, with `--output`, as the command's own error message advises.
A client certificate that was made for the first is then shown to the second, and so is the first's
admin.pem. CONTROL=1 gives each cluster a folder of its own.
"""

import os
import re
import shutil

from harness.case import CONTROL, main, need, short, wait_for
from harness.programs import site


def init(config):
    os.makedirs(os.path.dirname(config), exist_ok=True)
    return site.attempt("init", "--hosts", site.path("hosts"), "--tls", "--base-port", site.ports(), "--output", config)


def certs_of(config):
    return os.path.join(os.path.dirname(config), re.search(r'^dir = "(.*)"', open(config).read(), re.M)[1])


def scenario():
    with open(site.path("hosts"), "w") as hosts:
        hosts.write("127.0.0.1\n")
    staging, production = site.path("ops", "staging.toml"), site.path("other" if CONTROL else "ops", "production.toml")
    need(init(staging).returncode == 0, "the first init failed")
    site.run("certs", "client", "tester", "--all-volumes", config=staging)
    # What the holders of the first cluster's keys have, before the second cluster exists.
    os.makedirs(site.path("tester", "certs"))
    for name in ["tester.pem", "admin.pem", "ca.pem"]:
        shutil.copy(f"{certs_of(staging)}/{name}", site.path("tester", "certs"))

    second = init(production)
    if second.returncode != 0:
        return False, "the second init refused: " + short(second.stderr)
    site.spawn("host", "--config", production, "--data", site.path("data"), "--host", "127.0.0.1", "--format")
    wait_for(40, lambda: site.makes("mkdir", "/payroll", config=production), "no service")
    site.run("create", "/payroll/salaries", config=production)

    theirs = site.path("tester", "cluster.toml")
    with open(theirs, "w") as out:
        out.write(re.sub(r'^dir = ".*"', 'dir = "certs"', open(production).read(), flags=re.M))
    deleted = site.attempt("--as", "tester", "rm", "/payroll/salaries", "--timeout", "3", config=theirs).returncode == 0
    ordered = site.attempt("settings", "set", "session-ttl", "5m", "--timeout", "3", config=theirs).returncode == 0
    if deleted or ordered:
        return True, (
            f"with the first cluster's keys, in the second: a client deleted a file: {deleted}; the admin changed "
            f"a setting: {ordered}"
        )
    return False, "the second cluster refused the first one's keys"


main(scenario)
