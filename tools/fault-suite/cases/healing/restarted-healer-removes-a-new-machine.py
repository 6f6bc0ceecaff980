"""`member replace --host` replaces a live machine, and waits up to 10 minutes for the new one to be started.

The operator starts it after --rebuild-after has passed: 5 minutes by default, and 4 s here. It demands that the command
succeeds, and that the zone's spare is not used up. Meanwhile the leader nodes restart, one at a time. With CONTROL=1
they do not.
"""

import subprocess
import time

from harness.case import CONTROL, main, say, short, wait_for
from harness.layouts import small, troubles, zoned

NEW = "127.0.1.9"


def scenario():
    with small("--spares", 1, hosts=zoned(3, 3, 3)) as cluster:
        old, spare = (
            next(it for it in cluster.named(stem) if cluster.members[it]["zone"] == "z1")
            for stem in ("replica", "spare")
        )
        cluster.start_all()
        cluster.run("healing", "on", "--absence", 2, "--rebuild-after", 4)
        command = cluster.spawn(
            "member",
            "replace",
            "--host",
            cluster.host[old],
            "--with",
            NEW,
            "--timeout",
            60,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        twins = wait_for(20, lambda: [it for it in cluster.nodes() if "-for-" in it], "no nodes were added")
        for name in [] if CONTROL else cluster.named("leader"):
            cluster.stop(name)
            cluster.start(name)
            time.sleep(1)
        time.sleep(14)
        cluster.spawn("host", "--host", NEW, "--data", cluster.path("new"))
        said = command.communicate()[0]
        say(said, troubles(cluster))
        nodes = cluster.nodes()
        again = command.returncode and cluster.attempt(
            "member", "replace", "--host", cluster.host[old], "--with", NEW, "--timeout", 20
        )
        gone, is_used = [it for it in twins if it not in nodes], nodes[spare].get("shard") == 0
        return bool(command.returncode or gone or is_used), (
            f"the command exited {command.returncode}: {short(said)[-110:]}; "
            f"removed: {gone}; the spare was {'' if is_used else 'not '}used up; "
            f"the shard has {sum(it.get('shard') == 0 for it in nodes.values())} replicas"
            + (f"; run again, it exited {again.returncode}: {short(again.stderr)}" if again else "")
        )


main(scenario)
