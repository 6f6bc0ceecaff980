"""A client whose link receives 2 Mbit/s, and loses nothing but to its own queue, follows a stream of 3 MB.

The link carries that in 13 s. The follower must have every record within 60 s, and a plain read must succeed too.
The control's link has 8 Mbit/s, and its stream is four times as long.
LONG=1 has 10 MB, which is more than a follower reads ahead.
"""

import os
import re
import subprocess

from harness.case import CONTROL, main, now, shell, short
from harness.cluster import Hosts

MBIT = 8 if CONTROL else 2
RECORDS = (5000 if os.environ.get("LONG") == "1" else 1500) * MBIT


def scenario():
    shell(*"ip link set lo mtu 1500".split())
    with Hosts("--machine", "stream") as cluster:
        cluster.start_all()
        cluster.run("stream", "append", "orders", input=("x" * 999 + "\n") * RECORDS)
        for command in [
            "qdisc add dev lo root handle 1: htb",
            f"class add dev lo parent 1: classid 1:1 htb rate {MBIT}mbit quantum 1500",
            "qdisc add dev lo parent 1:1 pfifo limit 40",
            "filter add dev lo parent 1: prio 1 protocol ip u32 match ip dst 127.0.0.1/32 flowid 1:1",
        ]:
            shell("tc", *command.split())

        def carried():
            return int(re.search(r"Sent (\d+)", shell(*"tc -s class show dev lo".split()))[1])

        def read(*flags):
            began, before = now(), carried()
            with open(cluster.path("out"), "w") as out:
                outputs = dict(capture_output=False, stdout=out, stderr=subprocess.PIPE)
                done = cluster.attempt("stream", "read", "orders", *flags, seconds=60, **outputs)
            count = len(open(cluster.path("out")).readlines())
            mb = (carried() - before) / 1e6
            return (
                count < RECORDS,
                f"{count} records in {now() - began:.0f} s, with {mb:.1f} MB carried ({short(done.stderr)})",
            )

        plain, following = read(), read("--follow", "--count", RECORDS)
    return plain[0] or following[0], f"of {RECORDS}, a read got {plain[1]}; a follower got {following[1]}"


main(scenario)
