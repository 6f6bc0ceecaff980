"""A server that is started with the name of a member that has since moved away must not run a double of it.

db3 runs `gridlog node --name A,B,C --interface 0.0.0.0`. Its batcher is moved to db4, and runs there. db3 is then
restarted with its old command. Nothing may answer at the batcher's old port, and all must be well within 30 s. With
CONTROL=1 the name is taken out of the command.
"""

import socket
import time

from estate import Estate, name_of

from harness.case import CONTROL, main, say, short, wait_for, within
from harness.layouts import troubles


def serve(cluster, names):
    with open(cluster.path("db3.log"), "a") as log:
        flags = ["--name", ",".join(names), "--data", cluster.var(3), "--interface", "0.0.0.0"]
        cluster.services[3] = cluster.on(3, "node", *flags, stdout=log, stderr=log)


def scenario():
    with Estate(["east", "west", "north"], "--servers", 3, "--cores", 4, "--lanes", 1, machines=4) as cluster:
        cluster.deploy()
        names = sorted(cluster.names_on(3))
        batcher = next(it for it in names if it.startswith("batcher"))
        port = int(cluster.members[batcher]["address"].split(":")[1])
        cluster.halt(3)
        serve(cluster, names)
        wait_for(30, cluster.is_well, "db3 did not return")
        cluster.run("member", "move", batcher, "--address", f"{name_of(4)}:{port}", "--zone", "north")
        cluster.copy_files(4, [batcher])
        cluster.boot(4)
        wait_for(30, cluster.is_well, "the batcher did not start on db4")
        cluster.halt(3)
        serve(cluster, [it for it in names if it != batcher or not CONTROL])
        time.sleep(10)
        is_double = socket.socket().connect_ex((name_of(3), port)) == 0
        is_well = within(20, cluster.is_well)
        answers = [cluster.once("mkdir", path=f"/v{n}", timeout=3)["ok"] for n in range(12)]
        say(cluster.said_by(3)[-2500:])
        said = f"{batcher} runs {'twice' if is_double else 'once'}, and {sum(answers)} of 12 new clients were served"
        return is_double or not is_well, f"{said}; `health` says: {short(troubles(cluster)[:200])}"


main(scenario)
