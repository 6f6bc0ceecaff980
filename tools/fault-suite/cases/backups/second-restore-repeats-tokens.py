"""A second restore must be refused, or give out higher fencing tokens than the first one gave.

- read-only: the host may only read the backups. It is refused, is restored with `--unrecorded`, loses its disks, and
  repeats its `restore --data` without that word.
- copy: the backup's folder is fetched from an archive before each `restore --dir`, and both are given one generation.
- unused: a configuration from an earlier `init --restore` is used after a later restore has served.
  Here the backups are side by side and writable, as docs/backup.md asks.

The first restore of each must succeed. CONTROL=1 runs the first two with the record writable and in one place, gives
the second `restore --dir` a new generation, and leaves out the third.
"""

import json
import shutil
import subprocess

from harness.case import CONTROL, main, need, wait_for
from harness.cluster import Launched
from harness.programs import site


def tokens(config, path):
    """The token of a lease on a new file."""
    created = lambda: site.makes("create", path, config=config)
    wait_for(40, created, "the restored cluster does not serve")
    line = json.dumps({"op": "lease_acquire", "path": path, "ttl_ms": 60000}) + "\n"
    return json.loads(site.run("pipe", config=config, input=line))["token"]


def on_host(config, backup, path, *flags):
    """Restores and runs the one host of `config`, and then loses its disks. None if it is refused."""
    data = site.path("data")
    restore = ["restore", "--from", backup, "--data", data, "--host", "127.0.0.1", *flags]
    if site.attempt(*restore, config=config).returncode:
        return None
    host = site.spawn("host", "--config", config, "--data", data, "--host", "127.0.0.1")
    token = tokens(config, path)
    host.terminate()
    host.wait()
    shutil.rmtree(data)
    return token


def in_folder(backup, name, generation):
    into = ["--dir", site.path(name), "--base-port", site.ports()]
    if site.attempt("restore", "--from", backup, "--generation", generation, *into).returncode:
        return None
    cluster = Launched(name=name)
    token = tokens(cluster.config, "/acme/" + name)
    cluster.down()
    return token


def init(backup, name, generation):
    with open(site.path("hosts"), "w") as hosts:
        hosts.write("127.0.0.1\n")
    config = site.path(name + ".toml")
    restore = ["--restore", backup, "--generation", generation]
    site.run("init", "--hosts", site.path("hosts"), *restore, "--base-port", site.ports(), "-o", config)
    return config


def scenario():
    original = Launched(name="original")
    original.run("mkdir", "/acme")
    for vault in ["read-only", "archive", "unused"]:
        original.run("backup", "--to", site.path(vault, "monday"))
    original.down()
    pairs = {}

    vault = site.path("read-only")
    config = init(vault + "/monday", "read-only", 1)
    if not CONTROL:
        subprocess.run(["mount", "--bind", "-o", "ro", vault, vault], check=True)
        if on_host(config, vault + "/monday", "/acme/unchecked"):
            return True, "a host that cannot record its acceptors was restored without --unrecorded"
    first = on_host(config, vault + "/monday", "/acme/a", *([] if CONTROL else ["--unrecorded"]))
    pairs["read-only"] = [first, on_host(config, vault + "/monday", "/acme/b")]

    pairs["copy"] = []
    for name, generation in [("first", 2), ("second", 2 + CONTROL)]:
        backup = site.path("archive", "monday")
        if not CONTROL:
            backup = shutil.copytree(backup, site.path("fetched-" + name, "monday"))
        pairs["copy"].append(in_folder(backup, name, generation))

    if not CONTROL:
        backup = site.path("unused", "monday")
        config = init(backup, "unused", 3)
        pairs["unused"] = [in_folder(backup, "later", 4), on_host(config, backup, "/acme/a")]

    sound = [first for first, _ in pairs.values()] + (pairs["copy"] if CONTROL else [])
    need(None not in sound, f"a sound restore was refused: {pairs}")
    fallen = {way: pair for way, pair in pairs.items() if None not in pair and pair[1] <= pair[0]}
    said = "; ".join(f"{way}: {first} and then {second}" for way, (first, second) in pairs.items())
    if fallen:
        return True, "the second restored cluster's token was no higher than the first one's: " + said
    return False, "the second restore was refused, or its tokens rose: " + said


main(scenario)
