"""An operator's command that exits 0 must have had its effect, even if it loses the cluster half way.

The session TTL is changed. A second command, which asks for the TTL of the configuration again, can make only
its first few connections. With CONTROL=1 it can make them all.
"""

from harness.case import CONTROL, main, need, short
from harness.cluster import Launched
from harness.network import firewall, heal

# The firewall knows the second command by this.
GROUP = 60001


def scenario():
    with Launched("--plain") as cluster:
        ttl_ms = lambda: cluster.status()["settings"]["session_ttl_ms"]
        first_ms = ttl_ms()
        for connections in [*range(1, 0 if CONTROL else 3 * len(cluster.members)), 1000]:
            cluster.run("settings", "set", "session-ttl", "7s")
            need(ttl_ms() == 7000, "the first change does not show")
            is_later = f"meta skgid {GROUP} tcp flags syn numgen inc mod 1000000 >= {connections}"
            firewall(f"{is_later} reject with tcp reset", hook="output")
            order = ["settings", "set", "session-ttl", f"{first_ms // 1000}s"]
            said = cluster.attempt(*order, "--timeout", 1, group=GROUP)
            heal()
            if said.returncode == 0 and ttl_ms() != first_ms:
                return True, f"with {connections} connections it exits 0 and changes nothing: {short(said.stdout)}"
        need(said.returncode == 0, "the command never had enough connections")
        return False, "each command that exited 0 had made its change"


main(scenario)
