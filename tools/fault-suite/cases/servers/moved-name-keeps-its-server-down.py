"""A server that is started with the name of a member that has since moved away must run its other members.

The grid is passed from one server's acceptor to a spare, and that acceptor is moved to another machine. The server is
then restarted with its old command, as its service would do. Its replica must serve within 20 s, and 5 s later too.
With CONTROL=1 the acceptor is removed instead.
"""

import time

from harness.case import CONTROL, main, need, short, wait_for
from harness.layouts import add, seats
from harness.network import add_machines
from harness.servers import Servers

ELSEWHERE = "10.9.0.1:7402"


def scenario():
    add_machines([1])
    with Servers(tls=False) as cluster:
        cluster.env["GRIDLOG_INSECURE"] = "1"
        cluster.start_servers()
        host = cluster.servers[2]
        acceptor, replica = cluster.member(host, "acceptor"), cluster.member(host, "replica")
        cluster.run("healing", "on", "--absence", 1)
        add(cluster, "acceptor", "127.0.3.2", 7400, "--zone", "z3")
        cluster.stop(host)
        wait_for(30, lambda: len(now := seats(cluster)) == 3 and acceptor not in now, "the seat was not passed")
        cluster.start_server(host)
        need(cluster.serve(replica), "the server did not return")
        if CONTROL:
            cluster.run("member", "remove", acceptor)
        else:
            cluster.run("member", "move", acceptor, "--address", ELSEWHERE, "--zone", "z3")
        time.sleep(2)
        need(cluster.serve(replica), "the replica ended with the acceptor")
        cluster.stop(host)
        cluster.start_server(host)
        time.sleep(5)
        if cluster.serve(replica, seconds=15):
            return False, "the other members run"
        return (
            True,
            f"the server has {'not ' * cluster.is_running(host)}exited: {short(cluster.last_words(host)[:150])}",
        )


main(scenario)
