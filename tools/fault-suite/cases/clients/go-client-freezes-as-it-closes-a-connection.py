"""Closing a dead connection stops all of a Go client's calls to that address for 5 s, whatever their deadlines.

The client has one address, as behind a load balancer, and one goroutine appends a byte ten times a second. All packets
of its connection are then dropped, while new connections work, and 32 more goroutines begin to append 200 KB each.
Every call has a deadline of 2 s.

It demands that no call takes over 3 s: a call is retried "until its context ends". The control appends 100 bytes.
"""

import re
import subprocess

from harness.case import CONTROL, exceeds, main, need, shell
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import go_program
from harness.network import firewall

GO = """
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"gridlog"
)

func main() {
	client, _ := gridlog.New(gridlog.Config{Gateways: os.Args[1:2]})
	stream, slowest, end := client.Stream("orders"), make([]float64, 33), time.Now().Add(14*time.Second)
	_, err := stream.Retain(context.Background(), 8<<20, true)
	write := func(writer, bytes int) {
		for ; time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
			began := time.Now()
			stream.Append(ctx, make([]byte, bytes))
			slowest[writer] = max(slowest[writer], time.Since(began).Seconds())
			cancel()
		}
	}
	var writers sync.WaitGroup
	writers.Go(func() { write(0, 1) })
	fmt.Println(err)
	fmt.Scanln()
	bytes, _ := strconv.Atoi(os.Args[2])
	for writer := 1; writer < len(slowest); writer++ {
		writers.Go(func() { write(writer, bytes) })
	}
	writers.Wait()
	fmt.Println(slices.Max(slowest), slowest[0])
}
"""


def scenario():
    shell(*"ip link set lo mtu 1500".split())
    with Launched(*ONE_OF_EACH, "--machine", "stream") as cluster:
        address, pipes = cluster.gateway()[0], dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        go = cluster.spawn(address, 100 if CONTROL else 200_000, program=go_program(cluster.root, GO), **pipes)
        need(go.stdout.readline() == "<nil>\n", "the first call failed")
        ports = need(re.findall(rf":(\d+)\s+{address}", shell("ss", "-tn")), "the client has no connection")
        firewall(*(f"tcp {side} {port} drop" for port in ports for side in ("sport", "dport")))
        print(file=go.stdin, flush=True)
        slowest, small = map(float, need(go.stdout.readline(), "the Go program has ended").split())
        return (
            exceeds(slowest, 3),
            f"with deadlines of 2 s, the slowest call took {slowest:.1f} s, and of one byte {small:.1f} s",
        )


main(scenario)
