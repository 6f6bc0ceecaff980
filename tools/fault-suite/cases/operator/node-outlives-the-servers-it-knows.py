"""Two of three first nodes have been replaced, and their successors are in `seeds`, as
docs/changing.md asks. The third loses its disk, and starts empty while the other two are paused
for 2 s. It must vote again by itself.

OLD_DISK=1 gives it an old copy of its folder instead, and pauses nobody. CONTROL=1 starts it empty,
and pauses nobody.
"""

import os
import shutil
import signal
import subprocess
import time

from harness.case import CONTROL, main, need, say, short, wait_for, within
from harness.cluster import Hosts
from harness.network import address
from harness.programs import site

HOSTS = [f"192.0.2.{n}" for n in range(1, 6)]
OLD_DISK = os.environ.get("OLD_DISK") == "1" and not CONTROL
PATIENCE_S = 30


def scenario():
    for host in HOSTS:
        address("add", host)
    cluster = Hosts("--lanes", "1", "--plain", hosts=HOSTS[:3])
    *leaving, last = cluster.members
    successors = {f"new-{n}": f"{host}:7400" for n, host in enumerate(HOSTS[3:])}
    cluster.start_all()
    cluster.run("mkdir", "/v")
    cluster.kill(last)
    shutil.copytree(cluster.folders[last], site.path("old-disk"))
    cluster.start(last)

    for old, (new, at) in zip(leaving, successors.items()):
        wait_for(40, cluster.is_well, f"the cluster was not well before {old} was replaced")
        command = f"member replace {old} --name {new} --address {at} --timeout 40"
        replace = cluster.spawn(*command.split(), stderr=subprocess.PIPE)
        wait_for(20, lambda: new in cluster.attempt("status", "--json").stdout, f"{new} was not added")
        cluster.start(new)
        said = replace.communicate(timeout=90)[1]
        need(replace.returncode == 0, f"{old} was not replaced: {short(said)}")
        cluster.kill(old)
    text = "".join(line for line in open(cluster.config) if not line.startswith("seeds"))
    open(cluster.config, "w").write(f"seeds = {list(successors.values())}\n{text}")
    wait_for(40, cluster.is_well, "the cluster was not well after the replacements")

    cluster.kill(last)
    shutil.rmtree(cluster.folders[last])
    if OLD_DISK:
        os.rename(site.path("old-disk"), cluster.folders[last])
    paused = [] if CONTROL or OLD_DISK else [cluster.running[name] for name in successors]
    for process in paused:
        process.send_signal(signal.SIGSTOP)
    cluster.start(last)
    time.sleep(2)
    for process in paused:
        process.send_signal(signal.SIGCONT)

    def votes():
        # As a service does, it starts the node again if that exits.
        if cluster.running[last].poll() is not None:
            cluster.start(last)
        time.sleep(0.2)
        return cluster.is_well()

    if within(PATIENCE_S, votes):
        return False, f"{last} is back, and the cluster is well"
    cluster.kill(last)
    cluster.start(last)
    restart = "mended it" if within(10, votes) else "did not help"
    said = cluster.attempt("health")
    say(said.stdout, said.stderr, cluster.last_words(last))
    return True, (
        f"{last} had not rejoined {PATIENCE_S} s after the fault, with two running servers in its seeds, and a "
        f"restart {restart}"
    )


main(scenario)
