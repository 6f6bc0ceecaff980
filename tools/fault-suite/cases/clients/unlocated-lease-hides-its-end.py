"""A holder whose lease another client has broken must be told, even while it deletes the file's directory itself.

A relay holds the holder's recursive delete back. Meanwhile another client renames the directory, makes a new one at its
path, and deletes the former with `break_leases`. Leaving Python's `with` block must raise, and Go's `Release` must
fail.

CONTROL=1 leaves the other client out. The holder's own delete then ends the lease, which is no loss.
"""

import re
import socket
import threading
from contextlib import suppress

from harness.case import CONTROL, main, need, shell
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import go_program, gridlog

# A delete's path, and its field `recursive`.
DELETE = re.compile(rb"(/jobs/[a-z-]+)\x30\x01")
GO = """package main

import (
	"context"
	"fmt"
	"gridlog"
	"os"
	"time"
)

func main() {
	ctx, queued := context.Background(), os.Args[2]
	holder, err := gridlog.New(gridlog.Config{Gateways: os.Args[1:2]})
	if err != nil {
		panic(err)
	}
	lease, err := holder.Acquire(ctx, queued+"/lock", time.Minute)
	if err != nil {
		panic(err)
	}
	if err := holder.DeleteAll(ctx, queued, gridlog.If{BreakLeases: os.Args[3] == "True"}); err != nil {
		panic(err)
	}
	fmt.Print(lease.Release(ctx) != nil)
}
"""


def relay(address, before_delete):
    listener = socket.create_server(("127.0.0.1", 0))

    def carry(source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 20):
                if found := DELETE.search(data):
                    before_delete(found[1].decode())
                sink.sendall(data)

    def accept():
        while True:
            ends = listener.accept()[0], socket.create_connection(address.rsplit(":", 1))
            for pair in ends, ends[::-1]:
                threading.Thread(target=carry, args=pair, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        direct, held_back, told = cluster.gateway()[0], set(), {}
        other = gridlog.Client([direct])

        def take_over(queued):
            if queued not in held_back and not CONTROL:
                other.rename(queued, "/jobs/running")
                other.mkdir(queued)
                other.delete("/jobs/running", recursive=True, break_leases=True)
            held_back.add(queued)

        address, program = relay(direct, take_over), go_program(cluster.root, GO)

        def in_python(queued, breaks):
            try:
                with gridlog.Client([address]) as holder, holder.lease(f"{queued}/lock", 60):
                    holder.delete(queued, recursive=True, break_leases=breaks)
            except gridlog.errors.LeaseLapsed:
                return True
            return False

        def in_go(queued, breaks):
            return shell(program, address, queued, str(breaks)).strip() == "true"

        for language, holds in {"python": in_python, "go": in_go}.items():
            for breaks in False, True:
                queued = f"/jobs/{language}" + "-breaking" * breaks
                other.mkdir(queued, parents=True)
                other.create(f"{queued}/lock")
                told[queued] = holds(queued, breaks)
        need(held_back == set(told), f"the relay saw only the deletes of {held_back}")
    return set(told.values()) != {not CONTROL}, f"these were told of a loss: {told}"


main(scenario)
