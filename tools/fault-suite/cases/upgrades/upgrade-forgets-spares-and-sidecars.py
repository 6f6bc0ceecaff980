"""A cluster with spares, a sidecar and healing is upgraded, under an old client that uses the sidecar.

`upgrade finish` must refuse while a spare or the sidecar is old. After it, a sidecar that goes back must exit.
A host then dies for good. The spares must take over in the new format, and no request may fail.
"""

from harness.case import main, need, wait_for, within
from harness.releases import NEW, NEW_FORMAT, OLD, Releases, Steady

HOSTS = [*(f"127.0.1.{number} {zone}" for number, zone in enumerate("abcabc", 1)), "127.0.1.7 a sidecar"]
SIDECAR, SPARES = "sidecar-0", ["acceptor-spare-0", "spare-0"]


def exits_when_old(cluster: Releases, name: str, complaint: str) -> bool:
    cluster.install(OLD, name)
    has_exited = within(60, lambda: not cluster.is_running(name)) and complaint in cluster.last_words(name)
    cluster.install(NEW, name)
    return bool(has_exited)


def scenario() -> tuple[bool, str]:
    with Releases("--spares 1", HOSTS) as cluster:
        cluster.start_all()
        client = Steady(cluster.client(timeout=60), "steady")
        client.go_on()
        wait_for(60, lambda: cluster.node(SIDECAR)["counts"].get("writes_admitted"), "the client is not at the sidecar")
        cluster.roll(NEW)
        for name in SIDECAR, *SPARES:
            cluster.install(OLD, name)
            cluster.wait_until_well()
            if f"{name} cannot serve format {NEW_FORMAT}" not in (said := cluster.give(NEW, "upgrade", "finish")[1]):
                return True, f"while {name} was old, `upgrade finish` said: {said}"
            cluster.install(NEW, name)
        cluster.wait_until_well()
        is_finished, said = cluster.give(NEW, "upgrade", "finish")
        have_followed = lambda: all(it.get("format") == NEW_FORMAT for it in cluster.nodes().values())
        if not is_finished or not within(60, have_followed):
            return True, f"some node is not in the new format, and `upgrade finish` said: {said}"
        if not exits_when_old(cluster, SIDECAR, "release"):
            return True, f"an old sidecar said: {cluster.last_words(SIDECAR)}"

        cluster.wait_until_well()
        need(cluster.give(NEW, "healing", "on", "--rebuild-after", "10")[0], "healing cannot be set")
        cluster.kill(*(name for name, host in cluster.host.items() if host == "127.0.1.1"))
        if not cluster.serve(SPARES[1], seconds=90) or not within(90, lambda: cluster.is_voter(SPARES[0])):
            return True, "the spares did not take over"
        for name in SPARES:
            if not exits_when_old(cluster, name, "a later release of gridlog wrote it"):
                return True, f"on the folder of {name}, the old release said: {cluster.last_words(name)}"
        wait_for(60, lambda: cluster.serve(SPARES[1]), "the spare did not come back")
        client.go_on()
        failure = client.finish()
        need(failure or cluster.is_upgraded(client), "the new format is not in force")
        return bool(failure), failure or f"the spares have taken over, and all {len(client.ids)} files are there"


main(scenario)
