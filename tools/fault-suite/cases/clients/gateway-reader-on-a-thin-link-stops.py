"""A Python or Go follower whose link to its gateway carries 2 Mbit/s never gets a record of a backlog.

A page of 1 MiB takes 4.3 s there, which is under half of the default timeout. Each follower is given two timeouts.

It demands that both get a record. The control has 4 Mbit/s.

LARGE=1 has records of 260,000 bytes on a link of 480 kbit/s, so that even the smallest page takes 4.3 s.
"""

import contextlib
import os
import socket
import subprocess
import threading
import time

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import go_program, gridlog

IS_LARGE = os.environ.get("LARGE") == "1"
BYTES_A_SECOND = 500_000 if CONTROL else 60_000 if IS_LARGE else 250_000
RECORD_BYTES, RECORDS = (260_000, 5) if IS_LARGE else (1000, 1100)
GO = """package main
import ("context"; "os"; "gridlog")
func main() {
	client, _ := gridlog.New(gridlog.Config{Gateways: os.Args[1:]})
	for range 2 {
		for _, err := range client.Stream("orders").Follow(context.Background(), nil) {
			if err == nil { return }
		}
	}
	os.Exit(1)
}"""


def thin_link(address):
    listener, (host, port) = socket.create_server(("127.0.0.1", 0)), address.split(":")

    def carry(source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(8192):
                time.sleep(len(data) / BYTES_A_SECOND)
                target.sendall(data)

    def accept():
        while ends := [listener.accept()[0], socket.create_connection((host, int(port)))]:
            for pair in (ends, ends[::-1]):
                threading.Thread(target=carry, args=pair).start()

    threading.Thread(target=accept).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def scenario():
    with Launched(*ONE_OF_EACH, "--machine", "stream") as cluster:
        address, program = cluster.gateway()[0], go_program(cluster.root, GO)
        cluster.run("stream", "append", "orders", input=("x" * RECORD_BYTES + "\n") * RECORDS)
        go = subprocess.Popen([program, thin_link(address)])
        records, first = gridlog.Client([thin_link(address)]).stream("orders").follow(), None
        for _ in range(2):
            with contextlib.suppress(gridlog.errors.Unavailable):
                first = first or next(records)
        stopped = ["Python"] * (not first) + ["Go"] * (go.wait() != 0)
        return bool(stopped), f"followers that got no record in 20 s: {stopped}"


main(scenario)
