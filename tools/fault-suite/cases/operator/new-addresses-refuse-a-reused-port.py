"""Step 3 of "New addresses" must work for a first member that was moved to the address of a removed one.

CONTROL=1 moves it to an address that no node has had.
"""

from harness.case import CONTROL, main, short
from harness.cluster import Hosts


def scenario():
    with Hosts("--lanes", 1, "--proxies", 3) as cluster:
        cluster.start_all()
        gone, host = cluster.members["proxy-2"], cluster.host["proxy-2"]
        name = next(it for it in cluster.named("replica") if cluster.host[it] == host)
        address, http = (f"{host}:7500", f"{host}:7501") if CONTROL else (gone["address"], gone["http"])
        cluster.run("member", "remove", "proxy-2")
        cluster.run("member", "move", name, "--address", address)
        with open(cluster.config, "a") as file:
            file.write(f'\n[addresses]\n{name} = {{ address = "{address}", http = "{http}" }}\n')
        is_read, said = cluster.outcome("status")
        return not is_read, "the file is accepted" if is_read else short(said)


main(scenario)
