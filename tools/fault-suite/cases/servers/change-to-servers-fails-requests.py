"""A cluster of the last release becomes three servers, one host at a time, and no request may fail.

Each host gets this release and `share_process`. With NEXT=1 the servers run this release, and get the next one.
CONTROL=1 leaves each node in its own process.
"""

from harness.case import CONTROL, main, need
from harness.cluster import tune
from harness.releases import IS_TO_NEXT, NEW, OLD, Releases, Steady

LAYOUT = "--leaders 3 --proxies 3 --batchers 3 --unbatchers 0 --replicas 3"


def scenario():
    with Releases(LAYOUT) as cluster:
        # The last release's clients know no such setting, and keep their own file.
        shared = f"{cluster.dir}/servers.toml"
        with open(shared, "w") as file:
            file.write(open(cluster.config).read())
        tune(shared, share_process=None if CONTROL else "true")
        hosts = {}

        def install(host, program, config, *flags):
            if host in hosts:
                hosts[host].terminate()
                hosts[host].wait(30)
            where = ["--host", host, "--data", f"{cluster.dir}/{host}", "--config", config]
            hosts[host] = cluster.spawn("host", *where, *flags, program=program)

        for host in set(cluster.host.values()):
            install(host, OLD, shared if IS_TO_NEXT else cluster.config, "--format")
        cluster.wait_until_well()
        clients = [Steady(cluster.client(timeout=30), f"pipe{number}") for number in range(2)]
        for host in sorted(hosts):
            install(host, NEW, shared)
            cluster.wait_until_well()
        is_finished, said = cluster.give(NEW, "upgrade", "finish")
        for client in clients:
            client.go_on()
        processes = len({node["pid"] for node in cluster.nodes().values()})
        need(CONTROL or processes == 3, f"the servers have {processes} processes")
        failures = [failure for client in clients if (failure := client.finish())]
        agree, verdict = cluster.give(NEW, "verify")
        return bool(failures) or not (is_finished and agree), f"{failures[:1]} {said} {verdict}"


main(scenario)
