"""A cluster that is restored under its original's authority must start, be well and grow, whatever that has revoked.

The old cluster replaces a replica, adds a shard and drains it, and revokes a tenant. Its ca.pem then revokes names that
a new cluster would give to its first members, and to those of its next shard. ADMIN=1 revokes `admin` too.

CONTROL=1 revokes nothing.
"""

import os
import shutil

from harness.case import CONTROL, main, short, within
from harness.cluster import SMALL, THREE_HOSTS, Hosts, Launched
from harness.programs import site


def scenario():
    backup, certs = site.path("backups", "monday"), site.path("certs")
    with Launched(*SMALL, "--lanes", 1, "--tls") as old:
        old.run("mkdir", "/acme")
        if not CONTROL:
            old.run("shard", "drain", old.run("shard", "add").strip())
            old.run("member", "replace", old.named("replica")[0])
            old.run("certs", "client", "shop", "--volume", "acme")
            old.run("certs", "revoke", "shop")
        old.run("backup", "--to", backup)
    os.mkdir(certs, 0o700)
    for file in "ca.pem", "ca.key":
        shutil.copy(f"{old.dir}/certs/{file}", certs)
    if os.environ.get("ADMIN") == "1" and not CONTROL:
        with open(f"{certs}/ca.pem", "a") as authority:
            authority.write("revoked: admin\n")
    with Hosts("--certs", certs, "--restore", backup, "--generation", 1, "--lanes", 1) as new:
        for host in THREE_HOSTS:
            where = ["--host", host, "--data", f"{new.dir}/{host}"]
            new.run("restore", "--from", backup, *where)
            new.spawn("host", *where)
        if not within(60, new.is_well):
            return True, f"the new cluster is not well: {short(new.attempt('health').stdout)}"
        new.run("stat", "/acme")
        addresses = [f"--address={host}:7500" for host in THREE_HOSTS]
        is_added, said = new.outcome("shard", "add", "--timeout", 60, *addresses)
        return not is_added, f"`shard add` said: {short(said)}"


main(scenario)
