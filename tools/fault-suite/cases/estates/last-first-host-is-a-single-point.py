"""A cluster that is said to be well, and to survive the loss of any host, must serve a new client without any one host.

db1 and db2 are replaced in turn. docs/changing.md asks for `seeds` only "before the last of those machines goes". Then
db3 loses power. A new client must be served within 20 s. With CONTROL=1 only db1 has been replaced.
"""

from estate import Estate, name_of

from harness.case import CONTROL, main, need, short, wait_for
from harness.layouts import serves


def scenario():
    with Estate(["east", "west", "north"], "--lanes", 1, machines=5) as cluster:
        cluster.deploy()
        for old in [1] if CONTROL else [1, 2]:
            order = ["member", "replace", "--host", name_of(old), "--with", name_of(old + 3)]
            need(cluster.with_new_machines([old + 3], *order) == 0, short(cluster.order_said()))
            cluster.copy_everywhere("certs/ca.pem")
            wait_for(20, lambda: "revocation_missing" not in cluster.health()[1], "ca.pem is not taken up")
        if not cluster.is_well() or "It keeps serving when any one host is lost" not in cluster.order_said():
            return False, f"the operator was warned: {short(cluster.do('health').said)}"
        running = cluster.client()
        running.must("mkdir", path="/before")
        cluster.power_off(3)
        running.must("mkdir", path="/after")
        if serves(cluster, 20):
            return False, "a new client is served"
        said = short(cluster.do("health").said[:110])
        return (
            True,
            f"all was well; without db3 a running client is served, a new one is not, and `health` says: {said}",
        )


main(scenario)
