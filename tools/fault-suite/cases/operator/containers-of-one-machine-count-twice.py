"""The hosts db1 and db2 are containers on one machine, and db3 is on another. Each has an acceptor of three.

The manual says that the cluster finds out when two names are one machine. So `health` must report
`copies_in_one_place`, and `--may-stop` must take either name for both. The containers are network namespaces with one
boot ID, and db3 is shown another. With CONTROL=1 the two use their machine's own network.
"""

from harness.case import CONTROL, main, shell, wait_for, within
from harness.cluster import Hosts
from harness.layouts import on_host, serves
from harness.network import add_machines, spawn_on

HOSTS = ["10.9.0.1", "10.9.0.2", "10.9.0.3"]


def scenario():
    add_machines([1, 3] if CONTROL else [1, 2, 3])
    if CONTROL:
        shell(*"ip -n db1 addr add 10.9.0.2/24 dev eth0".split())
    with Hosts(*"--batchers 3 --leaders 3 --proxies 3 --unbatchers 0 --lanes 1".split(), hosts=HOSTS) as cluster:
        for name in cluster.named("acceptor"):
            cluster.run("format", "--name", name, "--data", cluster.folders[name])
        for host, network, machine in zip(HOSTS, [1, 1 if CONTROL else 2, 3], [1, 1, 3], strict=True):
            for name in on_host(cluster, host):
                node = ["node", "--name", name, "--data", cluster.folders[name], "--insecure"]
                cluster.running[name] = spawn_on(cluster, network, cluster.program, *node, container_of=machine)
        wait_for(60, cluster.is_whole, "the cluster did not start")
        if within(15, lambda: "copies_in_one_place" in cluster.health()[1], pause=0.5):
            verdicts = [cluster.attempt("health", "--may-stop", host).returncode for host in HOSTS[:2]]
            return verdicts != [2, 2], f"`health` reports copies_in_one_place, and `--may-stop` exits {verdicts}"
        said = cluster.attempt("health").stdout.strip()
        verdict = cluster.attempt("health", "--may-stop", HOSTS[0]).returncode
        cluster.kill(*on_host(cluster, HOSTS[0]), *on_host(cluster, HOSTS[1]))
        after = "serves" if serves(cluster, 5) else "has stopped"
        return (
            True,
            f"`health` says {said!r}, `--may-stop` exits {verdict}, and without that machine the cluster {after}",
        )


main(scenario)
