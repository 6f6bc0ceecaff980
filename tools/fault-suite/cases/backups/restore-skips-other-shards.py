"""A restore must name an altered part of a backup, and leave nothing behind on any host.

One byte of one shard of three is altered. Either `init --restore` fails, or the restore fails on every host.

CONTROL=1 alters every shard.
"""

import glob

from harness.case import CONTROL, main, need
from harness.cluster import SMALL, THREE_HOSTS, Launched
from harness.programs import site


def scenario():
    backup, hosts, config = site.path("backups", "monday"), site.path("hosts"), site.path("new.toml")
    with Launched(*SMALL, "--lanes", 1, "--shards", 3, "--replicas", 2) as old:
        old.run("mkdir", "/acme")
        old.run("backup", "--to", backup)
    for path in need(glob.glob(f"{backup}/*/shard-{'*' if CONTROL else 0}/000000"), "the backup has no parts"):
        data = open(path, "rb").read()
        open(path, "wb").write(data[:-1] + bytes([data[-1] ^ 1]))
    open(hosts, "w").write("\n".join(THREE_HOSTS))
    if site.attempt("init", "--hosts", hosts, "--output", config, "--restore", backup, "--generation", 1).returncode:
        return False, "`init` refused the backup"
    restore = "restore", "--config", config, "--from", backup
    tries = [site.attempt(*restore, "--host", it, "--data", site.path(it)) for it in THREE_HOSTS]
    need(any("checksum" in it.stderr for it in tries), "no host named the part")
    restored = sum(it.returncode == 0 for it in tries)
    return restored > 0, f"{restored} of 3 hosts were restored"


main(scenario)
