"""A node that was given a new address while it was down must start there, and vote.

A machine is shut down and comes back with another address. `member move` says to start its node
there with its own folder. With CONTROL=1 the node is running when it is moved.
"""

import json
import time

from harness.case import CONTROL, main, short, wait_for
from harness.network import address
from harness.programs import site

OLD, NEW = "192.0.2.3", "192.0.2.4"


def scenario():
    for host in ["192.0.2.1", "192.0.2.2", OLD, NEW]:
        address("add", host)
    config = site.path("cluster.toml")
    open(site.path("hosts"), "w").write(f"192.0.2.1\n192.0.2.2\n{OLD}\n")
    site.run("init", "--hosts", site.path("hosts"), "--output", config)
    hosts = {
        host: site.spawn(
            "host", "--config", config, "--host", host, "--data", site.path(host), "--format", "--", "--insecure"
        )
        for host in ["192.0.2.1", "192.0.2.2", OLD]
    }
    wait_for(40, lambda: site.attempt("health", config=config).returncode == 0, "the cluster did not start")
    site.run("mkdir", "/v", config=config)

    def nodes():
        return {node["name"]: node for node in json.loads(site.run("status", "--json", config=config))["nodes"]}

    name = next(
        name for name, node in nodes().items() if node["address"].startswith(OLD) and "acceptor" in node["roles"]
    )
    if not CONTROL:
        hosts[OLD].terminate()
        hosts[OLD].wait()
    # A node that is down cannot say that the address is its machine's.
    site.run("member", "move", name, "--address", NEW + ":7400", *([] if CONTROL else ["--force"]), config=config)
    time.sleep(1)
    hosts[OLD].terminate()
    hosts[OLD].wait()
    address("del", OLD)

    # As a service does, it starts the node again whenever that exits.
    deadline, starts, said = time.monotonic() + 20, 0, ""
    while time.monotonic() < deadline:
        with open(site.path("node.log"), "w") as log:
            node = site.spawn(
                "node", "--config", config, "--name", name, "--data", site.path(OLD, name), "--insecure", stderr=log
            )
        starts += 1
        while node.poll() is None and time.monotonic() < deadline:
            if nodes()[name].get("acceptor", {}).get("standing") == "voter":
                return False, f"{name} votes at its new address, after {starts} starts"
            time.sleep(0.2)
        said = short(open(log.name).read())
        time.sleep(1)
    return True, f"{name} did not come up at {NEW} in {starts} starts: {said}"


main(scenario)
