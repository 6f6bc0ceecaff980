"""A cluster whose first machines have all been replaced must start again after a full stop.

Three machines run `gridlog host`. Each is replaced with `gridlog member replace --host`, and the new ones are put in
`seeds`, as docs/changing.md asks. Then every machine is stopped, as by a power cut or for an upgrade, and `gridlog
host` is started on each, again and again as the service would. The cluster must serve its file within 30 s.

CONTROL=1 keeps one of the first machines.
"""

import subprocess
import time

from harness.case import CONTROL, main, need, short, wait_for, within
from harness.cluster import Hosts
from harness.network import address

OLD = [f"192.0.2.{n}" for n in (1, 2, 3)]
NEW = [f"192.0.2.{n}" for n in (4, 5, 6)]


def scenario():
    for host in OLD + NEW:
        address("add", host)
    cluster, services = Hosts("--lanes", "1", "--tls", hosts=OLD), {}

    def serve(host, *flags):
        with open(cluster.path(f"{host}.log"), "w") as log:
            command = ["host", "--host", host, "--data", f"{cluster.dir}/{host}", *flags]
            services[host] = cluster.spawn(*command, stdout=log, stderr=log)

    def stop(*hosts):
        for host in hosts:
            services[host].terminate()
        for host in hosts:
            services.pop(host).wait()

    for host in OLD:
        serve(host, "--format")
    wait_for(60, cluster.is_well, "the cluster did not start")
    cluster.run("mkdir", "/v")
    cluster.run("create", "/v/f")

    for old, new in list(zip(OLD, NEW))[: 2 if CONTROL else 3]:
        replace = cluster.spawn(
            "member", "replace", "--host", old, "--with", new, "--timeout", 60, stderr=subprocess.PIPE
        )
        wait_for(30, lambda: new in cluster.attempt("status", "--json").stdout, f"{new} got no nodes")
        serve(new)
        said = replace.communicate(timeout=150)[1]
        need(replace.returncode == 0, f"{old} was not replaced: {short(said)}")
        stop(old)
        seeds = [node["address"] for node in cluster.nodes().values()]
        text = "".join(line for line in open(cluster.config) if not line.startswith("seeds"))
        open(cluster.config, "w").write(f"seeds = {seeds}\n{text}")
        wait_for(60, cluster.is_well, f"the cluster was not well after {old} was replaced")

    machines = list(services)
    stop(*machines)

    def serves():
        for host in machines:
            if host not in services or services[host].poll() is not None:
                serve(host)
        time.sleep(1)
        return cluster.once("stat", path="/v/f")["ok"]

    if within(30, serves):
        return False, "the cluster served again"
    said = short(open(cluster.path(f"{machines[0]}.log")).read())
    return True, f"the cluster did not serve within 30 s of its start; `gridlog host` says: {said}"


main(scenario)
