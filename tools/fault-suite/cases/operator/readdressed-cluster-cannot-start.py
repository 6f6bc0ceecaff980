"""A stopped cluster whose machines get new addresses must serve again.

The operator edits cluster.toml, as its header allows. The trigger is any earlier change of
membership, and here it is a change of a setting. CONTROL=1 makes no such change.
"""

import json

from harness.case import CONTROL, main, need, short, within
from harness.cluster import Hosts
from harness.network import address
from harness.programs import site

OLD, NEW = [[f"{net}.{n}" for n in (1, 2, 3)] for net in ("192.0.2", "198.51.100")]


def scenario():
    for host in OLD:
        address("add", host)
    cluster = Hosts("--lanes", "1", hosts=OLD)
    cluster.start_all()
    cluster.run("mkdir", "/v")
    if not CONTROL:
        cluster.run("settings", "set", "session-ttl", "5m")
    need(cluster.ask("create", path="/v/f")["ok"] and within(20, cluster.is_well), "cannot create a file")
    cluster.run("verify")
    cluster.kill(*cluster.running)

    for old, new in zip(OLD, NEW):
        address("del", old)
        address("add", new)
    text = open(cluster.config).read().replace("192.0.2.", "198.51.100.")
    open(cluster.config, "w").write(text)
    cluster.start(*cluster.members)

    def is_served():
        line = cluster.attempt("pipe", "--timeout", "2", input='{"op": "stat", "path": "/v/f"}\n').stdout
        return line and json.loads(line)["ok"]

    if within(20, is_served):
        return False, "the cluster serves the file at its new addresses"
    dead = [name for name, process in cluster.running.items() if process.poll() is not None]
    said = short(cluster.last_words(dead[0])) if dead else ""

    # What is left is to make a backup from the replicas' disks, each told where to listen.
    cluster.kill(*cluster.running)
    for node in cluster.members.values():
        if "replica" in node["roles"]:
            own, http = [node[key].replace("192.0.2.", "198.51.100.") for key in ("address", "http")]
            cluster.start(node["name"], flags=["--listen", own, "--http-listen", http])
    salvage = [word.replace("192.0.2.", "198.51.100.") for word in cluster.salvage()]
    saved = within(8, lambda: cluster.attempt(*salvage, "--to", site.path("backup"), "--timeout", "3").returncode == 0)
    return True, (
        f"{len(dead)} of {len(cluster.members)} nodes exit, and `backup --from-replicas` "
        f"{'works' if saved else 'fails too'}: {said}"
    )


main(scenario)
