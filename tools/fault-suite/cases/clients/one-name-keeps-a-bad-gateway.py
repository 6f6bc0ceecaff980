"""A client is given one name, which has the addresses of three gateways. The gateway that it uses goes bad, and two
serve.

FAULT=cut (the default) cuts that gateway off from the cluster, and FAULT=frozen freezes it. It demands that a call of
a Go and of a Python client succeeds within its 10 s. With CONTROL=1 the clients are given the three addresses.
"""

import os
import re
import signal
import subprocess

from harness.case import CONTROL, main, need, now, say, shell
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import go_program, gridlog
from harness.network import firewall

FAULT, HOSTS = os.environ.get("FAULT", "cut"), ["127.0.2.1", "127.0.2.2", "127.0.2.3"]
GO = """
package main

import (
	"context"
	"fmt"
	"os"

	"gridlog"
)

func main() {
	client, _ := gridlog.New(gridlog.Config{Gateways: os.Args[1:]})
	for {
		_, err := client.Stat(context.Background(), "/")
		fmt.Println(err)
		fmt.Scanln()
	}
}
"""


def callees():
    """The hosts of the gateways that have a client's connection."""
    lines = shell("ss", "-Htn", "state", "established", "( dport = :7900 )").splitlines()
    return {re.search(r"127[.0-9]+", line.split()[-1])[0] for line in lines}


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        program = go_program(cluster.root, GO)
        files = {"hosts": "".join(f"{it} gateways.test\n" for it in HOSTS), "resolv.conf": "nameserver 127.0.0.53\n"}
        for name, text in files.items():
            with open(cluster.path(name), "w") as file:
                file.write(text)
            shell("mount", "--bind", file.name, f"/etc/{name}")
        # Each has a group of its own, by which the firewall knows its packets.
        gateways = {host: cluster.gateway(f"{host}:7900", group=5000 + n)[1] for n, host in enumerate(HOSTS)}
        addresses = [f"{host}:7900" for host in HOSTS] if CONTROL else ["gateways.test:7900"]
        python = gridlog.Client(addresses)
        python.stat("/")
        go = cluster.spawn(*addresses, program=program, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        need(go.stdout.readline() == "<nil>\n", "Go's first call failed")
        need(len(used := callees()) == 1, f"the clients use {used}")
        bad = used.pop()
        if FAULT == "frozen":
            gateways[bad].send_signal(signal.SIGSTOP)
        else:
            firewall(f"meta skgid {5000 + HOSTS.index(bad)} tcp sport != 7900 drop", hook="output")
        failed, began = {"Python": 0, "Go": 0}, now()
        for _ in range(3):
            print(file=go.stdin, flush=True)
            try:
                python.stat("/")
            except gridlog.errors.Error as error:
                say("Python:", error)
                failed["Python"] += 1
            say("Go:", said := go.stdout.readline().strip())
            failed["Go"] += said != "<nil>"
        took = now() - began
        for host in set(HOSTS) - {bad}:
            gridlog.Client([f"{host}:7900"]).stat("/")
        return any(
            failed.values()
        ), f"of three calls in {took:.0f} s there failed: {failed}; the other two gateways serve"


main(scenario)
