"""With TLS on, a local user with no key must not be able to read tenants' names from the nodes'
folders or from a backup.

The umask is 022, which is systemd's default and which deploy/systemd does not change. CONTROL=1
uses 077.
"""

import os
import subprocess

from harness.case import CONTROL, main, need
from harness.cluster import Launched
from harness.programs import site


def scenario():
    os.chmod(site.root, 0o755)
    os.umask(0o077 if CONTROL else 0o022)
    cluster = Launched("--tls", name="cluster")
    cluster.run("mkdir", "/acme")
    cluster.run("create", "/acme/secret-merger-plan")
    cluster.run("backup", "--to", site.path("backups", "monday"))
    with open(site.path("public"), "w") as file:
        file.write("secret-merger-plan")
    os.chmod(file.name, 0o644)
    found = subprocess.run(
        ["grep", "-rls", "secret-merger-plan", "."],
        cwd=site.root,
        user=65534,
        group=65534,
        extra_groups=[],
        text=True,
        capture_output=True,
    ).stdout.split()
    need("./public" in found, "the other user cannot even read a public file")
    found.remove("./public")
    if found:
        places = sorted({path.split("/")[2] for path in found})
        return True, f"a user with no key read a tenant's file name in {len(found)} files, under {', '.join(places)}"
    return False, "a user with no key can read no tenant's names"


main(scenario)
