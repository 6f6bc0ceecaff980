"""`member drain` and the healer must not give one spare to two replicas of a shard, and then remove both.

Three zones have a replica each, and a fourth has a spare. A replica dies. While the healer's wait runs, the operator
drains the machine of another. That command is held up after it has planned: here by SIGSTOP, and in life by an
earlier step, such as the copy of another shard. The healer gives the spare to the dead replica, and the command goes
on.

The shard must keep three replicas, since nobody gave --force. CONTROL=1 begins the command after the healer has acted.
"""

import signal
import subprocess

from harness.case import CONTROL, main, need_luck, say, short, wait_for, within
from harness.cluster import Hosts


def scenario():
    hosts = [f"127.0.{zone}.{host} z{zone}" for zone in (1, 2, 3) for host in (1, 2)]
    with Hosts("--lanes", 1, "--unbatchers", 0, hosts=hosts, settings={"memory_limit_mib": 256}) as cluster:
        cluster.start_all()
        cluster.run("healing", "on", "--rebuild-after", 15)
        adding = cluster.spawn("member", "add-spare", "--host", "127.0.4.1", "--zone", "z4")
        cluster.start(*wait_for(20, lambda: set(cluster.nodes()) - set(cluster.members), "no spare was added"))
        adding.wait(60)
        drained, dead, _ = cluster.named("replica")
        cluster.kill(dead)

        def drain():
            return cluster.spawn("member", "drain", "--host", cluster.host[drained], stderr=subprocess.PIPE)

        def replicas():
            return [name for name, it in cluster.nodes().items() if "replica" in it["roles"]]

        if not CONTROL:
            command = drain()
            say(command.stderr.readline())
            command.send_signal(signal.SIGSTOP)
            need_luck(len(replicas()) == 3 and drained in replicas(), "the command was too quick")
        wait_for(
            90, lambda: (nodes := cluster.nodes()) and dead not in nodes, "the healer did not replace the dead replica"
        )
        if CONTROL:
            command = drain()
        command.send_signal(signal.SIGCONT)
        said = command.communicate(timeout=120)[1]
        say(said)
        within(40, lambda: len(replicas()) == 2, pause=1)
        cluster.show()
        left = replicas()
        return len(left) < 3, (
            f"the command exited {command.returncode} ({short(said)}); "
            f"the shard is left with {left}; `health` says {cluster.health()}"
        )


main(scenario)
