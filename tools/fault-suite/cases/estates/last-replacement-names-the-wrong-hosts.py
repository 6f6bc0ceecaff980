"""`member replace --host` must name the hosts that lack its revocations, and must not lock new clients out unwarned.

The three machines are replaced in turn, as in a refresh of the hardware. After the last, the command must name db4, db5
and db6, whose ca.pem is now out of date, and a new client must be served unless the command has spoken of `seeds`.
With CONTROL=1 the operator has added `seeds` beforehand.
"""

import re

from estate import Estate, name_of

from harness.case import CONTROL, main, need, say, short, wait_for
from harness.layouts import serves


def scenario():
    with Estate(["east", "west", "north"], "--lanes", 1, machines=6) as cluster:
        cluster.deploy()
        for old in 1, 2, 3:
            cluster.copy_everywhere("certs/ca.pem")
            wait_for(20, cluster.is_well, "it is not well")
            if CONTROL and old == 3:
                cluster.add_seeds(f"{name_of(4)}:7400")
            order = ["member", "replace", "--host", name_of(old), "--with", name_of(old + 3)]
            if cluster.with_new_machines([old + 3], *order) != 0:
                need(old == 3 and "seeds" in cluster.order_said(), short(cluster.order_said()))
                return False, "the last replacement was refused"
        said = cluster.order_said()
        say(said[-900:])
        named = re.findall(r"db\d", "".join(it for it in said.splitlines() if "another ca.pem" in it))
        is_served = serves(cluster, 5)
        return named != ["db4", "db5", "db6"] or not (is_served or "seeds" in said), (
            f"it exited 0 and named {named}; a new client {'is' if is_served else 'is not'} served, and `health` says: "
            f"{short(cluster.do('health').said[:100])}"
        )


main(scenario)
