"""The name server is silent, and the gateway is given as `localhost:PORT`, which the hosts file resolves.

The Go client needs nothing from the name server, so it must be served, as the Python client is. With CONTROL=1 the name
server answers.
"""

from harness.case import CONTROL, main, now, shell
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import go_program, gridlog
from harness.names import GO, NameServer
from harness.programs import site


def scenario():
    program = go_program(site.root, GO)
    with Launched(*ONE_OF_EACH) as cluster:
        gateway = cluster.gateway()[0].replace("127.0.0.1", "localhost")
        server = NameServer(cluster, 0 if CONTROL else None)
        gridlog.Client([gateway]).stat("/")
        began, answer = now(), shell(program, gateway).strip()
        return (
            answer != "ok",
            f"Python is served; Go asked for {server.asked}, and after {now() - began:.0f} s got: {answer}",
        )


main(scenario)
